# 3910: A test took a decline for a verdict

**Found by** CI.

**How it showed.** Of ten creations that arrive together, the test expected four tables and six refusals, and got neither.

**Cause.** A new leader of the catalog declines a reservation as `Busy` until every node has announced its free disk. Clients ask again, but the test sent its requests by hand, and only once. It had passed because a `status` call stood between the start and the requests. Without that call, 23 of 60 runs were declined. So this test failed on a fast machine, where runs beside load do not look.

**Fix.** `Raw.ask_together` sends the whole burst again until nothing is declined. The counts must be the same.

**Test.** `test_of_creations_that_arrive_together_only_those_that_fit_are_made`.
