# 3335: Two teams' followers fenced each other

**Found by** the tester who acted as a new user.

**How it showed.** Followers with read tokens for `ads.` and `feed.` ran side by side until one team created a table. Its follower then exited as fenced.

**Cause.** Both took the same writer's name for the right to take up new tables.

**Fix.** That name includes the prefix of the source's token.

**Test.** `test_followers_of_two_teams_do_not_fence_each_other`.
