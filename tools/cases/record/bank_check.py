"""Judges the record of `storm.py bank` by docs/coding/ordering.md and batches.md, and by what reads and large inputs promise."""

import collections
import itertools
from typing import Any

from lab import Exchange
from storm_check import NEVER, Findings, Run, check_sights, never_back


class BankCheck:
    def __init__(self, record: dict[str, Any], exchanges: list[Exchange], demand: Findings) -> None:
        self.demand, self.runs, self.lists, self.saved = demand, dict[str, Run](), list[list[str]](), dict[str, str]()
        self.shown: dict[str, list[tuple[Exchange, str]]] = collections.defaultdict(list)
        self.calls: dict[tuple[str, str], list[Any]] = collections.defaultdict(list)
        self.ledgers: dict[str, str] = {}
        for call in record["calls"]:
            self.calls[call["verb"], call["tag"].split("=")[0]].append(call)
        for e in exchanges:
            self.file(e, is_final=e.sent > record["quiet"])
        for run in self.runs.values():
            run.settle()
        for run in self.runs.values():
            check_sights(demand, run)
            demand.counts[f"{run.name} {run.status}"] += 1
            if run.status and run.name != "entry":
                demand("a fault fails no run", run.status == "succeeded", run)
            if run.status == "succeeded":
                getattr(self, f"check_{run.name}", lambda _: None)(run)
        self.check_events(record["readings"])
        self.check_reads()
        self.check_turns()
        for (verb, tag), calls in self.calls.items():
            if verb == "charge":
                demand("an at-most-once call is made at most once", sum(not it.get("is_void") for it in calls) <= 1, tag, calls)

    def run(self, name: str, id: str) -> Run:
        run = self.runs.setdefault(id, Run(id))
        run.name = name
        return run

    def file(self, e: Exchange, is_final: bool) -> None:
        match e.path.split("?")[0].split("/")[2:]:
            case ["queries", _, "read", key] if e.status == 200:
                self.shown[key].append((e, e.reply))
                self.ledgers |= {key: e.reply} if is_final else {}
            case ["queries", _, "saved", key] if e.status == 200:
                self.saved[key] = e.reply
            case ["queries", *_]:
                self.demand("a query is answered, or may be tried again", not e.is_clear, e)
            case ["workflows", _, name, id]:
                self.run(name, id).sights.append(e)
            case ["workflows", _, _, id, "views", _] if e.status == 200:
                self.shown[id].append((e, e.reply.get("value") or ""))
            case ["workflows", _, _, id, "questions", *_] if e.status == 200 and "reply" in e.reply:
                self.shown[id].append((e, e.reply["reply"]))
            case ["runs", _, name, id, _]:
                self.run(name, id).seen.append(e)
            case ["starts", _, name]:
                good = [it for it in e.body if not it["id"].endswith("bad")]
                self.lists.append([it["id"] for it in good])
                if e.is_clear:
                    bad = [index for index, it in enumerate(e.body) if it not in good]
                    self.demand("of many starts, just the bad ones are refused", e.status == 200 and [it["index"] for it in e.reply["refused"]] == bad, e)
                for it in good:
                    self.run(name, it["id"]).sights.append(Exchange(e.sent, e.got, e.host, "PUT", e.path, it["input"], 202 if e.status == 200 else 0, {"status": "started"}))

    def check_write(self, run: Run) -> None:
        self.shown[run.body] += [(e, e.reply["output"]) for e in run.endings]
        self.demand("a step takes effect once", f" {self.ledgers[run.body]}".count(f" {run.id}=") == 1, run)

    def check_tally(self, run: Run) -> None:
        self.ledgers[run.id] = run.outcome["output"]

    def check_spawner(self, run: Run) -> None:
        self.lists.append(run.outcome["output"])
        for id in run.outcome["output"]:
            self.demand("a spawned run exists", self.runs[id].outcome, id)

    def check_events(self, events: list[Any]) -> None:
        """They are in the order of each partition."""
        by_account = collections.defaultdict(list)
        for it in events:
            has_run = bool(self.runs[it["id"]].outcome)
            self.demand("an event has a run, unless it cannot be read and is a dead letter", it["is_dead"] == it["is_bad"] != has_run, it)
            by_account[it["account"]].append(it["id"])
        self.lists += by_account.values()

    def check_reads(self) -> None:
        for key, shown in self.shown.items():
            for e, text in shown:
                self.demand("nothing that was shown is rolled back", self.ledgers.get(key, "").startswith(text), e, self.ledgers.get(key))
            # An outcome or a reply tells what was written by then, but may be old itself.
            sights = [Exchange(e.sent if "/queries/" in e.path or "/views/" in e.path else -NEVER, *e.fields()[1:-1], text) for e, text in shown]
            never_back(self.demand, "a read has all that was shown before it was sent", sights, lambda e: len(e.reply))
            self.demand.counts["reads"] += sum(e.sent > 0 for e in sights)

    def lines(self, key: str) -> list[list[str]]:
        """Each as who wrote it, and what for."""
        return [line.split("=")[0].split(":") for line in self.ledgers.get(key, "").split()]

    def check_turns(self) -> None:
        places, sides = {}, {}
        for account in (key for key in self.ledgers if key[0] == "a"):
            turns = [(id, [side for _, side in lines]) for id, lines in itertools.groupby(self.lines(account), lambda line: line[0])]
            self.demand("the runs of one key never overlap", len(turns) == len(dict(turns)), account, self.ledgers[account])
            places |= {id: (account, place) for place, (id, _) in enumerate(turns)}
            sides |= dict(turns)
            runs = [self.runs[id] for id, _ in turns]
            for earlier, later in itertools.combinations(runs, 2):
                self.demand("a start that was acknowledged before another was sent goes first", later.acknowledged >= earlier.began, account, earlier.sights[:4], later.sights[:4])
        for ids in self.lists:
            for a, b in itertools.combinations([places[id] for id in ids if id in places], 2):
                if a[0] == b[0]:
                    self.demand("runs that are started or spawned together keep their order", a < b, ids, self.ledgers[a[0]])
        for run in self.runs.values():
            if run.name == "entry" and (run.status == "succeeded" or not run.seen):
                expected = {"succeeded": ["in", "out"], "failed": ["in", "undo"], None: None}.get(run.status, [])
                self.demand("a serial run leaves its steps, or its undo, once", sides.get(run.id) == expected, run, sides.get(run.id))
                if run.status == "failed":
                    self.demand("a fault fails no run", run.reason == "as planned", run)
            for call in self.calls.get(("charge", f"{run.id}:in"), []):
                self.demand("an outside call shows nothing that is rolled back", call.get("is_void") or call["tag"] in self.ledgers[places[run.id][0]], call)

    def was_closed(self, tag: str) -> bool:
        return any(it["answer"] == "closed" for it in self.calls.get(("resolve", tag), []))

    def check_sweep(self, run: Run) -> None:
        kind, failed, items = run.body["of"], run.outcome["output"], [f"{run.id}-{number}" for number in range(run.body["items"])]
        lines = [line for number in range(0, len(items), 50) for line in self.lines(f"{run.id}.{number // 50}")]
        done = [item for number, item in enumerate(items) if number not in failed]
        self.demand.counts["items"] += len(items)
        if kind != "charge":
            self.demand("a map returns just the items that failed", failed == list(range(3, len(items), 7)), run)
        if kind in ("stamp", "errand"):
            self.demand("each item of a map runs once", sorted(id for id, side in lines if side == "out") == sorted(done), run, lines)
        else:
            self.demand("each item that a map reports done was called, or closed", all(self.calls.get((kind, item)) or self.was_closed(item) for item in done), run)
        if kind == "errand":
            most = max(itertools.accumulate(1 if side == "in" else -1 for _, side in lines))
            self.demand("a map keeps to its concurrency", most <= run.body["concurrency"], run.body, lines)

    def check_agent(self, run: Run) -> None:
        turns = run.outcome["output"]
        self.demand("a step gets the very input that was sent", all(sent == got for sent, got in turns) and turns[0][0] == run.body["text"], run)
        self.demand("a large value is stored whole", self.saved.get(run.id) == turns[-1][0], run, self.saved.get(run.id))
        self.demand.counts[f"agents of {run.body['bytes']} bytes"] += 1
        for turn in range(run.body["turns"]):
            calls = self.calls.get(("model", f"{run.id}/{turn}"), [])
            is_same = all(it["key"] == turns[turn + (turn + 3) // 4][0] for it in calls if not it.get("is_void"))
            self.demand("every try of a step has the same large input", calls and is_same, run, calls)
            self.demand.counts["large inputs sent again"] += len(calls) - 1
