# 5313: Dense layers of over 5 GiB could not be saved in S3

**How it showed.** The tester of other programs' specifications saved 5,184 MiB of dense layers, and got `EntityTooLarge` (H126).

**Cause.** Each file was read into memory, and sent in one request. A fork copied them likewise.

**Fix.** Both upload from the file, in parts of 16 MiB. The last request is conditional, so a file is still never replaced.

**Test.** `test_a_large_file_goes_to_s3_in_parts_and_replaces_none`.
