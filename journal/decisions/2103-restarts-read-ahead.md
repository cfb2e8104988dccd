# 2103: A restart reads ahead, on four threads

**Problem.** One thread read, checked and copied each piece, and a replica asked for the next only then. A replay read nothing while it applied. Half of the disk's read rate was asked.

**Built.** A load keeps up to twelve reads under way, and a replay asks for the next run while it applies one. Four threads read and check large parts. Answers keep their order.
A checkpoint does not say how many pieces it has, so some reads pass its end. Their outcome is ignored, errors included, or a sound replica could count as unreadable.

**Measured** in one run each on a quiet Zen 3, with `embedps bench --nodes 1 --replicas 1 --rows 12000000 --no-pause --seconds 3 --restart`. `dd` read 3.5 GB/s there. Eight shards restarted at 2.8 GB/s. One shard loaded at 1.8 GB/s, which is its one installing thread, and replayed at 1.35, which misses the half.
Such a shard now reads four times as much log at once, which was not timed there, and nor was the old code. On a busy machine, a restart with 2 million rows took 2.5, 2.7 and 2.9 s before, and 2.4, 2.5 and 2.2 s after.

**The log's size.** It was five times the rows, however large. It is now at most what a minute replays at 1.5 GB/s, but never under twice the rows. That changes nothing below 18 GB of rows.
A bound of 30 s would, by arithmetic, cost the brief's shard a sixth of its capacity on disk. The rate is assumed, since a node learns its read rate only when it restarts.
