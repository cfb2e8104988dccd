# 1350: A snapshot is cut once, and its parts read that cut

**Problem.** Each part took its own cut, and only the metadata said which parts belonged together. A part that was run again a step
later, as the docs advised, finished a snapshot with rows of two steps. `test_parts_of_two_steps_do_not_pass_for_one_snapshot` has the sequence.
Entry 541 argued that no fix was possible. That holds only while each part promises the pushes before its own call.

**Options.**

| option | verdict |
|---|---|
| Require a name beside the metadata | Not built. Callers repeat a name as they repeat metadata. |
| Let part 0 leave the ticket in the folder | Not built. A part of a second attempt would read the first one's cut, and report its own step as saved. |
| One call cuts all shards, and the caller passes its ticket round | Chosen. The promise now counts from that call. |

The ticket holds the cut's key, each shard's signed claim, the tables and the metadata. The servers needed no change, since they already refuse to
read a cut that they lack. A manifest's `source` is the hash of the ticket, so the old rule that sources agree tells attempts apart, and the format stays 1.

**Cost.** Nobody renews the cut between the call and the parts, so they must start within the lease. A shard lets go of rows once they are read, so
a failed part usually needs a new snapshot. `embedps.torch.save` has two more collectives.

**What went, and what stayed.** `_tried-twice` and the demand for metadata are gone. Metadata are still compared at a restore, because parts of
earlier releases have nothing else in common. The claim on the folder stays too: without it, two tickets that race could each finish one part, and both fail.

**Tests.** Three of them had used the bug to make a snapshot whose shards disagree on a writer. They now let the writer die within a batch.

**A wrong guess.** A new test demanded that a part fail after its only node has restarted, and the part succeeded. If the cut is the log's last entry, the node takes it
again as it applies that. In 24 runs, 12 with no push after the cut restored the cut's rows, and 12 with one failed. The test now demands one of the two.
