"""Holds a record to the promises. It knows nothing of the system but PROMISES.md.

Each pushing worker owns one column of every row. So a value that is read must be that column's state after
some prefix of the worker's pushes to that key: no shorter than what was acknowledged, and no longer than what
was sent. An acknowledgement is noted late, and the start of a read early, so a busy machine can only excuse
the system.
"""

import itertools
from collections import Counter, defaultdict

import numpy as np

from record import RECEIPTS, amount
from relabel import in_final_shards

FRESH = 0.2
OVERTAKES = "earlier batch was not saved"
TIMEOUT_SLACK = 3.0  # for a busy machine
NEVER = 2**32 - 1  # in microseconds since the run began
BY_SOURCE = {
    "snapshot": [32],
    "export": [40],
    "changes": [39],
    "copy": [37],
    "final copy": [36],
    "scan": [91],
}


class Verdict:
    def __init__(self):
        self.judged, self.broken, self.figures = Counter(), defaultdict(list), Counter()

    def judge(self, promises, count, evidence=()) -> None:
        for promise in promises:
            self.judged[promise] += int(count)
            if evidence:
                self.broken[promise] += evidence


def unserved(events: list[dict], window: dict) -> list[str]:
    """Who has not had, on each of the shards, a pull answered and a push saved that were begun in the
    window."""
    pulled, pushed, sent = defaultdict(set), defaultdict(set), set()
    for e in events:
        if window["began"] <= e["t"] <= window["t"]:
            if e["kind"] == "read" and e["began"] >= window["began"]:
                pulled[e["who"]].update(np.unique(e["shards"]).tolist())
            elif e["kind"] == "sent":
                sent.add((e["who"], e["number"]))
            elif e["kind"] == "outcome" and (e["who"], e["number"]) in sent:
                pushed[e["who"]].update(e["saved"])
    return [
        f"{who} got no {what} on shards {sorted(lacking)}"
        for what, done, clients in (
            ("pull", pulled, window["pullers"]),
            ("push saved", pushed, window["pushers"]),
        )
        for who in clients
        if (lacking := set(window["shards"]) - done[who])
    ]


class Oracle:
    def __init__(self, events: list[dict]):
        self.events, self.verdict = sorted(events, key=lambda e: e["t"]), Verdict()
        self.of = defaultdict(list)
        has_splits = any(e.get("splits") for e in self.events)
        for event in in_final_shards(self.events) if has_splits else self.events:
            self.of[event["kind"]].append(event)
        self.start = self.of["start"][0]  # names the promises that the scenario is about, and what it allows
        self.safe = [*self.start["safe"], *([5] if self.of["fault"] else [])]
        self.outcomes, self.given_up = defaultdict(list), {}
        self.sent_at = {(e["column"], e["number"]): e["t"] for e in self.of["sent"]}
        for outcome in self.of["outcome"]:
            self.outcomes[outcome["column"], outcome["number"]].append(outcome)

    def judge(self) -> Verdict:
        for table in {e["table"] for e in self.of["read"]}:
            self.table(table)
        for rule in (
            self.failures,
            self.no_majority,
            self.service,
            self.timeouts,
            self.writers,
            self.copies,
            self.restores,
            self.warnings,
            self.optimizers,
        ):
            rule()
        for fact in self.of["fact"]:
            self.verdict.judge(
                fact["promises"], 1, [] if fact["holds"] else [f"{self.at(fact['t'])}: {fact['text']}"]
            )
        self.verdict.figures.update(
            reads=len(self.of["read"]), pushes=len(self.outcomes), faults=len(self.of["fault"])
        )
        if waits := [e["wait"] * 1000 for e in self.of["step"]]:
            self.verdict.figures.update(
                steps=len(waits),
                p99_step_ms=round(np.percentile(waits, 99)),
                longest_step_ms=round(max(waits)),
            )
        return self.verdict

    def at(self, t: float) -> str:
        return f"at {t - self.start['t']:.3f} s"

    def micros(self, t) -> np.ndarray:
        return np.clip((np.asarray(t) - self.start["t"]) * 1e6, 1, NEVER).astype(np.int64)

    def table(self, table: str) -> None:
        reads = [e for e in self.of["read"] if e["table"] == table]
        sent = [e for e in self.of["sent"] if e["table"] == table]
        keys = np.concatenate([e["keys"] for e in reads])
        rows = np.concatenate([e["rows"] for e in reads])
        which = np.repeat(np.arange(len(reads)), [len(e["keys"]) for e in reads])
        every = np.unique(np.concatenate([keys, *(e["keys"] for e in sent)]))

        def field(name):
            return np.array([e[name] for e in reads])

        names, who = np.unique(field("who"), return_inverse=True)
        sources, source = np.unique(field("source"), return_inverse=True)
        rank, who, source = np.searchsorted(every, keys), who[which], source[which]
        began, ended, due = (
            self.micros(t)[which] for t in (field("began"), field("ended"), field("began") - field("lag"))
        )
        shards = np.concatenate([e["shards"] for e in reads])
        final = next((e for e in reversed(reads) if e["source"] == "final"), None)
        also = [*self.safe, *([30] if table == "life" else [])]

        def judge(promises, among, wrong, say):
            """A pull is held to `promises`; any other kind of read to the promise of its own kind."""
            for number, name in enumerate(sources):
                mine = among & (source == number)
                bad = np.flatnonzero(mine & wrong)
                evidence = [
                    f"{self.at(reads[which[i]]['began'])}: {name} by {names[who[i]]} of key {keys[i]} "
                    f"(table {table}, shard "
                    f"{shards[i]}) {say(i)}; {len(bad)} such rows in {len(set(which[bad]))} reads"
                    for i in bad[:1]
                ]
                self.verdict.judge(BY_SOURCE.get(name, [*promises, *also]), mine.sum(), evidence)

        all_rows, is_final = np.ones(len(keys), bool), (field("source") == "final")[which]
        total = rows[:, :-2].sum(axis=1, dtype=np.float64)
        judge(
            [8],
            all_rows,
            (rows[:, -2] != total) | (rows[:, -1] != total),
            lambda i: f"is not whole: {rows[i].tolist()}",
        )
        for column in range(rows.shape[1] - 2):
            pushes = {}
            for e in reversed([e for e in sent if e["column"] == column]):
                pushes[e["number"]] = e  # a batch that is pushed again counts from its first time
            value = rows[:, column]
            if not pushes:
                judge(
                    [2, 8],
                    all_rows,
                    value != 0,
                    lambda i: f"has {value[i]} in column {column}, to which nobody pushed",
                )
                continue
            pushes = [pushes[number] for number in sorted(pushes)]
            extra = [26] if pushes[0]["batch"] else []
            absent = self.receipts(pushes, column, final, [*also, *extra])
            h = History(self, pushes, every, absent)
            seen = h.position_of(rank, value, h.position(h.sent, rank, ended))
            unsure = np.isin(
                shards,
                [
                    shard
                    for push in pushes
                    if push["op"] == "delete"  # a deletion has no receipt
                    for outcome in self.outcomes[column, push["number"]]
                    for shard in outcome["in_doubt"]
                ],
            )
            unsure |= self.undone(pushes, absent, shards, began, ended)
            if self.of["may_lose"] and final is None:  # nothing tells what was given up
                unsure |= ended >= self.micros(min(window["began"] for window in self.of["may_lose"]))
            known = (seen >= 0) & ~unsure
            judge(
                [2, 8, *extra],
                ~unsure,
                ~known,
                lambda i: f"has {value[i]} in column {column}: no sum of its pushes, each once and in order",
            )

            def lacks(i):
                missing = h.first(rank[i]) + seen[i]
                return (
                    f"lacks push {h.number[missing]} of column {column}, acknowledged "
                    f"{(began[i] - h.acked[missing] % 2**32) / 1000:.0f} ms before the read began"
                )

            stale = known & (seen < h.position(h.acked, rank, due))
            judge([3], ~is_final, stale, lacks)
            judge([1, *extra], is_final, stale, lacks)
            for name in set(names) & h.clients:
                own = names[who] == name
                judge(
                    [3],
                    own,
                    known & (seen < h.position(h.acknowledgements(name), rank, began)),
                    lambda i: lacks(i) + ": ITS OWN",
                )
            behind = np.flatnonzero(
                known & (field("source") == "pull")[which] & (seen < h.position(h.acked, rank, began))
            )
            ages = began[behind] - h.acked[h.first(rank[behind]) + seen[behind]] % 2**32
            self.verdict.figures["oldest_ms"] = max(
                self.verdict.figures["oldest_ms"], int(ages.max(initial=0)) // 1000
            )
            if table == "sum" and "snapshot" in sources:  # all of a shard's rows must be of one prefix
                cut = np.flatnonzero(known & (field("source") == "snapshot")[which])
                part, last_in = which[cut] * 1024 + shards[cut], np.full(len(reads) * 1024, -1)
                place = h.first(rank[cut]) + seen[cut]
                np.maximum.at(last_in, part, np.where(seen[cut] > 0, h.number[place - 1], -1))
                split = np.zeros(len(keys), bool)
                split[cut] = (place < h.first(rank[cut] + 1)) & (
                    h.number[np.minimum(place, len(h.number) - 1)] <= last_in[part]
                )
                judge(
                    [],
                    (field("source") == "snapshot")[which],
                    split,
                    lambda i: f"lacks a push of column {column} that other rows of the shard have",
                )

    def receipts(self, pushes: list[dict], column: int, final: dict | None, also: list) -> list[set]:
        """Judges how often each part was applied in the end. Returns, for each push, the shards that must not
        show it."""
        absent = []
        for push in pushes:
            outcomes = self.outcomes[column, push["number"]]
            saved, refused = ({s for o in outcomes for s in o[kind]} for kind in ("saved", "refused"))
            refused = set() if push["batch"] else refused  # a refused batch is pushed again
            absent.append(set(refused))
            mine = push["keys"] >= RECEIPTS
            if final is None or not mine.any():
                continue
            places = np.minimum(np.searchsorted(final["keys"], push["keys"][mine]), len(final["keys"]) - 1)
            times = final["rows"][places, column] / amount(push["number"], push["keys"][mine])
            for shard, count in zip(push["shards"][mine].tolist(), times.tolist(), strict=False):

                def say(what):
                    return [
                        f"{self.at(push['t'])}: push {push['number']} of {push['who']} to shard {shard} "
                        f"{what}"
                    ]

                self.verdict.judge([2, *also], 1, count not in (0, 1) and say(f"was applied {count:g} times"))
                if shard in saved and count == 0 and self.may_lose(shard, outcomes):
                    absent[-1].add(shard)
                    self.given_up.setdefault(push["who"].split("/")[0], say("was given up by recover"))
                    self.verdict.figures["given_up"] += 1
                elif shard in saved:
                    self.verdict.judge([1, *also], 1, count == 0 and say("was acknowledged, and is LOST"))
                elif shard in refused:
                    self.verdict.judge([9], 1, count != 0 and say("was refused or not sent, and yet applied"))
                elif count == 0:
                    absent[-1].add(shard)
        return absent

    def may_lose(self, shard: int, outcomes: list[dict]) -> bool:
        """Whether the push, which was sent before its outcome was noted, may have been saved in such a
        time."""
        return any(
            shard in window["shards"]
            and window["began"] <= outcome["t"]
            and self.sent_at[outcome["column"], outcome["number"]] <= window["t"]
            for window in self.of["may_lose"]
            for outcome in outcomes
        )

    def undone(self, pushes: list[dict], absent: list[set], shards, began, ended) -> np.ndarray:
        """The rows that were read while their shard may still have shown a history that `recover` has given
        up."""
        undone = np.zeros(len(shards), bool)
        for window in self.of["may_lose"]:
            for shard in window["shards"]:
                lost = [
                    push["t"]
                    for push, gone in zip(pushes, absent, strict=True)
                    if shard in gone
                    and all(o["t"] >= window["began"] for o in self.outcomes[push["column"], push["number"]])
                ]
                since = self.micros(min([window["began"], *lost]))
                undone |= (shards == shard) & (ended >= since) & (began <= self.micros(window["t"]))
        return undone

    def warnings(self) -> None:
        for who, (text,) in self.given_up.items():
            warned = any(e["who"] == who for e in self.of["warned"])
            self.verdict.judge([25], 1, not warned and [f"{text}, and its worker got no warning"])

    def failures(self) -> None:
        """A push may fail only for a reason that the scenario has given it."""
        odd = [
            o
            for o in self.of["outcome"]
            if (o["refused"] or o["in_doubt"])
            and not any(reason in o["text"] for reason in ("not sent", *self.start["may_fail"]))
            and not self.behind_a_gap(o)
            and not self.ended_by_recover(o)
        ]
        self.verdict.judge(
            [9],
            len(self.of["outcome"]),
            [
                f"{self.at(o['t'])}: push {o['number']} of {o['who']} failed without a cause: {o['text']}; "
                f"{len(odd)} such"
                for o in odd[:1]
            ],
        )

    def ended_by_recover(self, outcome: dict) -> bool:
        """`recover` leaves the pushes in doubt that were waiting for its shards."""
        push = outcome["who"], outcome["number"]
        sent = next(e["t"] for e in self.of["sent"] if (e["who"], e["number"]) == push)
        return not outcome["refused"] and any(
            set(outcome["in_doubt"]) <= set(e["shards"]) and sent < e["t"] for e in self.of["voter_short"]
        )

    def optimizers(self) -> None:
        for e in self.of["differ"]:
            self.verdict.judge([42, 2], 1, e["shards"] and [f"{self.at(e['t'])}: {e['text']}"])

    def behind_a_gap(self, outcome: dict) -> bool:
        """Whether a batch was rightly refused so as not to overtake (P29): each shard that refused it lacked
        an earlier batch of that client, whose own failure is judged like any other."""
        if OVERTAKES not in outcome["text"] or outcome["in_doubt"]:
            return False
        sends = [e for e in self.of["sent"] if e["who"] == outcome["who"] and e["t"] < outcome["t"]]
        this = next(e for e in reversed(sends) if e["number"] == outcome["number"])
        last_tries = {
            e["number"]: e["t"]
            for e in sends
            if e["batch"]
            and e["table"] == this["table"]
            and e["number"] < this["number"]
            and e["t"] < this["t"]
        }
        lacking = set()
        for number, sent in last_tries.items():
            ends = [
                o for o in self.outcomes[this["column"], number] if o["who"] == this["who"] and o["t"] > sent
            ]
            lacking.update(shard for o in ends[:1] for shard in (*o["refused"], *o["in_doubt"]))
        return set(outcome["refused"]) <= lacking

    def no_majority(self) -> None:
        for window in self.of["refuses"]:
            lost, began, ended = set(window["shards"]), window["began"], window["t"]
            reads = [e for e in self.of["read"] if e["began"] > began + FRESH and e["ended"] < ended]
            before = {(e["column"], e["number"]) for e in self.of["sent"] if e["t"] <= began}
            answered = [
                f"{self.at(e['began'])}: {e['who']} got rows of shards {sorted(shards)}, without a majority "
                f"since {self.at(began)}"
                for e in reads
                if (shards := lost & set(e["shards"].tolist()))
            ]
            saved = [
                f"{self.at(o['t'])}: push {o['number']} of {o['who']} was saved on shards {sorted(shards)}, "
                "without a majority"
                for o in self.of["outcome"]
                if o["t"] < ended
                and (o["column"], o["number"]) not in before
                and (shards := lost & set(o["saved"]))
            ]
            errors = [e for e in self.of["return"] if e["error"] and began < e["t"] < ended]
            vague = [
                f"{self.at(e['t'])}: {e['who']} got {e['error']}"
                for e in errors
                if e["error"] not in ("ShardUnavailable", "TimeoutError", "ConnectError")
            ]
            self.verdict.judge([4, 10, *self.safe], len(errors) + len(reads), answered[:1] + saved[:1])
            self.verdict.judge([10], 0, vague[:1])

    def service(self) -> None:
        for window in self.of["serves"]:
            lacking = unserved(self.events, window)
            self.verdict.figures["longest_wait_s"] = max(
                self.verdict.figures["longest_wait_s"], round(window["t"] - window["began"])
            )
            self.verdict.judge(
                window["promises"],
                1,
                [
                    f"{self.at(window['began'])}: in the {window['t'] - window['began']:.0f} s after "
                    f"{window['after']}, {text}; {len(lacking)} such"
                    for text in lacking[:1]
                ],
            )

    def timeouts(self) -> None:
        ends = {(e["who"], e["call"]): e["t"] for e in self.of["return"]}
        late = []
        for call in self.of["call"]:
            ended = ends.get((call["who"], call["call"]), self.events[-1]["t"])
            took = (
                ended
                - call["t"]
                - sum(
                    max(0, min(ended, e["until"]) - max(call["t"], e["began"]))
                    for e in self.of["excused"]
                    if e["who"] == call["who"].split("/")[0]
                )
            )
            if took > call["timeout"] + TIMEOUT_SLACK:
                late.append(
                    f"{self.at(call['t'])}: {call['what']}(timeout={call['timeout']}) of {call['who']} took "
                    f"{took:.1f} s"
                )
        self.verdict.judge([17], sum(e["error"] is not None for e in self.of["return"]) + len(late), late[:3])

    def writers(self) -> None:
        for e in self.of["resumed"]:
            saved = [
                o["number"]
                for o in self.of["outcome"]
                if o["column"] == e["column"] and o["t"] < e["began"] and not o["text"]
            ]
            sent = [s["number"] for s in self.of["sent"] if s["column"] == e["column"] and s["t"] < e["t"]]
            low, high = max(saved, default=-1) + 1, max(sent, default=-1) + 1
            self.verdict.judge(
                [27],
                1,
                not low <= e["position"] <= high
                and [f"{self.at(e['t'])}: resume gave {e['position']}, not {low} to {high}"],
            )
        for column in {
            e["column"] for e in self.of["resumed"]
        }:  # nothing below the last position may be missing
            last = [e for e in self.of["resumed"] if e["column"] == column][-1]
            final = next(
                (
                    e
                    for e in reversed(self.of["read"])
                    if e["source"] == "final" and e["table"] == last["table"]
                ),
                None,
            )
            for push in self.of["sent"] if final and last["table"] == "sum" else ():
                if push["column"] == column and push["number"] < last["position"]:
                    there = final["rows"][
                        np.searchsorted(final["keys"], push["keys"][push["keys"] >= RECEIPTS]), column
                    ].all()
                    self.verdict.judge(
                        [27],
                        1,
                        not there
                        and [f"resume passed batch {push['number']} of column {column}, which a shard lacks"],
                    )
        connected = {}
        for took in self.of["took"]:
            earlier = {
                who
                for who, (column, t) in connected.items()
                if column == took["column"] and t < took["began"]
            }
            connected[took["who"]] = took["column"], took["t"]
            for push in self.of["sent"]:
                if push["who"] in earlier and push["t"] > took["t"]:
                    saved = [
                        o
                        for o in self.outcomes[push["column"], push["number"]]
                        if o["who"] == push["who"] and o["saved"]
                    ]
                    self.verdict.judge(
                        [28],
                        1,
                        saved
                        and [
                            f"{self.at(push['t'])}: batch {push['number']} of {push['who']} was saved, "
                            f"though {took['who']} had its name"
                        ],
                    )

    def copies(self) -> None:
        """Reads of the copy are of the same keys, over 200 ms apart, and sums only grow."""
        reads = [e for e in self.of["read"] if e["source"] == "copy" and e["table"] == "sum"]
        for before, after in itertools.pairwise(reads):
            self.verdict.judge(
                [37],
                1,
                (after["rows"] < before["rows"]).any()
                and [f"{self.at(after['began'])}: rows of the copy went back"],
            )

    def restores(self) -> None:
        """Every value in snapshot number g is g, and they are restored in order."""
        newest = defaultdict(int)
        for pull in self.of["restored"]:
            low = max(
                [
                    newest[pull["who"]],
                    *(
                        r["generation"]
                        for r in self.of["restore"]
                        if r["result"] == "done" and r["t"] < pull["began"]
                    ),
                ]
            )
            begun = {r["generation"]: r["result"] for r in self.of["restore"] if r["began"] < pull["t"]}
            values, say = (
                pull["values"],
                f"{self.at(pull['began'])}: {pull['who']} pulled generations {pull['values']}",
            )
            self.verdict.judge(
                [34],
                1,
                (len(values) != 1 or values[0] < low or values[0] not in begun)
                and [f"{say}, after generation {low}"],
            )
            self.verdict.judge(
                [35],
                1,
                begun.get(values[0]) == "nothing"
                and [f"{say}, whose restore said that nothing was restored"],
            )
            self.verdict.judge(
                [35], 1, pull["stray"] and [f"{say}, with a push that was made for an earlier table"]
            )
            newest[pull["who"]] = max(low, values[0]) if len(values) == 1 else low


class History:
    """One column's changes, sorted by key and then by push. A position is a count of one key's changes."""

    def __init__(self, oracle: Oracle, pushes: list[dict], every: np.ndarray, absent: list[set]):
        kept = [~np.isin(push["shards"], list(shards)) for push, shards in zip(pushes, absent, strict=False)]
        keys, shards = (
            np.concatenate([push[name][keep] for push, keep in zip(pushes, kept, strict=False)])
            for name in ("keys", "shards")
        )
        order = np.argsort(keys, kind="stable")
        self.push = np.repeat(np.arange(len(pushes)), [keep.sum() for keep in kept])[order]
        self.oracle, self.pushes, self.shards, self.rank = (
            oracle,
            pushes,
            shards[order],
            np.searchsorted(every, keys[order]),
        )
        self.number, op, sent = (
            np.array([push[name] for push in pushes])[self.push] for name in ("number", "op", "t")
        )
        self.starts = np.searchsorted(self.rank, np.arange(len(every) + 1))
        added = np.where(op == "delete", 0, amount(self.number, keys[order]))
        index, sums = np.arange(len(keys)), np.cumsum(added)
        anew = np.maximum.accumulate(np.where((op != "push") | (index == self.first(self.rank)), index, 0))
        state = sums - sums[anew] + added[anew]
        self.states = np.sort(self.code(self.rank, state, index - self.first(self.rank) + 1))
        self.clients = {o["who"] for push in pushes for o in oracle.outcomes[push["column"], push["number"]]}
        self.sent, self.acked = self.timeline(oracle.micros(sent)), self.acknowledgements()

    @staticmethod
    def code(rank, value, position):
        return (rank << 24 | value) << 16 | position

    def first(self, rank):
        return self.starts[rank]

    def timeline(self, times: np.ndarray) -> np.ndarray:
        """For each change, when it or a later one of its key had first come so far."""
        return np.minimum.accumulate((self.rank << 32 | times)[::-1])[::-1]

    def acknowledgements(self, client: str | None = None) -> np.ndarray:
        times = np.full((len(self.pushes), int(self.shards.max(initial=0)) + 1), np.inf)
        for row, push in zip(times, self.pushes, strict=False):
            for outcome in reversed(self.oracle.outcomes[push["column"], push["number"]]):
                if client in (None, outcome["who"]):
                    row[[shard for shard in outcome["saved"] if shard < len(row)]] = outcome["t"]
        return self.timeline(self.oracle.micros(times[self.push, self.shards]))

    def position(self, timeline: np.ndarray, rank: np.ndarray, t: np.ndarray) -> np.ndarray:
        return np.searchsorted(timeline, rank << 32 | t) - self.first(rank)

    def position_of(self, rank: np.ndarray, value: np.ndarray, most: np.ndarray) -> np.ndarray:
        """The last position, up to `most`, at which the key has had this value; or -1."""
        possible = (value >= 0) & (value < 2**24) & (value == np.floor(value))
        wanted = self.code(rank, np.where(possible, value, 0).astype(np.int64), most)
        found = np.append(self.states, -1)[np.searchsorted(self.states, wanted, "right") - 1]
        return np.where(possible & (found >> 16 == wanted >> 16), found & 0xFFFF, np.where(value == 0, 0, -1))
