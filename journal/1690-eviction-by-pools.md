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
