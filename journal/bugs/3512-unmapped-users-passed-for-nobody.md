# 3512: A gateway that ran as `nobody` in a user namespace admitted every local user

**Found by** the tester of clients, with `unshare --map-user=65534`.

**Cause.** The kernel shows all users that are not mapped under that number.

**Fix.** `is_own_user` believes that number only if the namespace maps all users.

**Cost.** In such a namespace, the gateway's own user needs a token too.

**Test.** `the_number_of_unmapped_users_names_nobody` in `local_user.rs`.
