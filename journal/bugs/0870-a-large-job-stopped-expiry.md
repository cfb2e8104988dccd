# 0870: A job of over 4,096 workers could stop expiry

**How it showed.** By reading, and then in a unit test. Since [771](0771-pushes-declined-before-their-table.md), a client for whose note there is no room holds up the age for 12 s. Every offer is noted, also one that is granted.
So a large job whose workers all offer a push at each step stopped the age for as long as it ran.

**Cause.** A shard keeps 65,536 sessions, and its leader kept 4,096 notes.

**Fix.** It has room for one more note for each open session.

**Cost.** While all of them wait, some 80 bytes for each session, which are not counted with the rows.

**Test.** `rows_age_though_all_the_workers_of_a_large_job_wait_at_each_step`.

**Attacked.** By reading only. A push that waits still has a note or holds up the age for 12 s, also if the sessions become fewer, so its rows are kept. Nothing was found.
