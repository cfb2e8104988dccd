# 3102: A backup to `Path("s3://...")` landed on the local disk

**Found by** the tester who worked as a user. The snapshot succeeded, the bucket stayed empty, and the working directory had a folder named `s3:`.

**Cause.** `pathlib` turns `s3://` into `s3:/`, and only a location with `://` was taken for a URL.

**Fix.** `check_location` refuses a path with a component such as `s3:` or `gs:`, also in its middle, where `Path.resolve` puts it. Every folder is opened through it, and `embedps.torch.save` asks it before the dense half is written.
To mend the URL would have been a guess, which the caller's own code with the same `Path` would not share.

**Cost.** A backup that has landed in such a folder opens once that folder is renamed, and the error says so.

**Test.** `test_a_url_that_has_lost_a_slash_is_no_local_folder`.
