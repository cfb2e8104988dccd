# 3702: A byte order mark hid the first entry of a PEM file

**Found by** the tester who acted as a new user.

**How it showed.** The first of two authorities was skipped in silence. A ticket with the mark was refused.

**Cause.** The parsers got the bytes unchanged.

**Fix.** PEM files go through the same reader of lines as files of secrets. A ticket may begin with the mark.

**Test.** `test_a_pem_file_may_begin_with_a_byte_order_mark`.
