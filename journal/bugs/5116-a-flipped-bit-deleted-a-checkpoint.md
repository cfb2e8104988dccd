# 5116: One flipped bit in the record deleted a sound checkpoint

**Found by** the tester of tokens and quotas (L107).

**How it showed.** With a bit flipped in the newest name, `resume` began with fresh dense layers and deleted that checkpoint. An edit of the offsets' name made a rollback drop another job's table.

**Cause.** The record had no checksum, and every folder that it did not name was deleted.

**Fix.** The record and the notes are sealed, and a record of 0.5.0 is checked against its names and the checkpoints' manifests. A finished folder is deleted only if a record has reserved or named it. Only a table with the name and the shape of the job's offsets is dropped or replaced. Whoever can write to the folder can still seal a record that names another job's table of offsets.

**Tests.** `test_any_flipped_bit_of_the_record_is_refused`, `test_a_record_that_was_sealed_again_drops_no_other_table`, `test_an_old_record_deletes_no_checkpoint_that_it_has_never_named`, `test_a_damaged_record_is_refused_although_it_has_no_checksum`.
