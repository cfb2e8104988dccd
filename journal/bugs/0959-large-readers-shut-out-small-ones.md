# 0959: Readers' large pulls shut out other readers' small ones

**How it showed.** A reader pulled 100 IDs at a time for 7 s, beside another's flood. Beside 600 connections with 60,000 IDs each, it made 13 pulls, and over 10,000 before [868](0868-readers-ahead-at-the-rows.md).
With places of its own but no more, it made one pull beside 8 connections with a million IDs, which took 8 s.

**Cause.** Places are given in order of asking, so each small pull waited for a large one of every connection. And two huge pulls fill the readers' half of a shard's room, so that any other is told `Busy`, and pauses.

**Fix.** Pulls of up to some 500 IDs have a supply of places of their own. Once the readers' half is full, a further eighth of the bound takes those of their pulls that fit in it.

**Cost.** A flood of both sizes can have twice as many IDs ahead of a trainer. A shard's pulls can take an eighth of its bound more, at most 8 MiB. Readers still share what they have: a flood of small pulls slows the other readers.

**Test.** `a_readers_small_pull_waits_only_for_other_small_ones`. `no_pulls_of_read_tokens_take_the_room_of_the_others` was changed: it had demanded that a pull of one byte be declined once the half is full.
It now demands that of one over the eighth, and of one byte once that is full too. What it demands for the others is the same.

**Attacked.** Only the changed test, by reading. The old demand is what this fix sets out to change. The new one pins the further eighth to the byte, and the others keep their half with that eighth full. It is as strict.

**Attacked again.** By reading, with the same verdict on the test. Each supply of places holds its largest one, and a place is given back when the jobs before it have left, so no pull waits for ever.
