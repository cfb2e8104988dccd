# 5149: A sealed record could have another job's offsets dropped

**Found by** the author of the fixes to `Checkpoints`.

**How it showed.** By reading: anybody who can write to the folder can seal a record.

**Cause.** The check believed the record that the job had used that table.

**Fix.** The table's name must follow from a table that the model trains, or such a table must have the matching mark.

**Test.** `test_a_roll_back_drops_no_offsets_of_another_job_on_the_records_word`.
