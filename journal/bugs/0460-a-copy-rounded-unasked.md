# 0460: A float16 copy rounded a float32 source without being told to

**How it showed.** A float16 table was made again as float32. The follower called itself level, and the copy served 65504 for 100000.

**Cause.** A copy's storage was compared only with `--storage`, and its `wire` with nothing.

**Fix.** A copy is used only if its storage and its wire are float32, the source's, or what the option asks for.

**Cost.** A follower whose `--storage float16` is taken off its line no longer follows into the old copy. So the last follower of `test_fewer_bits_and_the_least_roles`, which is to be refused for its token, now has the options of the first.

**Test.** `test_a_copy_has_its_sources_weights_to_the_bit_unless_it_is_told_to_round`, `test_a_follower_whose_only_copy_would_round_exits`, and the planted `copy-rounds-unasked`.

**Attacked.** The changed follower of `test_fewer_bits_and_the_least_roles` was read: it is as strict, since the name is still the first thing refused and the right follower must go on. The rule itself was only read, and its tests run.
