# 3518: Beside a paused node, a gateway took seconds to refuse a token

**Found by** the tester of leads.

**Cause.** It waited for every node that it had asked, whatever the call's deadline.

**Fix.** A call has one deadline from its arrival on. After one node's refusal, the next gets a second.

**Cost.** During a change of secrets, a token is refused if only nodes that are a second slower accept it. The next call asks again.

**Test.** `test_an_expired_token_is_called_so`.
