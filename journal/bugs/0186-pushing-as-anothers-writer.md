# 0186: A train token could push as another's writer

**How it showed.** A process looked a writer up, and sent an empty batch with the number 10⁹ under the key that it was told. The
writer was not fenced, and its batches were skipped and called saved.

**Cause.** The answer to a look held the key of the name's holder, so that a client could tell whether it was its own.

**Fix.** The answer holds 64 bits of the key's SHA-256, which serve as well for that. To push under a name one must now take it,
which fences its process aloud.

**Tests.** `test_a_train_token_cannot_push_as_another_worker_without_fencing_it`, `nobody_can_push_with_what_a_look_tells`.
Planted: `look-tells-key`.

**Cost.** The answer has another meaning, so the wire format is of version 8. Logs and checkpoints hold the key as before.

**Attacked.** A second reader found no other answer to a train token that holds the key, by reading.
