# 0211: A complete PyTorch checkpoint did not survive a power cut

**How it showed.** The blocks of an ext4 disk were copied as soon as `save`'s handle was done. In the copy `_sha256.json` was empty, and `load` refused the checkpoint for good.

**Cause.** That file was written without a sync. Nor does PyTorch sync the names of its files and folders.

**Fix.** In a local folder, `save` syncs the file and each folder above it that it could have changed, before any rank returns.

**Test.** `test_a_complete_checkpoint_survives_a_power_cut`.

**Cost.** A few syncs for each save.
