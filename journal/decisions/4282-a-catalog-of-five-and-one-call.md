# 4282: A catalog of five, and one call for a job's tables

Since [4280](4280-calls-carry-ids.md), no table can be opened while the catalog is down, and every opening asks its leader. Both needed an answer.

## Five replicas

From 15 nodes on the catalog has five replicas. That needs no new bytes: the planner sets a longer target, as it did from one replica to three. So it holds at every level, for a cluster that starts large, grows, or is upgraded.

- **It goes back to three below 9 nodes.** Otherwise a cluster that was once large could not be drained below five nodes. The gap keeps a few lost nodes from changing its size.
- **Five must be no worse than three.** With 14 nodes in one zone and one in each of two others, five would have their majority in one zone. With four hosts, the fifth could not be repaired. Both stay at three.
- **The rules for old disks still go by the shards' number of replicas,** as they do for a catalog of three beside single replicas. So the promise is two nodes that are down, and not two old disks.
- The threshold is a judgement, and not measured. Five replicas span two replica sets, so a few nodes get new partners.

## One call

`client.table` took one request to open a table, and three to create one. For 3,000 workers with 200 tables that is 600,000 requests at each start, and at the first start every racing creation is an entry in the log.
`client.open_tables` takes one request for all that exist. Missing ones go 64 to a request, which keeps within a token's 64 KiB. The leader lets such a request into its log only while no other change is under way, and without the tables that exist.
So 200 tables take four entries, however many workers race, and a worker that loses no race sends nine requests.

| Option | Why not |
|---|---|
| Create them one by one, and look again after each. | It needs no new request, but racing workers would queue behind each other's duplicates 200 times. It is the form before level 3. |
| Use a restore's staged tables. | That needs a token that may replace tables, and racing workers end each other's restores. |
