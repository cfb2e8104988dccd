# 3517: A gateway replaced its valid certificate by an expired one

**Found by** the tester of leads.

**Cause.** Only nodes looked at the dates.

**Fix.** The gateway has the nodes' verifier judge them. It knows neither its callers' authorities nor the name that they dial, so it cannot check those. A refused pair is judged again, since it may become valid.

**Cost.** Like a node, it does not start with an expired certificate.

**Test.** `test_an_expired_certificate_replaces_no_valid_one`.
