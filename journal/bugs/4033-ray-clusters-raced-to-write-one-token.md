# 4033: The tests' Ray clusters raced to write one token

**Found by** a developer, who read the tests for shared resources.

**How it showed.** Only when staged: eight processes set up Ray's authentication at once in an empty home folder. In 62 of 140 rounds they got different tokens, or an `AuthenticationError`.

**Cause.** Ray 2.61 writes `~/.ray/auth_token` if it is missing, as it is on a new machine, and two processes may both do so.

**Fix.** Each test process makes a token of its own, and passes it in `RAY_AUTH_TOKEN`.

**Test.** With that variable, the staged processes agreed in 40 of 40 rounds. Every Ray test uses it.
