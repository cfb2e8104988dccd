# 4620: One overloaded set on real machines

## The questions, written before any machine was borrowed

The rig of [4340](4340-a-late-request-costs-the-same.md) shares one kernel, whose threshold for socket memory is thirty times that of a 4 GiB server.
Its network has no queue and no loss, and its costs are a model. So only separate machines can answer these:

1. A burst of pulls failed thousands of steps on real machines, each time with socket memory at Linux's threshold. Is that threshold the cause, or a symptom?
   Raising it on the servers tells the two apart.
2. Once the rig passes, does one real set hold at 110%, 200% and 1,000%, through a dip and a member's absence, and when all workers start at once?

The smallest cluster is three servers of one core and one machine of eight for the workers. `benchmarks/crowd/apart.py` runs the rig's scenarios on it.
Question 2 has eight scenarios, and machines differ by up to a factor of two, so each scenario runs on three different sets. Eight such sets run side by side, which takes as many core-hours as one set 24 times.

3. (Written after two rounds, before its own.) In 90 s of overload the three shards together save nearly as many parts as with 30 workers, but one falls behind, and a step counts only once all its parts are saved.
   The quicker shards can run ahead only until the workers' windows are full. Does the goodput reach 90% after that? Runs of 330 s tell, with the capacity measured before and after.
