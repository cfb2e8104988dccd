# 0559: Open: without `attach`, the rows are pushed before they can be clipped

**How it shows.** Clipped to 1, a row moves by 5, and the warning of [403](0403-clipping-without-attach.md) follows. A deep copy of a model and its attached optimizer is not attached, and fares the same.

**The two histories.** One loop ends `backward()` and never steps, or steps only after it has flushed or left its `client.batch` block. The documents promise that its push is under way. Another ends `backward()` and then clips. Up to the end of the pass they have made the same calls.

**Tried.** Attaching every optimizer that is given a stand-in mends the second loop, but only if its optimizer has the stand-in. Of the tests of habits and loops, only the three that expect a warning failed with it. But by reading it breaks the first loop, whose push would be held back or lose its number. So it was not kept. Raising at the clipping would still come after the push.

**Test.** `test_rows_are_never_pushed_unclipped`, expected to fail.

**Attacked.** The argument does not hold for the copy, which [757](0757-a-copy-was-not-attached.md) mends. For the rest, both histories are now tests. `test_without_attach_the_same_calls_must_have_pushed` makes the calls of the case "no attach"
up to the end of `backward()`, and then only waits for another client to see the push. So a push that waits for this client's next call fails that test, and one that waits for a time fails the other whenever the clipping comes later.
Taking a push back is no way out: others may have read it, and Adagrad's step has no inverse once theirs have followed. Clipping in a `register_post_accumulate_grad_hook` without `attach` is this bug too. With `attach` it was run, and is right.
