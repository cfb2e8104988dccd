# 0771: Rows expired while a push waited that the leader had not noted

**How it showed.** A push was declined before the shard had its first table whose rows expire. During its client's pause of 8 s another push to that table was saved, and the row expired.

**Cause.** A leader noted declined pushes only once it had such a table ([352](0352-pushes-declined-before-the-first-second.md)), and a new leader without one did not wait for its forerunner's clients. But a client can hear of a table
before the shard does. A leader also noted only 4,096 clients, and forgot any further one, which may come back after all of those.

**Fix.** A leader always notes them. A new one skips its wait only if the shard has no session either. A client for which there is no room is awaited for the whole 12 s.

**Cost.** Every leader keeps up to 4,096 small notes, whatever its tables. The first table whose rows expire may begin to age 12 s later after a change of leader. While over 4,096 clients wait at one shard, it does not age.

**Test.** The stories `a_row_outlives_the_pause_of_a_client_that_was_declined_before_its_table_came` and `a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined_before_its_table_came`,
and `a_push_is_awaited_though_there_was_no_room_to_note_it`.

**Attacked.** By reading. A read token can leave no note, since it may neither push nor offer. But an honest job of over 4,096 workers could stop the age, which is mended ([870](0870-a-large-job-stopped-expiry.md)).
