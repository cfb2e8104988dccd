# 0323: Four cases that stay open

Each has a line in the README's known issues, and a test that is expected to fail.

- **Parts of two steps with the same metadata** (`test_a_retry_that_is_noticed_late_does_not_mix_two_steps`). The docs require metadata that name the step, and promise each part only its own call. No fix is possible:
  until rank 0 looks, the folder sees the very requests of a rank that is late ([242](0242-a-second-attempt-with-the-same-metadata.md)), and by then the snapshot is finished and must never change. [541](0541-two-steps-with-the-same-metadata.md) checks that.
- **A part that dies between its claim and its manifest** (`test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again`). The docs say that the folder is kept from then on. A later step fails at once, and nothing is lost.
  A folder cannot tell a dead run from a paused one, so to take the claim away would let parts of two steps both succeed. [540](0540-a-dead-parts-claim.md) mends it all the same.
- **Over 64 MiB of writers** (`test_a_restore_is_not_refused_for_the_writers_of_earlier_ones`). This does break the promise that a restore needs no room for writers. It takes the writers of several full clusters in one,
  the restore changes no table and names the remedy, and an empty cluster takes it. Writers must fit in the head of a checkpoint, so a fix needs another format. None was tried. [539](0539-the-writers-of-earlier-restores.md) mends a part of it.
- **A push without a block, while a generator is suspended in one** (`test_a_push_without_a_block_takes_no_number_from_a_generator`). It gets the generator's number, where it should be refused. [322](0322-a-generator-renumbered-a-block.md) can see that the
  generator is suspended. But so it is in `for batch in numbered(loader): loss.backward()`, which is right and works in 0.2.0, and the two make the same calls. The only fix is to refuse both, which [626](0626-a-block-that-was-left-behind.md) does.
