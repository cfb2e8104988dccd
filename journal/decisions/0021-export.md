# 0021: Export and import

An export must hold every push acknowledged before it began, while training goes on and nodes fail.

## Reading the rows

Copying the checkpoints would tie the files to one node's disk and to the number of shards, and they need the log
replayed. A snapshot of one instant would need a second copy of every row that changes, and a busy shard changes all its
hot rows in seconds. Neither was built.

Instead a scan puts an empty entry through the log, and then reads pages from any fresh voter that has applied it, through
the same code as a pull. A page is a range of the row hash, which is the same on every replica, so the servers keep no
state for a scan and failover is "ask the next voter". A page has the form of an assignment, which is what an import sends.

## Writing the files

pyarrow would have been the least code, but the stand-alone program has no Python. So it is the `parquet` crate without
Arrow, and `object_store`. That is the price of this feature: `Cargo.lock` grew from 212 packages to 348, and a fresh
release build by some three CPU-minutes.

- The manifest is written last and has checksums, its own among them.
- An export that has no manifest yet looks just like a folder of plain files, which `import` also takes. So each file says
  that embedps wrote it, and such a file is refused without a manifest.
- An import reads everything twice, so that damage is found before the first row changes.
- `object_store` writes a local file under a temporary name that its own listing hides. A killed export would leave one
  behind for pandas to stumble on, so a second run removes those by itself.

## Seen

Three nodes and two shards on one busy machine, 2 million rows of 64 floats with row-wise Adagrad: 272 bytes a row on disk,
1.8 to 3.1 s to export and 3.3 s to import. Each node in turn was killed after an export's first file, and each export had
every row once, bit for bit. An import that was killed and run again gave the right rows, of the one in seven compared.

S3 was tested against moto, over plain HTTP, and not against Amazon's.
