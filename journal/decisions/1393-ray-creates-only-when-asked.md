# 1393: The Ray launcher creates a cluster only when asked

**Problem.** `embedps.ray.start` ran `init` whenever no machine in Ray held data. With the data's machines away, the job then created
its tables anew and trained from nothing (429). No look at the machines that are there can tell that from a first start.

A record elsewhere could, but Ray's own store and the driver's disk are as easily gone. So the caller says which it is: `create=True`.
It fails if there is data, or it would stay in the script and bring the fault back. Folders that a failed first start has left
belong to no cluster, and do not count. Only a running node can say that, so `create=True` starts the nodes that have folders before it refuses.
