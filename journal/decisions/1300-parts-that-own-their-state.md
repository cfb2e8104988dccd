# 1300: A replica is made of parts that own their state

**Problem.** `Replica` had 44 fields and 409 methods in 33 files. The files were short, but any of them could change any field, and no rule
in them could be tested without a simulated cluster. Nearly every method also took `Context`, with its 45 fields. Eviction, read permits and
splits would all have edited the same three files.

| | at 656121a9 | at a7f48819 |
|---|--:|--:|
| `Replica`: fields | 44 | 19 |
| methods | 409 | 247 |
| files | 33 | 9 |
| lines in its `impl` blocks | 5,249 | 3,103 |
| `Context`: fields | 45 | 12 |
| methods | 37 | 12 |

The second column includes features that were added meanwhile.

| part | fields | methods | files |
|---|--:|--:|--:|
| `Leader` | 19 | 55 | 6 |
| `Machine` | 10 | 49 | 5 |
| `Trust` | 7 | 42 | 6 |
| `Storage` | 4 | 30 | 2 |
| `Elections` | 6 | 21 | 1 |
| `Reads` | 5 | 19 | 1 |

## Choices

Only the chosen designs were built. The others were weighed by reading the code.

**How a part learns about the group.** Most rules ask the same questions: is that voter present, how many know this entry, is the log full?

- Passing each answer as an argument would have left the rules in `Replica`, which has to work the answers out.
- One owned struct with the log, the peers and the machine would have been the old `Replica` under a new name, since everybody changes those.
- Chosen: `View`, which borrows eight things and can change none. It has 53 queries. Its cost is a macro that builds it field by field,
  because a method would borrow the whole replica. And a signature with a `View` does not say which of the eight are read.

**How a part acts.** Entries and answers are returned one at a time, and the replica carries each out before it asks for the next.
A list would not do: the leader vets each push against the log as the last one left it, and an applied entry can end the leadership.
Jobs for the rows and the disk call nothing back, so parts put them straight into the `Outbox`.

**`Context` dereferences to `Env`.** Spelling out `cx.env.now` would have changed some 400 lines while bugs were being fixed in them.
Now `cx.now` reads as before but cannot be assigned. The cost is two spellings, as `cx.env` is needed beside a mutable borrow of another field.

## How we know that nothing changed

`embedps-sim --fingerprints` prints a hash for each seed. It covers the time of each message, its bytes if the seed uses the codec, the order of
each node's outputs and the sizes of its writes. Each step was compared with its parent on 240 seeds over the six modes, together with
the counts of rare paths. The largest step was also compared on 1,800 other seeds. No seed differed.

Those seeds never reach 12 of the 83 rare paths that this crate counts by a literal name, such as a rival history or a stranded copy. For these the
comparison shows nothing. All 433 stories pass. Speed was not measured.

## What went wrong, and what is left

- The first commit of the wider fingerprint defined the new hash and never called it.
- Moved code cannot be rebased over others' fixes. It worked to write each move as a script, and to run it again on the newest commit.
- The aim was about eight files. Eight would have taken files of over 400 lines, and several of the nine are near that. New rules must go into parts.
- `Meta` is still a plain record that the wiring changes, and `Peer` still has open fields. The wiring also keeps the rules that move a
  replica between stages, and the filter in front of Raft (`handle_raft`). Only the simulator tests those.
