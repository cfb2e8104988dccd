# 1410: A link that is cut between two voters

**Problem.** B and C cannot reach each other, and both reach A. A rebooted B needs C's word, so after a power cut the shard refused
([1144](../bugs/1144-open-a-reboot-beside-a-cut-link.md)). And if B led, C got no entries, and the catalog gave C up ([1223](../bugs/1223-open-a-sound-node-is-given-up-across-a-cut.md)).

**Questions and answers go round the cut.** If a witness has not answered over its own link for an election timeout, the question also goes by way of
every other member, and the answer returns the way that the question came. Both already had to survive delay and duplication, so no rule of recovery changed.
A forwarded note does not count as hearing its sender, so `status` still names the link.

| option | why not |
|---|---|
| Always forward, as the prototype did | It multiplies the notes of every reboot, and hid the cut from `status`. |
| A note that holds a note | A recursive type lets a frame nest without end. The inner note travels encoded, and only `Ask` and `Tell` are taken out. |
| Forward entries too | That is routing. Moving the lead does the same with no new traffic. |

**The lead goes to the voter that reaches the most.** Each status says with how many voters its sender has made no round trip in 2 s. A leader hands over to a voter that
has reached more for 2.5 s, and to the catalog's choice only if that reaches no fewer. A leader that stops or is drained hands over regardless.

The prototype had the leader work out each voter's reach from the bits of `hears`. By reading, that goes wrong beside a node that hears nobody and is heard by one voter:
two leaders then get different numbers, and pass the lead back and forth. It also acted at once, though voters notice a dead node at different times.
`the_lead_stays_beside_a_voter_that_is_dead_or_deaf` holds both cases.

**Counting only voters was not enough.** With `--lasting` seeds 72004062 and 61041401, a group was already a voter short, and its leader could not reach the node that should fill the seat.
So it stayed short. The members of such a group now ping that node, and count it as they do a voter.

**What is left.** The catalog's leader still gives up a node that it alone cannot hear, if that node is no voter of the catalog. Its replicas are then rebuilt elsewhere.

**Tests.** `cut_links.rs`, and the story of 1144.
