# 2191: A slow voter beat the quick one

**How it showed.** As [1195](1195-open-two-choked-nodes-pass-a-shard-between-them.md), which stayed open. With two narrow uplinks of three, the sound node needed 1.4 to 12.8 s to get all shards, over 24 seeds. The story allows 10 s, so any change of timing could fail it, and the kept relay was blamed.

**Cause.** The slow follower's complaint ended the term at an arbitrary moment. If it then had an entry that the sound node lacked, it was elected itself.

**Fix.** A slow voter holds its complaint back until a quick one has all its entries. The leader serves meanwhile, and elections are unchanged. On 16 seeds the lead had passed between the choked nodes 15 times. Now it never did, and the sound node had all shards after 1.4 to 1.9 s.

**Cost.** If no quick voter ever draws level, the leader goes 2 s later. It takes two slow nodes.

**Test.** `a_choked_leader_is_followed_by_the_only_sound_node`, which was expected to fail.
