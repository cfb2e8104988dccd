# 5410: `follow --prefix movies` left out the table `movies`

**Found by** the tester of plain use (O110).

**How it showed.** `movies_tags` was copied, and `movies` never was.

**Cause.** The option used a token's rule, which demands a longer name.

**Fix.** The option takes the equal name too. Tokens keep their rule, since a change would widen their rights. The metrics' labels are also no longer escaped twice.

**Tests.** `test_followers_of_two_prefixes_take_their_own_tables`.
