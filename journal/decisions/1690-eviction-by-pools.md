# 1690: Eviction by pools

## The problem

A stream brings new IDs for ever, so memory fills and training stops. A table must stay within `max_rows`, alike on every replica.
But a copy's pieces have different stamps, so an entry's effect on a row may depend only on rows that travel in the same piece.
"Evict the coldest row of the shard" breaks that.

## Options

| option | for | against |
|---|---|---|
| The leader samples heats, logs a threshold, and holds pushes back at the limit. | Each row is judged alone. | The leader learns of counts a tick late, so every ID under way counts as new. A table that is not much larger than that waits at each push. Not built. |
| Small fixed buckets, as in a set-associative cache. | Local, and no leader. | It needs another index, and small buckets fill unevenly. Not built. |
| **Pools:** ranges of the existing hash with up to 8,192 rows, which give up their coldest sixteenth when they overflow. | The size holds after every entry by construction. Stripes evict side by side, and the leader treats such pushes as free. | Pieces and stripes must end where pools do. A copy that straddles a change of `max_rows` starts over. A filtered copy, as a split would like, cannot follow such a table. |

A full table holds about 97% of `max_rows`. Ages and heats moved from the records into columns beside them, so that `alter` moves no row.
A table counts as its full size from its creation, as admission counts already did. That alone gives placement, fullness and the catalog's check their reservation.

## Hit rates

`cargo test --release --test lifetimes hit_rates -- --nocapture`: 20,000 rows, 2 million ranks, 1,200 steps of 1,000 draws, distinct IDs of a step, second half. Each rank
goes to a new ID after so many steps. Exact LFU counts uses while a row is held, and never decays.

| Zipf | an ID lives | LRU | exact LRU | LFU | exact LFU | LFU, half-life 2, no grace | half-life 8, no grace | half-life 32, no grace |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.8 | 100 | 17.8 | 18.0 | 16.0 | 2.0 | 18.5 | 16.0 | 9.8 |
| 0.8 | 1,000 | 19.2 | 19.4 | 24.1 | 21.6 | 22.7 | 24.1 | 21.8 |
| 0.8 | for ever | 19.3 | 19.5 | 27.5 | 28.0 | 23.3 | 27.5 | 27.8 |
| 1.05 | 100 | 45.8 | 46.0 | 40.9 | 0.2 | 43.9 | 35.0 | 28.6 |
| 1.05 | 1,000 | 50.3 | 50.6 | 53.1 | 50.9 | 54.0 | 52.3 | 50.6 |
| 1.05 | for ever | 50.8 | 51.2 | 58.5 | 58.7 | 56.6 | 58.5 | 58.5 |

Half-lives are in turnovers of the table. My first guess, 2, lost 4.7 points on a still stream. With 8, new hot IDs were evicted before they had gathered
any uses. So rows used within the last quarter of a turnover now go last; an eighth gave 38.2 for 40.9. The constants were chosen on these very streams.

## Cost

`benchmarks/eviction.py --rows 1000000 --workers 4 --seconds 2`, with a tenth of each step's IDs new. These runs were on a busy AMD EPYC, without LTO and with overflow checks,
so they are only a first look, to be repeated on a quiet machine.

| table | million rows a second | server CPU a row, ns | p99 wait when paced, ms |
|---|---|---|---|
| without `max_rows` | 4.43, 3.99, 4.53 | 1,232, 1,403, 1,438 | 24.0, 8.8, 17.2 |
| with room | 3.98, 3.94, 3.85 | 1,561, 1,455, 1,747 | 9.8, 9.1, 9.7 |
| full, LRU | 3.94, 4.04, 4.12 | 1,559, 1,566, 1,596 | 8.6, 12.2, 11.0 |
| full, LFU | 3.60, 4.01, 4.07 | 1,674, 1,598, 1,615 | 9.4, 9.1, 10.9 |

One run before holes were prefetched and the coldest rows chosen among plain integers gave 5.97, 5.99, 5.84 and 4.71. Keeping heats seems to cost more than evicting does.

## Memory

`tests/endless_ids.py` deals a fault every minute. The node that is never restarted held 62 MiB after one minute, 65 to 66.5 from minute 7 to 36, and 68 to 69 from minute 38 to 43.
What it has beyond a restarted node lies in the system allocator's arenas, while its threads and descriptors are the same. That is [fragmentation](../measurements/1850-an-hour-of-new-ids.md).
