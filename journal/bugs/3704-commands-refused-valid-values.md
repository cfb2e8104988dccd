# 3704: Commands refused `1y` and a trailing comma

**Found by** the tester who acted as a new user, and the tester of files.

**How it showed.** `--expires 1y` was refused with the words "up to a year". So was a list of addresses that Python takes.

**Cause.** The parser's year has 365.25 days, and the limit was 365. An empty item counted as an address.

**Fix.** The limit is 366 days, and lists of addresses skip empty items.

**Test.** `test_a_time_of_up_to_a_year_may_be_a_year`, `test_commands_take_the_addresses_that_python_takes`.
