# 723: Open: busy former members delete a replica of the present catalog

**How it shows.** Two former members serve a job for a minute, and give up their third voter, which is a present one too. When the cut ends, that node loses its replica of the catalog, with 4 seeds of 4. With 3 of them both catalogs halt. The other two present replicas stay ([436](436-the-present-map-gave-way.md)), and `recover` ends the halt.

**Cause.** By reading: their members have the higher index, and a replica of the catalog that is not among such members ends. Unlike a shard's, it does not [part](435-a-former-branch-deleted-its-pushes.md) first.

**Why it is open.** Parting would not do, since a replica that parts leaves its group too. It would have to tell which side is the present one. No fix was tried.

**Test.** `busy_former_members_leave_the_present_catalog_alone`, expected to fail.
