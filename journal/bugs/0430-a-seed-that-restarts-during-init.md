# 0430: A seed that restarted during `init` helped to found a second cluster

**How it showed.** A seed pledged itself, and crashed before it had the map. While that cluster hung, the seed and another made a second one.

**Cause.** The pledge was only in memory. Also, a host showed the first map before it had synced it, so after a power cut it could release founders of a cluster that existed.

**Fix.** A pledge is a record of the log, and is synced before the host hears of it. The host syncs the first map before it uses it. So a host that returns without one may release its pledges.

**Cost.** A new kind of record, two syncs and one more try in `init`. If a host dies within its bid, restarting the others no longer frees them: start it again, if only empty, or empty their folders.

**Test.** `test_a_seed_that_restarts_during_init_founds_no_second_cluster`, `no_restart_during_init_makes_a_second_cluster`, `a_pledge_outlasts_the_file_that_it_was_written_to_but_no_map`.

**Attacked.** By reading, for a crash before and after each write of a pledge, a release and the first map. Nothing was found.
