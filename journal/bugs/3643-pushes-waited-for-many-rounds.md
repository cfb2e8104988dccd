# 3643: Pushes waited for many rounds at an overloaded shard

**Found by** the tester of known issues, as the rest of [1042](1042-open-a-push-waits-behind-its-workers-backlog.md). Beside a full log with slow checkpoints, some push took over 40 s on three seeds in four.

**Causes.** Traces showed two.

1. The log takes a burst of pushes after each checkpoint. One prompt answer in that burst ended the worker's limit, so it queued five or more pushes again, and each of those needed a round of all workers.
2. The leader's line shares out bytes. A joint offer of four pushes therefore waited four rounds. One worker had nothing saved for 33 s, while the others had 30 pushes saved.

**Fix.** The limit ends only once prompt answers have lasted for 2 s, or come to a window of several pushes. Behind a queue of over 4 s it is one push. And nothing passes an offer that has waited for 8 s.

| change | seeds with a push of over 40 s |
|---|---|
| A limit of one push alone | 1 of the first 2 |
| And a limit that outlasts a burst | 2 of 60 |
| And an earlier start of the limit, which was taken out again | 4 of 100 |
| Instead, old offers go first | 1 of 100 |

**Left.** On that seed a worker had admitted nine pushes before the shard's first stop of 20 s could be told from an outage. They took up to 62 s, and were served in turn. `max_unacknowledged` bounds this.

**Cost.** The story saves about 100 pushes in 90 s, where it saved about 135 with the first change alone: its workers drop a push that has to wait, and so have fewer ready for a burst. A small push can wait behind large ones that are 8 s old.

**Tests.** `a_new_push_is_saved_within_40_s_however_slowly_the_log_is_freed`, `a_burst_of_prompt_answers_ends_the_limit_only_if_it_lasts` and `nothing_passes_the_items_that_have_waited_long`.
