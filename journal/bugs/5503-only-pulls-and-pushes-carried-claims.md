# 5503: Only pulls and pushes carried a client's claims

**Found by** the tester who checked histories (W124).

**How it showed.** A client had 15 pushes acknowledged, and all disks went back to after the fifth. Its scan, its changes and its snapshot all succeeded, with the value 5.

**Cause.** Those reads go through `admin`, which showed only the claim of a fresh barrier or cut. The calls about writers showed none.

| Option | Verdict |
|---|---|
| Check the claims once, before the call | A scan takes minutes, and begins each shard only when it comes to it. |
| Add the claims to each request of `admin` | A cut and the calls about writers have no field for them. Each caller would also have to hand renewed and lost claims back to the core. |
| Have the core show them in a pull without keys, once the read has fixed its state | **Chosen.** It needs no new message, and the core's pulls already halt a shard, follow splits and report an accepted loss. |

**Fix.** `Client::confirm_pushes` is that pull. `Admin::begin_read` calls it for each barrier and each cut, and every page is then read from a state that holds that barrier. Every call about writers ends with it.

**Cost.** None while the shard has the leader that acknowledged the client's last push, since the barrier then covers the claim. Otherwise, and for calls about writers, it is one small request for each shard that the client has pushed to.
A scan that outlives its closed client fails if it needs that request.

**Test.** `test_any_read_of_a_client_whose_pushes_are_gone_halts_the_shard`.
