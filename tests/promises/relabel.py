"""Lets the oracle judge a record with splits, in which a key's shard depends on who names it, and when.

The last read has every key that was pushed or read, in the shards of the end. Each of those lies within one
shard of any earlier time, so what is promised for a shard can be judged on them.
"""

import numpy as np


def in_final_shards(events: list[dict]) -> list[dict]:
    """The events, which are in order, as if the cluster had always had its last shards."""
    finals = {e["table"]: e for e in events if e["kind"] == "read" and e["source"] == "final"}
    unsettled, result = {}, []

    def shards_of(table: str, keys: np.ndarray) -> np.ndarray:
        return finals[table]["shards"].take(np.searchsorted(finals[table]["keys"], keys), mode="clip")

    for e in events:
        if e["kind"] in ("sent", "read") and e["table"] in finals:
            e = {**e, "shards": shards_of(e["table"], e["keys"])}
            if e["kind"] == "sent":
                unsettled[e["who"], e["number"]] = e["table"], set(e["shards"].tolist())
        elif e["kind"] == "outcome" and (e["who"], e["number"]) in unsettled:
            table, rest = unsettled[e["who"], e["number"]]
            ends = {how: set(shards_of(table, keys).tolist()) for how, keys in e["keys"].items()}
            ends = ends or {"refused" if e["text"] else "saved": set(rest)}
            if any(e[how] and not ends.get(how) for how in ("refused", "in_doubt")):
                text = f"push {e['number']} of {e['who']} failed on shards without its keys: {e['text']}"
                result.append({"kind": "fact", "t": e["t"], "promises": [9], "holds": False, "text": text})
            rest.difference_update(*ends.values())
            e = {**e, **{how: sorted(shards) for how, shards in ends.items()}}
        result.append(e)
    return result
