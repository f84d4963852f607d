"""Judges the record of `storm.py desk` by docs/coding/questions.md, streams.md, repair.md and outside-calls.md."""

import collections
import json
import re
from typing import Any

from lab import Exchange

WORDS = 4


class Run:
    def __init__(self, id: str) -> None:
        self.id, self.first = id, id.split(".")[0]
        self.requests: dict[str, list[Exchange]] = collections.defaultdict(list)
        self.readings: list[list[Any]] = []
        self.kind, self.outcome = "", {}

    def answered(self, verb: str) -> list[Exchange]:
        return [e for e in self.requests[verb] if e.status == 200]


def standing(events: list[Any]) -> list[str]:
    """The items that no abort has made void."""
    items: list[tuple[int, str]] = []
    for id, kind, value in events:
        if kind == "abort":
            items = [it for it in items if it[0] < int(value)]
        elif kind == "message":
            items.append((int(id), value))
    return [value for _, value in items]


class DeskCheck:
    def __init__(self, record: dict[str, Any], exchanges: list[Exchange], demand: Any) -> None:
        self.demand, self.runs, self.ledgers, self.calls = demand, {}, {}, collections.defaultdict(list)
        for e in exchanges:
            if found := re.match(r"/v1/(workflows|runs)/front/(\w+)/([^/?]+)(?:/(\w+))?", e.path):
                run = self.runs.setdefault(found[3], Run(found[3]))
                run.kind = found[2]
                run.requests[found[4] or found[1]].append(e)
            elif e.path.startswith("/v1/queries/") and e.status == 200:
                self.ledgers[e.path.rsplit("/", 1)[1]] = e.reply.split()
        for reading in record["readings"]:
            self.runs[reading["path"].rsplit("/", 1)[1]].readings.append(reading["events"])
        for call in record["calls"]:
            self.calls[call["verb"], call["tag"]].append(call)
        for (verb, _), calls in self.calls.items():
            if verb == "charge":
                demand("an at-most-once call is made once, through retries, settlements and forks", len(calls) == 1, calls)
            elif verb in ("compose", "dawdle") and "=" in calls[0]["tag"]:
                demand("every attempt of a plain step has one key", len({it["key"] for it in calls}) == 1, calls)
        lines = {line for ledger in self.ledgers.values() for line in ledger}
        for tag in {tag for _, tag in self.calls if "=" in tag}:
            demand("a call or a plain step rests only on what stands", tag in lines, tag)
        for run in self.runs.values():
            self.check_ending(run)
        for run in self.runs.values():
            if run.outcome and run.first in self.ledgers:
                (self.check_desk if run.kind == "desk" else self.check_order)(run, self.check_questions(run), self.check_readings(run))

    def decision(self, tag: str) -> str | None:
        return next((it["answer"] for verb in ("charge", "resolve") for it in self.calls.get((verb, tag), [])), None)

    def check_ending(self, run: Run) -> None:
        sights = run.requests["workflows"]
        endings = [e for e in sights if e.status == 200 and e.reply["status"] != "running"]
        self.demand("every run ends, and its ledger can be read", endings and run.first in self.ledgers, run.id, sights[-1:], run.requests["runs"][-1:])
        self.demand("an acknowledged run or fork is never unknown", all(e.status != 404 for it in run.requests.values() for e in it), run.id)
        if endings:
            run.outcome = endings[0].reply
            self.demand.counts[f"{run.kind}{'s forks' * ('.' in run.id)} {run.outcome['status']}"] += 1
            later = [e for e in sights if e.is_clear and e.sent > endings[0].got]
            self.demand("a reported outcome never changes", all(e.reply == run.outcome for e in endings + later), endings[0], later)

    def check_questions(self, run: Run) -> dict[str, Exchange]:
        tries, answers = collections.defaultdict(list), {}
        for e in run.requests["questions"]:
            tries[e.body["tag"]].append(e)
        for tag, all_tries in tries.items():
            given, conflicts, refusals = ([e for e in all_tries if e.status == status] for status in (200, 409, 422))
            self.demand("a question gets an answer", given and all(e.status in (0, 200, 409, 422, 503) for e in all_tries), all_tries)
            has_acted = any(line.startswith(f"{tag}=") for line in self.ledgers[run.first]) or any(e.reply["status"] in ("replied", "refused") for e in given)
            if refusals:
                self.demand("only a run that is being killed gives 422, and that question has done nothing", run.requests["kill"] and not has_acted, all_tries)
            if given:
                answers[tag] = first = given[0]
                self.demand.counts[f"questions {first.reply['status']}"] += 1
                self.demand("a question id has one answer", all(e.reply == first.reply for e in given), given)
                is_one_value = all(e.body == first.body for e in given) and all(e.body != first.body for e in conflicts)
                self.demand("once a question has acted, another value gets 409", is_one_value or not has_acted, given, conflicts)
        return answers

    def check_readings(self, run: Run) -> list[str]:
        last = run.readings[-1]
        for events in run.readings:
            self.demand("every reader gets the same events, to the end", events == last and events and events[-1][1] == "end", run.id, events, last)
        ids = [int(it[0]) for it in last if it[1] != "end"]
        self.demand("a stream's ids rise", ids == sorted(set(ids)), run.id, last)
        self.demand.counts["events"] += len(ids)
        self.demand.counts["aborts"] += sum(it[1] == "abort" for it in last)
        return standing(last)

    def check_desk(self, run: Run, answers: dict[str, Exchange], items: list[str]) -> None:
        demand, ledger, is_whole = self.demand, self.ledgers[run.id], run.outcome["status"] == "succeeded"
        tags, expected = [line.split("=")[0] for line in ledger], []
        demand("a question is taken once", len(set(tags)) == len(tags), run.id, ledger)
        demand("only a kill fails a desk", run.outcome["output"] == len(ledger) if is_whole else run.requests["kill"], run.id, run.outcome, ledger)
        for tag, e in answers.items():
            if e.reply["status"] in ("replied", "refused"):
                demand("an answer's steps stand", (e.reply.get("reply") or e.reply["reason"]).split(",")[0] in ledger, e, ledger)
            elif e.reply["status"] == "ended":
                demand("a question that met the end has done nothing", tag not in tags, e, ledger, run.outcome)
            else:
                demand("only a kill leaves a question unanswered", not is_whole, e, run.outcome)
        for tag, line in zip(tags, ledger):
            e = answers.get(tag)
            if not e or e.reply["status"] not in ("replied", "refused"):
                break
            answer = e.reply.get("reply") or e.reply["reason"]
            result = answer.split(",")[-1]
            if e.body["kind"] == "charge":
                demand("a reply has the gateway's answer", result == self.decision(line), e, self.decision(line))
            expected += [f"{line}/{result}/{number}" for number in range(WORDS) if e.body["kind"] == "compose"] + [answer]
        rule = "a stream has each answer, and the items of the try that counted, once and in order"
        demand(rule, (items if is_whole else items[: len(expected)]) == expected, run.id, items, expected, run.readings[-1])

    def check_order(self, run: Run, answers: dict[str, Exchange], items: list[str]) -> None:
        demand, settled = self.demand, collections.defaultdict(set)
        for e in run.answered("settle"):
            if e.reply["outcome"] == "done":
                settled[e.body["step"]].add(e.body["result"])
        for step, results in settled.items():
            demand("a step is settled once", len(results) == 1, step, [e for e in run.answered("settle") if e.body["step"] == step])
        if forks := run.answered("fork"):
            demand("a run has one fork", len({e.reply.get("fork") for e in forks}) == 1, forks)
            demand("a run that succeeded is not forked", run.outcome["status"] != "succeeded", forks, run.outcome)
        if run.outcome["status"] != "succeeded":
            is_explained = run.requests["kill"] or "the gate is shut" in run.outcome["reason"]
            demand("only a kill or the gate fails an order", is_explained, run.id, run.outcome)
            return
        seen, family = run.outcome["output"], [it for it in self.runs.values() if it.first == run.first]
        demand("an order's step stands", seen["line"] in self.ledgers[run.first], run.id, seen, self.ledgers[run.first])
        if not any(e.body for it in family for e in it.requests["fork"]) and not any(it.requests["kill"] for it in family):
            demand("a fork does not repeat a step that stands", len(self.ledgers[run.first]) == 1, run.id, self.ledgers[run.first])
        for name, step in (("charge", "world/charge"), ("tip", "world/tip"), ("fragile", "ledger/fragile")):
            offered = {e.body["result"] for it in family for e in it.requests["settle"] if e.body["step"] == step and e.status in (0, 200, 503)}
            own = "own" if name == "fragile" else self.decision(f"{run.first}.{name}")
            demand("a result is the step's own, or a settlement that was not refused", seen[name] in {own, *offered}, run.id, name, seen, own, offered)
            demand.counts["results from settlements"] += seen[name] in offered
            if seen[name].startswith(f"settled-{run.id}-"):
                demand("a settlement that took effect is the one confirmed", settled[step] <= {seen[name]}, run.id, name, seen, settled[step])
        for it in family:
            for e in it.answered("questions"):
                if e.reply["status"] == "replied":
                    demand("a charge that a reply has shown stays, also in forks", e.reply["reply"] == seen["charge"], e, run.id, seen)
        words = [f"{run.first}/{seen['words']}/{number}" for number in range(WORDS)]
        is_right = items[:1] == [seen["line"]] and json.loads(items[-1]) == seen and (items[1:-1] == words or "." in run.id and len(items) == 2)
        demand("an order's stream has its items once and in order", is_right, run.id, run.readings[-1], seen)
