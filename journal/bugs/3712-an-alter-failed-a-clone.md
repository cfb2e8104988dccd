# 3712: An `alter` of its source failed a clone

**Found by** the developer who ran the scenario `alterations`.

**How it showed.** Twice in 45 s, a clone raised "has just been altered".

**Cause.** The clone's definition was made before its cut, and a check refused any difference.

**Fix.** The settings that the caller has not chosen are taken from the cut. If one that it has chosen was altered meanwhile, the clone still fails before it begins, since a command may give only a part of a lifetime.

**Test.** `test_a_clone_has_the_settings_that_its_source_got_just_before_the_cut`.
