# 0350: A copy that had lost its source hid a replica that could be read again

**How it showed.** `recover` started a shard from one disk, which died while a node copied from it. That node had failed to read its own replica, and its disk now worked again.
Nobody restarted it. The next `recover` started the shard empty. The same happened with a checkpoint that had no log.

**Cause.** The repeated read ([300](0300-a-read-error-that-had-passed.md)) left any successor alone, and a copy without a source never ends. So the log that
[293](0293-an-invitation-erased-an-unread-log.md) keeps was of use only after a restart. For a checkpoint alone, the copy's start ended the repetitions.

**Fix.** Those go on until the copy is whole. If the read works and the copy hears no voter, the checkpoint counts again, and a replica with a log takes the copy's place, as at a start.
A copy that has a source is left alone, or a disk that fails now and then could keep it from ever ending.

**Test.** `test_a_copy_that_has_lost_its_source_hides_nothing_that_the_disk_reads_again`. The planted bug `invitation-erases-the-log` is refitted.

**Cost.** A copy whose sources were only silent for a while starts over then. If it missed the roll call and no map has the new history yet, the replica that returns is as ignorant of it as after a restart ([360](../decisions/0360-every-recover-retires-first.md)).

**Attacked.** Copies yielded while their source was only cut off, at random moments and with restarts between. Nothing broke. The story `copies_that_yield_while_their_source_is_silent_begin_again` keeps one such run.
