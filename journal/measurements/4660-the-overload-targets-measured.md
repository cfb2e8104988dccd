# 4660: The overload targets, measured

## The problem

The figures of [4340](../decisions/4340-a-late-request-costs-the-same.md) were single runs of the checked build on a busy machine, and came before the admission of pulls.
The targets ask for three runs of three. These are release builds on an otherwise idle virtual AMD EPYC of 32 cores and 128 GB. No run is left out.

**No run broke a promise, and no step failed. The targets for goodput and for a failed leader are missed.**

| Target | Verdict |
|---|---|
| Offered 110%, 200% and 1,000%, 90% of the capacity is saved | **Missed**, 9 of 9: 88 to 89%, 73 to 74% and 74 to 76%. |
| the same, with no election and bounded memory | Met at the servers: no election, and under 300 MB each. |
| After 20 s at half speed, no step fails and the backlog is gone within 75 s | **Missed**, 3 of 3. No step failed, but 2 to 3 s of backlog were left after 85 s. |
| A member is cut off or paused: no step fails, and the backlog is gone in two minutes | Met, 6 of 6, within 28 s. |
| All workers start at once, or step in lockstep: no step fails | Met, 6 of 6. **But after a burst the set saves only about a third of its capacity for 40 s or more.** The rig fails all three bursts for that, and one lockstep run for its backlog. |
| Pushes wait at most 1 s for the next leader | **Not shown, so counted as missed.** The slowest push took 1.5 to 2.1 s after a kill and 2.6 to 3.2 s in a pause. That includes its wait in queues, which the rig does not tell apart; after the killed node's return it was still 1.2 to 1.4 s. |
| A few dozen workers are no worse than on 0.4.0 | Met, as far as five noisy pairs can tell. |
| With one of four sets at half speed, 80% of the sum is saved | **Missed**, 3 of 3: 73 to 76%. |
| A restart takes at most three times as long ([4632](../decisions/4632-checkpoints-as-fast-as-the-log.md)) | Met in one pair for each of two loads: 1.07 and 1.75 times. |

## 3,000 workers, on 777287c4

These are the scenarios of `benchmarks/crowd/targets.sh`, side by side on two cores each, with `--max-gb 14`. The script itself was not run:
it starts 33,000 threads at once, and the development machine's `kernel.pid_max` is 32,768. So `kill` ran after `burst`, and ten ran at once. The real cores were 30 to 63% busy.

Each cell has the three runs in order. The phases are the first third and the rest, or the fault and the time after it. For a burst they are seconds 0 to 23 and 23 to 46.
The slowest push leaves out times whose steps were not all saved by the end, so the second phase at 1,000% has none.

| Scenario | Goodput, %, first phase | second phase | Slowest push, s, first phase | second phase | Elections | Backlog gone after, s | A server's most MB |
|---|---|---|---|---|---|---|---|
| 110% | 76, 74, 73 | 88, 88, 89 | 17.7, 18.6, 18.7 | 29.2, 30.5, 30.1 | 0, 0, 0 | | 263, 246, 247 |
| 200% | 58, 58, 57 | 73, 74, 74 | 54.6, 55.9, 55.1 | 71.2, 81.3, 77.6 | 0, 0, 0 | | 273, 267, 262 |
| 1,000% | 42, 51, 53 | 76, 75, 74 | 45.6, 44.5, 43.2 | | 0, 0, 0 | | 278, 266, 267 |
| 110%, twelve shards | 66, 69, 67 | 74, 78, 76 | 25.5, 23.0, 24.2 | 43.8, 51.1, 41.6 | 0, 0, 0 | | 284, 254, 257 |
| dip, 80% | 23, 23, 23 | 91, 91, 91 | 16.1, 15.9, 16.2 | 15.6, 15.1, 15.2 | 0, 0, 0 | not in 85, all three | 256, 250, 252 |
| one slow member, 70% | 69, 69, 69 | 67, 76, 69 | 4.3, 3.4, 3.5 | 6.1, 1.4, 6.4 | 4, 1, 2 | not in 15, 0, not in 15 | 300, 311, 297 |
| cut, 75% | 74, 74, 74 | 75, 75, 75 | 2.8, 2.6, 3.0 | 7.1, 2.3, 6.7 | 2, 2, 2 | 28, 0, 0 | 476, 471, 463 |
| pause, 75% | 74, 74, 74 | 75, 75, 75 | 2.8, 3.2, 2.6 | 2.4, 3.9, 3.7 | 5, 5, 5 | 9, 9, 0 | 498, 464, 481 |
| kill, 60% | 60, 60, 60 | 60, 60, 60 | 1.7, 2.1, 1.5 | 1.2, 1.2, 1.4 | 1, 1, 1 | 0, 0, 0 | 455, 454, 452 |
| burst, 80% | 5, 2, 7 | 48, 32, 31 | 17.5, 15.9, 27.2 | 8.4, 48.1, 45.4 | 1, 4, 0 | | 274, 301, 283 |
| lockstep, 80% | 17, 25, 22 | 87, 84, 86 | 38.2, 41.9, 40.5 | 47.8, 42.2, 43.0 | 0, 0, 0 | 4 s were left in the first | 291, 267, 271 |
| 30 workers, 200% | 99, 96, 97 | 103, 104, 102 | 0.0 | 0.4, 0.5, 0.5 | 1, 0, 0 | | 160, 133, 133 |

The last line confirms the capacity of 60,000 rows a second that the percentages assume, though the rig fails its first run for the election.
All replicas served again 7, 32 and 6 s after a cut, and 10 s after each pause.

In no burst were 3,000 steps saved within the 90 s, where the capacity would need 46 s. The goodput of each 10 s was 0, 2, 47, 55, 25, 24, 42, 27, 31%; then 0, 2, 26, 33, 33, 30, 40, 83, 83%;
and 0, 8, 31, 30, 31, 29, 46, 86, 115%. So the first run had not recovered when it ended. The cause is not known.

`sets.py slow --shards 48` ran beside them. Its last third saved 75, 76 and 73% of the sum. Each run copied 24 replicas, 45 to 50 s after the set slowed down.

### Was it the crowded machine, or the short window?

We guessed that two cores for a rig had cost the difference from the 96% of 4340. That was wrong. On 6bb10c42, four rigs with five cores each, 15 to 24% busy, gave the same, in one run each.
110% saved 76% and then 89%, and 200% saved 60% and then 76%. A dip saved 23% and then 89%, and its backlog was gone after 87 s of a longer run.
A burst saved 5% and then 35%, with no election. It had saved 3,000 steps after 97 s, and still had 19 s of backlog after 150 s.
Which change since 4340 costs the goodput has not been looked for. That entry also had another build and capacity.

Longer runs show where the goodput settles. They do not replace the verdict above. These are nine rigs side by side for 300 s, on 37ba7c36, with three cores each. None had an election.

| Offered | Goodput of each minute, % | Seconds 100 to 300, % | Slowest push, s | A server's most MB |
|---|---|---|---|---|
| 110% | 75 86 81 88 90; 75 86 82 92 91; 75 84 80 90 88 | 86, 88, 85 | 86, 81, 87 | 255, 250, 256 |
| 200% | 60 77 86 92 96; 58 77 88 92 96; 58 79 88 93 95 | just under 90, 90, 90 | 140, 144, 146 | 293, 280, 290 |
| 1,000% | 54 73 89 94 96; 55 74 89 94 95; 54 74 89 93 95 | 92, 91, 91 | not known | 281, 264, 263 |

Goodput rises with time, and nothing collapses. A whole rig, with its workers, held 5.7 to 9.6 GB, against 3.9 to 9.0 GB in 120 s.

## A few dozen workers: 41a38813 (0.4.0) and 6bb10c42 in turn

```sh
embedps bench --warmup 1s --rows 1000000 --workers 36 --ids-per-step 100 --seconds 10    # and with --durability memory
embedps bench --warmup 1s --rows 1000000 --workers 36 --ids-per-step 300 --seconds 8 \
    --fault kill --fault-after 1s --fault-for 3s    # or pause; and with --durability memory
embedps bench --warmup 1s --durability memory --no-pause --seconds 4
embedps bench --warmup 1s --workload one-set --threads 3 --rows 4000000 --ids-per-step 1260 --workers 56 --shards 16 --seconds 2
```

The first two ran up to four at a time on eight cores each, and the last two alone on twelve. Times are in ms. The last column divides the new median by the old.

| Job | Figure | 0.4.0 | New | Ratio |
|---|---|---|---|---|
| small steps, memory | server ns a row | 11772, 13827, 15318, 17829, 13775 | 13178, 12648, 14524, 15337, 13009 | 0.95 |
| | client ns a row | 8119, 9149, 9786, 11641, 8971 | 9185, 8683, 9372, 9623, 9149 | 1.00 |
| | p99 wait | 1.0, 1.3, 1.8, 10.6, 1.7 | 1.1, 1.2, 1.4, 1.3, 1.2 | 0.71 |
| | p99 ack | 60.9, 61.3, 45.8, 69.1, 59.3 | 61.6, 61.5, 45.9, 45.9, 61.3 | 1.01 |
| small steps, disk | server ns a row | 14032, 17119, 18367, 23141, 16091 | 17196, 16834, 16937, 17347, 16720 | 0.99 |
| | client ns a row | 8178, 9241, 9716, 11885, 8784 | 9260, 8847, 9208, 9589, 9251 | 1.00 |
| | p99 wait | 0.9, 1.3, 2.0, 9.6, 1.6 | 1.1, 1.3, 1.4, 1.4, 1.2 | 0.81 |
| | p99 ack | 61.1, 61.2, 60.9, 77.6, 61.6 | 60.9, 46.5, 61.8, 62.0, 61.5 | 1.00 |
| kill, memory | longest wait | 11.0, 10.3, 10.3, 19.9, 8.1 | 9.8, 6.5, 5.7, 7.5, 8.0 | 0.73 |
| | longest ack | 481, 563, 578, 489, 479 | 496, 525, 490, 527, 514 | 1.05 |
| | server ns a row | 5703, 6079, 6347, 8037, 6074 | 6328, 5721, 6204, 6284, 6208 | 1.02 |
| kill, disk | longest wait | 10.2, 10.4, 10.2, 10.9, 11.3 | 10.3, 10.4, 10.4, 10.3, 10.3 | 0.99 |
| | longest ack | 558, 560, 555, 572, 567 | 499, 520, 534, 530, 515 | 0.93 |
| | server ns a row | 6235, 7772, 7777, 8026, 8270 | 7673, 6937, 7153, 8140, 7609 | 0.98 |
| pause, memory | longest wait | 24.2, 22.5, 21.4, 36.4, 21.8 | 24.7, 22.0, 25.6, 21.7, 23.0 | 1.02 |
| | longest ack | 479, 540, 517, 579, 492 | 527, 495, 512, 562, 481 | 0.99 |
| | server ns a row | 4551, 5561, 5803, 7362, 5318 | 5742, 5389, 5637, 5782, 5580 | 1.01 |
| pause, disk | longest wait | 20.4, 23.3, 23.6, 20.4, 25.0 | 24.1, 24.6, 24.3, 24.5, 23.0 | 1.04 |
| | longest ack | 557, 543, 571, 567, 523 | 483, 561, 534, 528, 537 | 0.96 |
| | server ns a row | 5887, 7081, 7055, 7140, 7981 | 6983, 6524, 6609, 7587, 6806 | 0.96 |
| standard, unpaced | million rows a second | 3.72, 3.10, 3.20, 3.59, 2.61 | 3.10, 3.19, 3.20, 3.44, 2.85 | 1.00 |
| | server ns a row | 1044, 1265, 1201, 1090, 1471 | 1210, 1213, 1198, 1131, 1374 | 1.01 |
| | client ns a row | 435, 465, 419, 430, 501 | 424, 456, 464, 458, 482 | 1.05 |
| | p99 wait | 51.4, 66.7, 62.3, 56.2, 81.3 | 65.0, 59.0, 73.9, 57.5, 73.0 | 1.04 |
| | p99 ack | 61, 76, 77, 90, 237 | 91, 68, 668, 103, 87 | 1.18 |
| 16 shards, unpaced | million rows a second | 4.67, 4.24, 3.80, 3.79, 3.05 | 4.19, 2.55, 4.13, 3.80, 3.98 | 1.05 |
| | server ns a row | 1620, 1886, 1996, 1990, 2291 | 1887, 2379, 1798, 2074, 1930 | 0.97 |
| | client ns a row | 631, 684, 777, 778, 927 | 708, 998, 720, 751, 739 | 0.95 |
| | p99 wait | 28.7, 35.3, 40.2, 42.6, 46.9 | 32.8, 65.3, 36.6, 46.8, 35.0 | 0.91 |
| | p99 ack | 55, 116, 185, 96, 81 | 85, 211, 94, 166, 132 | 1.38 |

No new median is above the range of 0.4.0, but those ranges are wide. The host withheld CPUs most in the fourth and fifth runs of 0.4.0 and in the second new run.
The unpaced jobs' p99 acknowledgement has the worst ratios, and one new run had 668 ms there, with no election. We do not know why.
Every fault cost four elections on both builds. A killed node's replicas were back after 0.9 to 1.0 s in memory (0.8 to 1.1 s before) and 0.6 to 0.7 s on disk (0.5 to 0.7 s), and a paused one's after 0.1 s.

## A restart on disk

`embedps bench --rows 8000000 --seconds 380 --restart` ran at 18,000 rows a second, a load light enough for checkpoints to be put off. Each figure is one run, and the two loads ran side by side.
The host withheld CPUs during the runs of 0.4.0, which may flatter the ratio. The files were probably in the page cache, and the new logs had not quite reached the size of the rows (6.5 GB).

| Load | Restart, s: 0.4.0, new | Logs at the end, GB | Written in the run, GB |
|---|---|---|---|
| 20 workers, 100 IDs a step | 3.48, 3.72 | 2.8, 5.9 | 23.8, 16.6 |
| 1 worker, 2,500 IDs a step | 2.24, 3.93 | 2.5, 5.3 | 22.5, 14.8 |
