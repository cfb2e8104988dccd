# 1140: One parcel of a copy took the log far past its limit

**How it showed.** `--lasting` with seeds 41003037 and 41004914, on 3e2e1b9: "the log outgrows its bound", just after a full or hung disk was mended. A log of 27 KB held 798 KB. Nothing was lost.

**Cause.** A copier that has all its rows writes entries to its log, and fetches none while that is full or unsynced. Its source keeps what it misses. If it could fetch again before its checkpoint was finished,
it got all of that in one parcel, of up to 16 MiB, and wrote it at once. The bound was checked before each request, but the source does not know how much room there is.

We first guessed that the copier piled up entries in memory, and that `restart_journal` wrote them. The messages show that it fetched nothing while it waited.

A tail that a rebooted replica fetches from a witness had the same flaw, which a story then showed.

**Fix.** The copier takes a parcel's entries only up to the offset at which a follower drops appends. The rest is fetched again, or comes from the leader once the copy is complete.
A tail is cut short at the same offset before anything else looks at it, so it is like a shorter one.

**Cost.** That rest crosses the network again. A rebooted replica whose log is nearly full must write a checkpoint before it takes the rest.

**Test.** `a_copier_that_has_waited_for_its_disk_keeps_its_log_within_the_limit`, which also requires that no second copy follows, and
`a_rebooted_replica_that_fetches_a_long_tail_keeps_its_log_within_the_limit`.

**Attacked.** By reading: a tail that is taken at all yields at least one entry, uncommitted entries do not count against the bound, and a copier's checkpoint needs no further entry. By stories: a rebooted node with three shards
fetched tails of 1 to 12 s, and always recovered if its disk was sound. With a disk that had no room for checkpoints, about one replica fewer recovered than before, and all did once there was room.
Such a node's log is full either way, so it saves nothing. But that replica no longer helps another to serve pulls meanwhile.
