# 3456: A checksum file or `chdir` made a backup fail

**Found by** the tester of files, and the one who worked as a user.

**Cause.** Any file whose name began like a manifest's was read as one. Credentials were read again by their relative paths.

**Fix.** A manifest's name must end in `.json` alone, and the paths are made absolute when the environment is read.

**Cost.** None.

**Tests.** `tests/test_backup_surroundings.py`.
