# 1353: An import refuses a folder whose rows it cannot know

**Problem.** With exit code 0, `import` loaded the removed files of a Delta table, let the slower of two files with one ID win, and passed over links to nothing.
All three come from taking a listing for the data set.

**Table formats.** Reading their logs would take a large library for each, and deletion vectors besides. Their markers are looked for instead, in the folder and in
the parents of a partition. A single file that the user names is always taken. The markers were not checked against tables that those programs wrote.

**Repeated IDs.** Letting the last name win would be a guess, and could not hold across parts. So an ID in two files is refused. Within one file the order is
plain, and the last row holds, as in `assign`.

| way to find them | verdict |
|---|---|
| Compare the files' least and greatest IDs | Hashed IDs overlap everywhere. |
| A Bloom filter | Its memory grows with the rows. |
| Several passes, each for a range of hashes | The time is quadratic. |
| A hash table of 34 MiB that spills into 64 temporary files, and those again | Built. It writes 12 bytes for each ID, at most twice for up to 7 billion. |

On a busy machine, one run each, a repeat among 10 million IDs was found in 1.6 s and among 40 million in 5.0 s. The process peaked at 159 and 161 MiB.

Every part reads the IDs of all files, or else one could write rows while another refuses. From S3 it fetches only the footer and that column.

**Found on the way.** The Parquet library stops at a page without values as it does at the end of a column, so sound files from Arrow were refused. And the library for S3
reports a 409 as "already exists", which was taken for success.
