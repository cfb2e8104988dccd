# 1552: An election could hide a forgotten writer from `recover --from`

The check of entry 1521 asked only the shards that served in one survey. If all sound shards were electing or loading just then, it found
nothing, and the loaded shard got a forgotten writer's position back. This was found by reading, and no test stages that moment.

The command now also asks the sound shards that do not serve, if no other has told it about a writer. If one stays silent, it fails before it loads.
