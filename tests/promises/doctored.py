"""Shows that the oracle can fail: an honest record must hold, and each doctored one must break the promises
named."""

import numpy as np

from oracle import OVERTAKES, Oracle
from record import RECEIPTS, amount


def keys_of(number: int) -> np.ndarray:
    """Keys 0 to 3, and a receipt for each of two shards. A key's shard is its last bit."""
    return np.array([0, 1, 2, 3, RECEIPTS + 2 * number, RECEIPTS + 2 * number + 1])


def push(number: int, t: float, op="push", table="sum", who="a/0", batch=False, **outcome) -> list[dict]:
    """Sent at `t`, and answered 10 ms later."""
    keys = keys_of(number)[: 4 if op == "delete" else 6]
    return [
        {
            "kind": "sent",
            "t": t,
            "who": who,
            "column": 0,
            "table": table,
            "number": number,
            "op": op,
            "keys": keys,
            "shards": keys % 2,
            "batch": batch,
        },
        dict(
            kind="outcome",
            t=t + 0.01,
            who=who,
            column=0,
            number=number,
            **{**{"saved": [0, 1], "refused": [], "in_doubt": [], "text": ""}, **outcome},
        ),
    ]


def read(t: float, numbers, who="b/0", source="pull", lag=0.2, table="sum", change=lambda rows: None) -> dict:
    """A read that shows these pushes."""
    keys = np.unique(np.concatenate([keys_of(n) for n in range(4)])) if source == "final" else np.arange(4)
    rows = np.repeat(
        sum((amount(n, keys) * np.isin(keys, keys_of(n)) for n in numbers), np.zeros(len(keys)))[:, None],
        3,
        axis=1,
    )
    change(rows)
    return {
        "kind": "read",
        "t": t + 0.001,
        "who": who,
        "table": table,
        "source": source,
        "began": t,
        "ended": t + 0.001,
        "lag": lag,
        "keys": keys,
        "shards": keys % 2,
        "rows": rows,
    }


def event(kind: str, t: float, **fields) -> dict:
    return dict(kind=kind, t=t, **fields)


def final(*numbers) -> dict:
    return read(9, numbers, source="final", lag=0)


def record(batch=False) -> list[dict]:
    return [
        event("start", 0, safe=[], may_fail=[]),
        event("fault", 0, text=""),
        *push(0, 1, batch=batch),
        *push(1, 2, batch=batch),
        *push(2, 3, batch=batch),
    ]


def one_row_behind(rows):
    rows[0] -= amount(1, np.array([0]))


LIFE = [
    event("start", 0, safe=[], may_fail=[]),
    *push(0, 1, table="life"),
    *push(1, 2, "assign", "life"),
    *push(2, 3, "delete", "life"),
]
SERVES = {"shards": [0, 1], "pullers": ["b/0"], "pushers": ["a/0"], "promises": [12], "after": "a fault"}
GIVEN_UP = [event("may_lose", 4, began=2.5, shards=[0, 1]), event("warned", 4, who="a")]
RESTORES = [
    event("restore", 1, began=0.5, generation=1, result="done"),
    event("restore", 3, began=2, generation=2, result="done"),
    event("restore", 5, began=4, generation=3, result="nothing"),
]


def restored(t, values, stray=False):
    return event("restored", t + 0.001, who="b/0", began=t, values=values, stray=stray)


def refused_batch(number: int, t: float, shards: list[int], text: str) -> list[dict]:
    return push(number, t, batch=True, saved=sorted({0, 1} - set(shards)), refused=shards, text=text)


GAP = [event("start", 0, safe=[], may_fail=["full"]), *refused_batch(0, 1, [0], "full")]
DOUBTED = [*record(), *push(3, 4, saved=[], in_doubt=[0, 1], text="in doubt"), final(0, 1, 2)]
CASES = {
    "honest": (
        [],
        [
            *record(),
            read(2.2, [0]),
            read(2.005, [0], "a/0"),
            read(2.005, [0, 1]),
            read(2.3, [0, 1]),
            final(0, 1, 2),
            event("serves", 2.5, began=1.5, **SERVES),
            event("refuses", 8, began=4, shards=[0]),
            *RESTORES,
            restored(2.5, [1]),
            restored(6, [2]),
        ],
    ),
    "honest assignments and deletions": (
        [],
        [*LIFE, read(2.5, [1], table="life"), read(3.5, [], table="life")],
    ),
    "an acknowledged push is lost": ([1, 5], [*record(), final(0, 1)]),
    "one in the middle is lost": ([1, 2, 5, 8], [*record(), final(0, 2)]),
    "a push is applied twice": ([2, 5, 8], [*record(), final(0, 1, 1, 2)]),
    "a batch counts twice": ([2, 5, 8, 26], [*record(batch=True), final(0, 1, 1, 2)]),
    "a read is 210 ms behind": ([3, 5], [*record(), read(2.22, [0])]),
    "a worker misses its own push": ([3, 5], [*record(), read(2.02, [0], "a/0")]),
    "a read shows a push before it is sent": ([2, 5, 8], [*record(), read(1.5, [0, 1])]),
    "a read shows pushes out of order": ([2, 5, 8], [*record(), read(3.005, [0, 2])]),
    "a read shows a push that is never saved": (
        [2, 5, 8],
        [*record(), push(3, 4)[0], read(5, [0, 1, 2, 3]), final(0, 1, 2)],
    ),
    "a row is torn": ([5, 8], [*record(), read(2.5, [0, 1], change=lambda rows: rows[0].put(2, 7))]),
    "a refused push is applied": (
        [2, 5, 8, 9],
        [*record(), *push(3, 4, saved=[], refused=[0, 1], text="not sent"), final(0, 1, 2, 3)],
    ),
    "a push is in doubt without a cause": ([9], DOUBTED),
    "recover leaves a waiting push in doubt": ([], [*DOUBTED, event("voter_short", 5, shards=[0, 1])]),
    "it is in doubt on another shard": ([9], [*DOUBTED, event("voter_short", 5, shards=[0])]),
    "a later push is in doubt": ([9], [*DOUBTED, event("voter_short", 3.5, shards=[0, 1])]),
    "an optimizer's rows differ on a sound shard": (
        [2, 42],
        [*record(), event("voter_short", 4, shards=[0]), event("differ", 5, shards={0, 1}, text="")],
    ),
    "a batch is refused behind a gap": ([], [*GAP, *refused_batch(1, 2, [0], OVERTAKES)]),
    "a batch is refused behind another shard's gap": ([9], [*GAP, *refused_batch(1, 2, [0, 1], OVERTAKES)]),
    "a batch is refused behind a gap that was filled": (
        [9],
        [*GAP, *push(0, 2, batch=True), *refused_batch(1, 3, [0], OVERTAKES)],
    ),
    "a shard without a majority answers": (
        [4, 5, 10],
        [*record(), event("refuses", 8, began=4, shards=[0]), read(4.3, [0, 1, 2])],
    ),
    "a shard without a majority saves": ([4, 5, 10], [*record(), event("refuses", 8, began=2.5, shards=[0])]),
    "a worker is not served": (
        [12],
        [*record(), read(4.5, [0, 1, 2]), event("serves", 8, began=4, **SERVES)],
    ),
    "a call never returns": (
        [17],
        [*record(), event("call", 1, who="a/0", call=0, what="pull", timeout=2), final(0, 1, 2)],
    ),
    "a deleted row is back": ([3, 30], [*LIFE, read(3.5, [1], table="life")]),
    "an assignment adds": ([2, 8, 30], [*LIFE, read(2.5, [0, 1], table="life")]),
    "resume goes back too far": (
        [27],
        [*record(True), event("resumed", 4, began=3.9, who="c/0", column=0, table="sum", position=2)],
    ),
    "a fenced writer saves": (
        [28],
        [
            *record(True),
            event("took", 0.5, began=0.4, who="a/0", column=0),
            event("took", 2.5, began=2.4, who="c/0", column=0),
        ],
    ),
    "a snapshot lacks a push": ([32], [*record(), read(2.02, [0], source="snapshot", lag=0)]),
    "a snapshot has half a push": (
        [32],
        [*record(), read(2.005, [0, 1], source="snapshot", lag=0, change=one_row_behind)],
    ),
    "a copy goes back": (
        [37],
        [*record(), read(4, [0, 1], source="copy", lag=np.inf), read(5, [0], source="copy", lag=np.inf)],
    ),
    "a copy's lag is understated": ([37], [*record(), read(4, [0, 1], source="copy", lag=0.7)]),
    "a pull mixes two restores": ([34], [*record(), *RESTORES, restored(2.5, [1, 2])]),
    "a pull is from before a restore": ([34], [*record(), *RESTORES, restored(3.5, [1])]),
    "a failed restore shows": ([35], [*record(), *RESTORES, restored(6, [3])]),
    "an old push lands in a restored table": ([35], [*record(), *RESTORES, restored(3.5, [2], stray=True)]),
    "recover loses what its plan gave up": (
        [],
        [*record(), *GIVEN_UP, read(3.1, [0, 1, 2]), read(5, [0, 1]), final(0, 1)],
    ),
    "recover loses more than that": ([1, 5], [*record(), *GIVEN_UP, final(0)]),
    "recover loses a later push": ([1, 5], [*record(), *GIVEN_UP, *push(3, 5), final(0, 1)]),
    "recover loses a push of another shard": (
        [1, 5],
        [*record(), {**GIVEN_UP[0], "shards": [0]}, GIVEN_UP[1], final(0, 1)],
    ),
    "recover loses a push in silence": ([25], [*record(), GIVEN_UP[0], final(0, 1)]),
    "a push that was given up shows later": (
        [2, 5, 8],
        [*record(), *GIVEN_UP, read(5, [0, 1, 2]), final(0, 1)],
    ),
    "a node exits": ([18], [*record(), event("fact", 4, promises=[18], holds=False, text="exited")]),
}


def before_a_split(events: list[dict]) -> list[dict]:
    """The same record, as if both shards had been shard 0 until the last read."""
    result = []
    for e in events:
        if e["kind"] == "start":
            e = {**e, "splits": True}
        elif e["kind"] in ("sent", "read") and e.get("source") != "final":
            e = {**e, "shards": e["shards"] * 0}
        elif e["kind"] == "outcome":
            keys, ends = keys_of(e["number"]), ("saved", "refused", "in_doubt")
            by_end = {how: keys[np.isin(keys % 2, e[how])] for how in ends if e["text"]}
            e = {**e, "keys": by_end, **{how: [0] * bool(e[how]) for how in ends}}
        result.append(e)
    return result


# A promise of service is judged by the shards of its own time.
for title, (broken, events) in list(CASES.items()):
    if not any(e["kind"] == "serves" for e in events):
        has_final = any(e.get("source") == "final" for e in events)
        if has_final or {3, 8, 32, 37} & set(broken):
            ending = [] if has_final or 30 in broken else [final(0, 1, 2)]
            CASES[f"{title}, before a split"] = broken, before_a_split(events + ending)

CASES["a push fails on a shard that has none of its keys"] = (
    [9],
    before_a_split([*record(), *push(3, 4, saved=[], refused=[7], text="full"), final(0, 1, 2)]),
)


def main() -> int:
    wrong = 0
    for name, (expected, events) in CASES.items():
        broken = sorted(Oracle(events).judge().broken)
        wrong += broken != expected
        print(
            f"{'ok   ' if broken == expected else 'WRONG'} {name}: "
            f"{'breaks ' + ', '.join(f'P{p}' for p in broken) if broken else 'holds'}"
        )
    return int(wrong > 0)
