#!/usr/bin/env python3
"""Judges a storm's record, and nothing else: `storm_check.py RECORD.json`. Each rule begins with the numbers of its promises."""

import bisect
import collections
import hashlib
import itertools
import json
import re
import sys
import traceback
from datetime import datetime

sys.dont_write_bytecode = True
from lab import Exchange
from desk_check import DeskCheck

NEVER = float("inf")
ENDED = ("succeeded", "failed", "cancelled")
digest = lambda text: hashlib.md5(text.encode()).hexdigest()[:8]


class Findings:
    def __init__(self):
        self.cases, self.broken, self.counts = collections.Counter(), collections.defaultdict(list), collections.Counter()

    def __call__(self, rule, holds, *case):
        self.cases[rule] += 1
        if not holds:
            self.broken[rule].append(case)


class Run:
    """All that the record has of one id."""

    def __init__(self, id):
        self.id, self.name, self.sights, self.signals, self.cancels, self.kills, self.views, self.reports = id, None, [], [], [], [], [], []
        self.entries, self.calls, self.lists, self.seen = [], [], [], []

    def settle(self):
        endings = [e for e in self.sights if e.status == 200 and e.reply["status"] != "running"]
        self.endings, self.outcome = endings, endings[-1].reply if endings else None
        self.is_unknown = bool(self.sights) and self.sights[-1].status == 404
        self.status, self.reason = (self.outcome["status"], self.outcome.get("reason", "")) if endings else (None, "")
        self.is_killed = self.reason.startswith(f"`{self.id}` was killed")
        self.all = self.sights + self.signals + self.cancels + self.kills + self.views + self.reports
        self.acknowledged = min((e.got for e in self.all if e.status in (200, 202, 409, 422)), default=NEVER)
        others = [e for e in self.all if e.status == 200 and (e.reply.get("delivery") == "ended" or e.reply.get("state") in ENDED)]
        self.ended = min((e.got for e in endings + others), default=NEVER)
        self.began = min((e.sent for e in self.all if e.method == "PUT"), default=0)
        self.report = next((e.reply for e in reversed(self.reports) if e.status == 200 and e.reply["state"] in ENDED), None)

    def __repr__(self):
        return f"<{self.id} {self.outcome}>"


def never_back(demand, rule, reads, measure):
    most, answered = None, collections.deque(sorted(reads, key=lambda e: e.got))
    for e in sorted(reads, key=lambda e: e.sent):
        while answered[0].got < e.sent:
            most = max(most or answered[0], answered.popleft(), key=measure)
        demand(rule, not most or measure(e) >= measure(most), most, e)


def check_register(demand, rule, writes, reads):
    """`writes` are the (first sent, confirmed, value) of one client, which begins each after the last is confirmed."""
    for e, value in reads:
        least = max((place for place, it in enumerate(writes) if it[1] < e.sent or it[1] == e.got), default=0)
        demand(rule, value in [it[2] for it in writes[least:] if it[0] < e.got], value, e, writes[max(least - 2, 0) : least + 2])


def commands(exchanges):
    """Groups one client's tries, each group up to its clear answer."""
    first = None
    for e, after in itertools.zip_longest(exchanges, exchanges[1:]):
        first = first or e
        if e.is_clear or not after or (after.path, after.body) != (e.path, e.body):
            yield first.sent, e.got if e.is_clear else NEVER, e
            first = None


def check_sights(demand, run):
    same = lambda e: json.dumps(e.body, sort_keys=True)
    starts = [e for e in run.sights if e.method == "PUT"]
    taken, refused = ({same(e) for e in starts if e.status in statuses} for statuses in ((200, 202), (409,)))
    bodies = taken or set(map(same, starts)) - refused
    run.body = json.loads(min(bodies)) if bodies else None
    if len(starts) > 1:
        demand("P43 P148 P161 P193: an id has one input, and only another gets 409", len(taken) < 2 and not taken & refused and bodies, starts)
    if run.sights:
        demand("P2 P27 P63 P64: every run ends within a minute of the last mend", run.outcome or run.is_unknown, run, run.sights[-1], run.reports[-1:])
    for e in run.all:
        if e.is_clear and e.sent > run.acknowledged:
            demand("P6 P17 P42 P54 P159: an acknowledged run is never unknown", e.status != 404, run, e)
    for e in run.endings[:-1]:
        demand("P1 P7 P8 P40 P41 P126: an outcome never changes", e.reply == run.outcome, run, e)
    for e in run.sights + run.reports + run.kills:
        if e.status in (200, 202) and e.sent > run.ended:
            demand("P31 P161: a run that has ended is never running", e.reply.get("state", e.reply["status"]) in (*ENDED, "confirmed"), run, run.ended, e)


def check_absences(demand, record, runs):
    """`runs` wait for no timer, signal or limit."""
    for fault in record["faults"] if record.get("heals") else []:
        for run in runs:
            if len(fault["of"]) <= record["replicas"] // 2 and "all" not in fault["kind"] and fault["at"] - 1 < run.began < fault["until"] - 20 and run.outcome:
                demand("P26 P250 P291: with one machine or worker away, or two machines of five, runs still end", run.finished < fault["until"], fault, run, run.sights)


def gave_up(run):
    """Whether its result says that the idempotent call with a deadline may have acted."""
    return run.outcome and re.search(r"(^|In doubt.*)`world/brief`( got no clear|,|\.)", run.reason + run.outcome.get("leftovers", ""))


def walk(ops):
    for op in ops:
        yield op
        yield from walk({"permit": op[-1], "hurry": op[2:], "saga": op[2:], "both": op[1:]}.get(op[0], []))


class AppCheck:
    def __init__(self, record, exchanges, demand):
        self.record, self.demand, self.runs, self.last_schedules = record, demand, {}, {}
        self.reads, self.stock, self.schedules, self.searches = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list), []
        for e in exchanges:
            if found := re.match(r"/v1/(workflows|runs)/\w+/(\w+)/([^/?]+)(?:/(\w+))?", e.path):
                run = self.run(found[3])
                run.name = found[2]
                lists = {"signals": run.signals, "cancel": run.cancels, "kill": run.kills, "views": run.views, "resume": []}
                lists.get(found[4], run.reports if found[1] == "runs" else run.sights).append(e)
            elif e.path.startswith("/v1/queries/"):
                demand("P161 P297: an exposed query is never unknown", e.status in (0, 200, 503), e)
                if e.status == 200:
                    (self.reads if "ledger" in e.path else self.stock)[e.path.rsplit("/", 1)[1]].append(e)
            elif e.path.startswith("/v1/schedules/"):
                self.schedules[e.path.split("/")[5]].append(e)
            elif e.path == "/v1/schedules" and e.status == 200:
                self.last_schedules = {it["id"]: it for it in e.reply["schedules"]}
            elif e.path == "/v1/limits" and e.status == 200:
                demand.counts["permits shown held at the end"] = sum(it["holding"] for it in e.reply["limits"])
            elif e.path.startswith("/v1/runs?") and e.status == 200:
                self.searches.append(e)
        self.ledger = {key: [line.split("|") for line in reads[-1].reply.splitlines()] for key, reads in self.reads.items()}
        for key, entries in self.ledger.items():
            for place, (sign, tag, _, seen, hand) in enumerate(entries):
                run = self.run(tag.split("#")[0])
                run.entries.append((sign, tag, key, place))
                run.lists.append((seen, hand, (key, place)))
        self.answers = {call["tag"]: call["answer"] for call in record["calls"] if call["acted"] and call["verb"] != "refund"}
        for call in record["calls"]:
            run = self.run(call["tag"].split("#")[0])
            run.calls.append(call)
            run.lists.append((call["seen"], call["hand"], call))
        for run in self.runs.values():
            run.settle()
            check_sights(demand, run)
            run.input = run.report and run.report["history"]["input"]
            run.is_loose = "may still happen" in run.reason
            if run.input and "parent" in run.input:
                self.runs[run.id.rsplit(".", 1)[0]].lists.append((run.input["parent"], "", run))
        for run in self.runs.values():
            self.check_seen(run)
        for run in self.runs.values():
            self.check_calls(run)
            if run.outcome and run.report:
                demand.counts["killed" if run.is_killed else run.status] += 1
                demand.counts["rolled back"] += run.outcome["rollbacks"] > 0
                for check in (self.check_ending, self.check_steps, self.check_signals, self.check_reports, self.check_children):
                    check(run)
            elif run.is_unknown or not run.sights:
                demand("P4 P160: a run that does not exist has left nothing", not run.entries and not run.calls, run, run.entries, run.calls)
        plain = [it for it in self.runs.values() if it.name == "job" and it.report and not re.search("sleep|wait|permit|narrow|paced|tell", json.dumps(it.input))]
        for run in plain:
            run.finished = run.report["ended_unix_micros"] / 1e6 - record["wall"]
        check_absences(demand, record, [run for run in plain if run.acknowledged < record["mended"] + 1])
        self.check_reads(), self.check_limits(), self.check_searches()
        for id, exchanges in self.schedules.items():  # noqa: PLR1704
            self.check_schedule(id, exchanges)

    def run(self, id):
        return self.runs.get(id) or self.runs.setdefault(id, Run(id))

    def check_seen(self, run):
        demand = self.demand
        run.lists += [(e.reply["value"], "", e) for e in run.views if e.status == 200 and e.reply["published"]]
        if run.status == "succeeded":
            run.lists.append((run.outcome["output"], "", run))
        longest = run.lists[-1] if run.status == "succeeded" else max(run.lists, key=lambda it: len(it[0]), default=[""])
        run.seen = [token.split(",") for token in longest[0].split()]
        for it in run.lists:
            rule = "P114: a view" if isinstance(it[2], Exchange) else "P1 P134: an outside call" if isinstance(it[2], dict) else "P4 P8 P116 P341: a step or child"
            is_true = longest[0].startswith(it[0]) and all(self.stands(token.split(",")) for token in f"{it[0]} {it[1]}".split())
            demand(f"{rule} rests only on results that stand", is_true, run, it, longest)
        times = [int(it) for token in run.seen if token[0] in "tw" for it in token[1:3]]
        for kind, began, ended, span in (token for token in run.seen if token[0] in ("t", "w")):
            demand("P110: no timer is early, and time never goes back", int(ended) - int(began) >= float(span) * 1000 - 1e-6 and times == sorted(times), run, run.seen)
        shown = [e for e in run.views if e.status == 200 and (e.reply["published"] or run.name != "box")]
        never_back(demand, "P31 P114: views never go back", shown, lambda e: len(e.reply.get("value") or ""))
        for e in run.views:
            if e.is_clear and e.sent > run.ended:
                demand("P114: an ended run has no view", e.status == 422, run, e)

    def stands(self, token):
        match token:
            case ["n", key, place, nonce]:
                return [it[2] for it in self.ledger.get(key, [])[int(place) : int(place) + 1]] == [nonce]
            case ["o", tag, answer]:
                return self.answers.get(tag) == answer
            case ["c", id, output]:
                return id in self.runs and self.runs[id].status == "succeeded" and digest(self.runs[id].outcome["output"]) == output
            case ["b", id]:
                return id in self.runs and not self.runs[id].is_unknown
        return True

    def check_calls(self, run):
        step_of = lambda call: (call["tag"], call["verb"] == "refund")
        for _, calls in itertools.groupby(sorted(run.calls, key=step_of), step_of):
            made = [it for it in calls if it["verb"] != "resolve"]
            if made and made[0]["key"]:
                self.demand("P136 P291: an idempotent call keeps its key", len({it["key"] for it in made}) == 1, run, made)
                self.demand.counts["idempotent calls repeated"] += len(made) > 1
            else:
                self.demand("P63 P95 P135 P291 P307: an at-most-once call is made at most once", len(made) < 2, run, made)
        for call in run.calls:
            self.demand.counts["calls closed"] += call["acted"] and call["verb"] == "resolve"
            if self.record["is_gentle"] and not run.kills:
                self.demand("P87 P289: a planned stop closes no call", call["answer"] != "closed", run, call)
            if call["acted"] and call["verb"] != "resolve" and not run.is_loose and not (call["verb"] == "brief" and gave_up(run)):
                self.demand("P68 P130: no call takes effect after its run's end", call["at"] < run.ended, run, run.ended, call)

    def check_ending(self, run):
        demand, events = self.demand, {it["kind"]: it["what"] for it in run.report["history"]["events"]}
        may_act = lambda tries: any(e.sent < run.ended for e in tries) and tries[-1].status != 404
        # A run also ends so if it has joined a child that another run then cancelled.
        was_cancelled = "cancelled" in events or may_act(run.cancels) or '"join"' in json.dumps(run.input)
        if run.is_killed:
            demand("P163: a kill has its cause", may_act(run.kills) and "killed" in events and run.outcome.get("in_doubt"), run, run.kills)
        elif run.status == "cancelled":
            demand("P127: a cancelled run was cancelled", was_cancelled, run, run.report)
        elif run.status == "failed":
            is_fair = run.reason.startswith(("planned: ", "`world/brief`")) or run.reason.startswith("cancelled. ") and was_cancelled and run.outcome.get("in_doubt")
            demand("P97: a crash fails no run, but by a closed call", is_fair and "Undos" not in run.reason, run)
        if "client" in events.get("cancelled", ""):
            demand("P163: a cancellation has its cause", may_act(run.cancels), run, run.cancels)
        if run.cancels and run.cancels[-1].status == 422:
            demand("P163: a cancellation that got 422 has done nothing", "client" not in events.get("cancelled", ""), run, run.cancels, run.kills)
        for e in run.cancels:
            if e.reply == {"delivery": "durable"}:
                demand(f"P184: a durable cancellation is in the history{' after `continue_as`' * (run.name == 'box')}", "cancelled" in events, run, e, run.report)
        if self.record["is_gentle"]:
            demand("P87 P232: a planned stop rolls nothing back", not run.outcome["rollbacks"], run)

    def check_steps(self, run):
        demand, steps = self.demand, run.report["history"]["steps"]
        places = {(sign, tag, key): place for sign, tag, key, place in run.entries}
        demand("P94 P97 P304: a step or an undo is carried out once", len(places) == len(run.entries), run, run.entries)
        for (sign, tag, key), place in places.items():
            if sign == "-":
                demand("P103 P104: an undo comes after its step", places.get(("+", tag, key), -1 if "saga" in tag else NEVER) < place, run, run.entries)
            elif "saga" in tag and not run.is_killed:
                demand("P103: a named undo runs if its run fails, and only then", (("-", tag, key) in places) == (run.status != "succeeded"), run, tag)
        booked, refunded = ({it["tag"]: it["at"] for it in run.calls if it["verb"] == verb and it["acted"]} for verb in ("book", "refund"))
        for tag in {*booked, *refunded}:
            is_kept = run.status == "succeeded" and ["d", tag.split("#")[1]] in run.seen
            may_stand = is_kept or run.is_killed or "world/" in run.outcome.get("leftovers", "")
            demand("P103 P117: an outside call is undone if that is owed, and only then", booked.get(tag, NEVER) < refunded[tag] and not is_kept if tag in refunded else may_stand, run, run.calls)
        if run.name == "box":
            return
        done = collections.Counter({"+": "ledger/add", "-": "ledger/unadd"}[it[0]] for it in run.entries)
        done.update(f"world/{it['verb']}" for it in run.calls if it["acted"] and it["answer"].startswith("ok"))
        for name in {*done, *(it["name"] for it in steps if it["name"].startswith(("ledger", "world")))}:
            sure, unsure = (sum(it["name"] == name and it["outcome"] == outcome for it in steps) for outcome in ("succeeded", "in_doubt"))
            demand("P4 P183 P184: a history has exactly the steps that happened", sure <= done[name] <= sure + unsure, run, name, done[name], steps, run.calls, run.entries)
            if run.is_killed:
                parts = re.split(r" (Happened|Failed|Did not happen|In doubt[a-z, ]*|Undos [a-z ,]*|Children left running) \(\d+\): ", run.reason)
                count = lambda title: sum(text.count(f"`{name}`") for head, text in zip(parts[1::2], parts[2::2]) if head.startswith(title))  # noqa: B023
                is_true = count("Happened") <= done[name] and (done[name] <= count("Happened") + count("In doubt") or " more" in run.reason)
                demand("P129 P132: a kill says truly what happened", is_true, run, name, done[name], run.calls, run.entries)
        if not run.is_killed:
            is_known = lambda it: it["outcome"] in ("succeeded", "failed", "not_run") or "child" in it or it["name"] == "world/brief" and gave_up(run)
            demand("P68 P106 P137: a step that is unknown is named", all(map(is_known, steps)), run, steps)
        owed = 0
        for _, number, chain in (op for op in walk(run.input["ops"]) if op[0] == "chain"):
            for kind, key in chain:
                if kind == "add" and ("+", tag := f"{run.id}#{number}", key) in places:
                    is_undone = ("-", tag, key) in places
                    owed += not is_undone
                    if run.status == "succeeded" and ["d", str(number)] in run.seen:
                        demand("P103: a run that succeeds keeps its steps", not is_undone, run, tag, key)
                    elif run.status == "succeeded":
                        demand("P107 P117 P342: a dropped chain is undone, or named", is_undone or "ledger/" in run.outcome.get("leftovers", ""), run, tag, key)
                    elif not run.is_killed:
                        demand("P68 P103 P105 P127: a failed or cancelled run is undone", is_undone, run, tag, key, steps)
        if run.is_killed and "In doubt" not in run.reason and "It was paused" not in run.reason and " more" not in run.reason:
            named = sum(op[0] == "saga" for op in run.input["ops"])
            listed = (re.search(r"Undos not run \(\d+\): (.*?)\.( |$)", run.reason) or "  ")[1].count("ledger/unadd")
            demand("P129: a kill lists the undos that are owed", owed <= listed <= owed + named, run, owed, run.entries, run.input)

    def check_signals(self, run):
        demand, tries = self.demand, collections.defaultdict(list)
        taken, unread = [it[1] for it in run.seen if it[0] == "s"], [it["id"] for it in run.outcome.get("unread_signals", [])]
        events = " ".join(it["what"] for it in run.report["history"]["events"])
        for e in sorted(run.signals, key=lambda e: e.sent):
            tries[e.body["value"] if isinstance(e.body, dict) else e.body].append(e)
        durable = {value: min(got) for value, es in tries.items() if (got := [e.got for e in es if e.reply == {"delivery": "durable"}])}
        for value in taken:
            id = value.split("=")[0]
            demand("P69 P111 P113 P115: a signal is taken once", [it.split("=")[0] for it in taken].count(id) == 1 and id not in unread, run, value)
            if "~" in value:
                tag, length, seen = value.split("~")
                sender = self.runs.get(tag.split("#")[0]) or Run("")
                tokens = [",".join(it) for it in sender.seen]
                is_true = sender.sights and not sender.is_unknown and (len(tokens) < int(length) or digest(" ".join(tokens[: int(length)])) == seen)
                demand("P113: a signal is rolled back with its sender", is_true, run, value, sender)
                demand("P113: a signal whose sending failed is not taken", f"untold,{run.id},{value}" not in tokens, run, value, sender)
            else:
                is_refused = value not in durable and {e.status for e in tries[value] if e.is_clear} <= {404, 409, 422} and all(e.is_clear for e in tries[value][-1:])
                demand("P163: a signal that was refused, or never sent, is not taken", not is_refused, run, value, tries[value])
        for value, got in durable.items():
            id = value.split("=")[0]
            demand("P111: a signal's id has one value", [it.split("=")[0] for it in durable].count(id) == 1 and all(e.status != 409 for e in tries[value]), run, tries[value])
            if run.status == "succeeded":
                demand("P69 P111 P112 P115: a durable signal is taken, or listed as unread", value in taken or id in unread, run, tries[value])
            elif run.name != "box":
                demand("P111 P184: a durable signal is in the history", f"`{id}`" in events, run, tries[value], events)
            if any(e.reply == {"delivery": "durable"} and e.got < tries[value][0].sent for e in run.cancels):
                demand("P127: a cancelled run takes no later signal", value not in taken, run, tries[value], run.cancels)
            earlier = taken[: taken.index(value)] if value in taken else taken
            demand("P115: signals are taken in order", all(not tries[it] or min(e.sent for e in tries[it]) < got for it in earlier), run, value, taken)
        if run.status != "succeeded" and durable:
            untraced = [it for it in durable if it not in taken and it.split("=")[0] not in unread and f"`note` `{it.split('=')[0]}`" not in run.reason]
            waits = 3 if run.name == "box" else sum(op[0] == "wait" for op in run.input["ops"]) - sum(it[0] in ("s", "w") for it in run.seen)
            demand("P69 P129: a run that is stopped lists the signals that it cannot have taken", len(untraced) <= waits, run, untraced, run.seen, run.input)
        for id in unread:
            if last := [es[-1] for value, es in tries.items() if es and value.split("=")[0] == id]:
                demand("P163: a signal that was refused is not in the inbox", any(it.startswith(f"{id}=") for it in durable) or any(e.status in (0, 200, 503) for e in last), run, id, run.signals)
        for kind, id, value in (it for it in run.seen if it[0] == "told"):
            if (box := self.runs[id]).status == "succeeded":
                is_listed = any(not re.fullmatch(r"s\d+|last", it["id"]) for it in box.outcome.get("unread_signals", []))
                demand("P113: a workflow's signal is taken, or listed as unread", ["s", value] in box.seen or is_listed, run, value, box)

    def check_reports(self, run):
        demand, final = self.demand, run.report
        is_same = (final["state"], final["reason"] or "", final["history"].get("output")) == (run.status, run.reason, run.outcome.get("output"))
        demand("P183: a history agrees with the outcome and the input", is_same and run.body in (None, run.input), run, final)
        events = collections.Counter(it["kind"] for it in final["history"]["events"])
        demand("P184: a history has each rollback", events["rollback"] == final["rollbacks"] == run.outcome["rollbacks"], run, final["history"]["events"])
        demand("P184: a history has each timer", events["timer"] >= sum(it[0] in ("t", "w", "x") for it in run.seen), run, final["history"]["events"])
        for stop in (it for it in final["history"]["events"] if it["kind"] in ("cancelled", "killed") and not self.record.get("clocks")):
            is_tidying = lambda it: re.search("^\\.|/un|refund", it["name"]) or it.get("child", {}).get("purpose") == "cancel"
            later = [it for it in final["history"]["steps"] if (it["sent_unix_micros"] or 0) > stop["unix_micros"]]
            demand("P127 P128: after a cancellation only undos are sent, and after a kill nothing", all(is_tidying(it) and stop["kind"] != "killed" for it in later), run, stop, later)
        for e in run.reports[:-1] + run.kills:
            if e.status in (200, 202) and e.reply["state"] in ENDED:
                demand("P133 P183: an ended run's history never changes", e.reply == final, run, e, e.reply, final)
            elif e.status in (200, 202) and run.name != "box":
                old, new = e.reply["history"], final["history"]
                is_kept = lambda a, b: a["name"] == b["name"] and a["outcome"] in ("under_way", b["outcome"])
                are_kept = len(old["steps"]) <= len(new["steps"]) and all(map(is_kept, old["steps"], new["steps"]))
                demand("P183: a history takes back no step", are_kept, run, e, old["steps"], new["steps"])
                demand("P183: a history takes back no event", all(it in new["events"] for it in old["events"]), run, e, old["events"], new["events"])
                times = [(a[it], b[it]) for a, b in zip(old["steps"], new["steps"]) for it in ("sent_unix_micros", "returned_unix_micros") if a[it]]
                times.append((e.reply["started_unix_micros"], final["started_unix_micros"]))
                demand("P183: a history takes back no time", all(a == b for a, b in times), run, e, times)

    def check_children(self, run):
        steps = run.report["history"]["steps"]
        for kind, id, _ in (op for op in walk(run.input.get("ops", [])) if op[0] in ("child", "spawn")):
            child, outcomes = self.runs[id], [it["outcome"] for it in steps if it.get("child", {}).get("id") == id and it["child"]["purpose"] != "cancel"]
            if child.is_unknown:
                self.demand("P119 P129: a child that is said to have started exists", not {"succeeded", "left_running"} & set(outcomes), run, id, steps)
            elif child.outcome:
                self.demand("P4 P119 P129: a child that exists is in its parent's history", set(outcomes) - {"not_run"}, run, child, steps)
                if kind == "child" and child.status == "succeeded" and run.status == "succeeded" and not any(it[:2] == ["c", id] for it in run.seen):
                    self.demand("P107: a child that succeeded unheard is named", "back/sub" in run.outcome.get("leftovers", ""), run, child, steps)
                if kind == "child" and not run.is_killed and child.report and not self.record.get("clocks"):
                    self.demand("P116 P127: an awaited child ends before its parent", child.report["ended_unix_micros"] <= run.report["ended_unix_micros"] + 50_000, run, child)

    def check_reads(self):
        demand = self.demand
        for key, reads in self.reads.items():
            demand("P27: the last read was answered", reads[-1].sent >= self.record["quiet"], key)
            owners = [self.runs[it[1].split("#")[0]] for it in self.ledger[key]]
            for e in reads[:-1]:
                demand("P1 P31 P160 P169: a query shows nothing that is taken back", reads[-1].reply.startswith(e.reply), e, e.reply, reads[-1].reply)
                late = [run for run in owners[e.reply.count("\n") :] if run.ended < e.sent and not run.is_loose]
                demand("P31 P93: a query has every step of the runs that have ended", not late, e, late)
            never_back(demand, "P31 P93: queries never go back", reads, lambda e: len(e.reply))
        bounds, seats = collections.defaultdict(lambda: [0, 0]), collections.Counter()
        for run in self.runs.values():
            if run.input and (shelves := [key for op in walk(run.input.get("ops", [])) if op[0] == "chain" for _, key in op[2] if key[0] == "S"]):
                for step in run.report["history"]["steps"]:
                    if (found := re.fullmatch("stock/(un)?(take|seat)", step["name"])) and step["outcome"] in ("succeeded", "in_doubt"):
                        for side in (0, 1) if step["outcome"] == "succeeded" else (0,) if found[1] else (1,):
                            bounds[shelves[0], found[2]][side] += -1 if found[1] else 1
                seats.update(tuple(it) for it in run.seen if it[0] == "p" and run.status == "succeeded")
        for seat, count in seats.items():
            demand("P97 P304: no seat is given twice", count == 1, seat)
        are_over = all(run.report or run.is_unknown for run in self.runs.values())
        for key, reads in self.stock.items():
            demand("P97 P304: a stock is never overdrawn", all(0 <= it <= 6 for e in reads for it in e.reply), key)
            for kind, count in zip(("take", "seat"), reads[-1].reply) if are_over else []:
                demand("P4 P5: a stock is what the histories add up to", bounds[key, kind][0] <= count <= bounds[key, kind][1], key, kind, count, bounds[key, kind])

    def check_limits(self):
        for key, entries in self.ledger.items():
            if most := {"T": 2, "F": 3}.get(key[0]) or key.endswith(("-queue", "-skip", "-cancel")):
                tags, inside = [it[1] for it in entries if not self.runs[it[1].split("#")[0]].is_loose], set()
                for tag in tags:
                    if tag.endswith("out"):
                        inside.discard(tag[:-3])
                    else:
                        self.demand("P175: a schedule's runs do not overlap" if most is True else "P178: no more runs are inside than the limit", len(inside) < most, key, tag, list(inside))
                        inside |= {tag[:-2]} if f"{tag[:-2]}out" in tags else set()
        resolved = {it["tag"] for it in self.record["calls"] if it["verb"] == "resolve"}
        counted = lambda verb: [it for it in self.record["calls"] if it["verb"] == verb and it["tag"] not in resolved and not self.runs[it["tag"].split("#")[0]].is_loose]
        narrow, paced = counted("narrow"), counted("paced")
        for place, call in enumerate(narrow):
            others = [it for it in narrow[max(place - 20, 0) : place] if it["until"] > call["at"]]
            self.demand("P178: no more calls are open than the limit", len(others) < 2, call, others)
        for first, sixth in zip(paced, paced[5:]):
            self.demand("P179: no period has more calls than the rate", sixth["at"] - first["at"] >= 0.5, first, sixth)

    def check_searches(self):
        demand, batches, listed = self.demand, collections.defaultdict(list), collections.Counter()
        for run in self.runs.values():
            if run.report and "batch" in run.report["labels"]:
                batches[run.report["labels"]["batch"]].append(run)
        labelled = lambda run: min([run.ended, *(it["at"] for it in run.calls), *(e.got for e in run.views if e.status == 200 and e.reply["published"])])
        for e in self.searches:
            found = {it["id"]: it for it in e.reply["workflows"] if not it["workflow"].startswith(".")}
            for id, it in found.items():
                run = self.runs.get(id)
                is_true = run and not run.is_unknown and (all(it[key] == run.report[key] for key in it) if it["state"] in ENDED and run.report else e.sent < run.ended)
                demand("P183 P186: a search shows runs as they are", is_true, run, it, e.sent, e.got, e.host, e.path)
            if "label=" in e.path and not e.reply["next"]:
                lacking = [run.id for run in batches[e.path.rsplit(":", 1)[1]] if labelled(run) < e.sent and run.id not in found]
                demand("P185 P186: a search finds every run with the label, or gives 503", not lacking, e, lacking, e.reply.get("silent"))
            elif "?id=" in e.path and (run := self.runs[e.path.split("=")[1]]).acknowledged < e.sent:
                demand("P186: a search by id finds an acknowledged run once", len(e.reply["workflows"]) == 1, run, e)
            elif "front/job" in e.path:
                listed.update(it["id"] for it in e.reply["workflows"])
        for run in self.runs.values():
            if run.name == "job" and run.outcome:
                demand("P126 P186: the pages of a search have each run once", listed[run.id] == 1, run, listed[run.id])

    def check_schedule(self, id, exchanges):
        self.demand("P27 P64: a schedule's last command is answered", exchanges[-1].is_clear, exchanges[-1])
        if not any(e.body and e.status == 200 for e in exchanges):
            return
        demand, given = self.demand, list(commands([e for e in exchanges if e.method != "GET"]))
        ran = {run.id.split("@")[1]: run for run in self.runs.values() if run.id.startswith(f"{id}@")}
        shown = [e for e in exchanges if e.status == 200 and "paused" in e.reply]
        pauses = [(0, 0, False)] + [(sent, got, e.path.endswith("pause")) for sent, got, e in given if e.method == "POST"]
        versions = [(sent, got, e.body["input"]["version"]) for sent, got, e in given if e.body]
        check_register(demand, "P31 P168 P173: a schedule is paused as its last command says", pauses, [(e, e.reply["paused"]) for e in shown])
        check_register(demand, "P31 P168 P173: a schedule has the settings that were put last", versions, [(e, e.reply["input"]["version"]) for e in shown])
        never_back(demand, "P1 P171: a schedule's count of runs never goes back", shown, lambda e: e.reply["runs_started"])
        for e in exchanges:
            demand("P173: a schedule is never unknown, and no command is refused", e.status in (0, 200, 503), e)
        for name in {it for e in shown for it in e.reply["recent_runs"]}:
            demand("P1 P171: a run that a schedule has shown exists", name.split("@")[1] in ran, name)
        for _, _, e in given:
            if "/triggers/" in e.path and e.status == 200:
                demand("P174: a trigger is never skipped", e.path.rsplit("/", 1)[1] in ran, e)
        if final := self.last_schedules.get(id):
            is_still = final["paused"] and not final["queued_runs"]
            demand("P171: a schedule has counted each of its runs once", not is_still or final["runs_started"] == len(ran), final, len(ran))
        times = {round(datetime.fromisoformat(it).timestamp()) for it in ran if it[0] != "t"}
        if self.record.get("clocks"):
            return
        wall = self.record["wall"]
        for second in range(int(wall + min(versions[0][1], self.record["quiet"])) + 2, int(wall + self.record["quiet"])):
            least = max(place for place, it in enumerate(pauses) if it[1] < second - wall - 0.1)
            states = {it[2] for it in pauses[least:] if it[0] < second - wall + 0.1}
            if states == {True}:
                demand("P174: no run starts for a time in a pause", second not in times, id, second - wall, pauses[least : least + 2])
            elif id in ("steady-allow", "steady-queue") and second - wall < pauses[-1][0] - (5 if "allow" in id else 0) and second < max(times, default=NEVER):
                demand("P171 P175: with `missed: all`, every time gets its run", second in times, id, second - wall)


def check_skylark(record, exchanges, demand):
    runs, items, charges, last = {}, collections.defaultdict(list), collections.defaultdict(list), {}
    for e in exchanges:
        if e.path.startswith("/v1/checkouts/"):
            id = e.path.rsplit("/", 1)[1]
            # examples/skylark/README.md lets a growth change them.
            if record.get("reshape") and e.status == 200:
                e.reply = {**e.reply, "shards": None}
            (runs.get(id) or runs.setdefault(id, Run(id))).sights.append(e)
        elif e.path.startswith(("/v1/flights", "/v1/hotels", "/v1/cars")):
            items[e.path].append(e)
        if e.status == 200 and e.sent >= record["quiet"]:
            last[e.path] = e.reply
    decisions = {it["checkout"]: it["answer"] for it in record["calls"]}
    for call in record["calls"]:
        charges[call["checkout"]] += [call] * (call["verb"] == "charge")
    prices = {}
    for path, es in items.items():
        prices[path] = []
        for sent, got, e in commands([e for e in es if e.method == "PUT"]):
            price = e.body["price"]
            is_other_body = str(price).startswith("999")
            demand("P32 P190: only another body under a used key gets 409", not e.is_clear or e.status == (409 if is_other_body else 200), e)
            if not is_other_body and all(price > it[2] for it in prices[path][-1:]):
                prices[path].append((sent, got, price))
        reads = [(e, e.reply.get("price")) for e in es if e.method == "GET" and e.is_clear]
        check_register(demand, "P31 P93 P189 P190: an item has the price that was put last", prices[path], reads)
    reached = {"sold_out": 2, "fraud": 4, "not_enough_points": 5, "no_room": 6, "no_car": 7, "declined": 8, "payment_unresolved": 8, "": 9}
    books, spent, given, spans = collections.defaultdict(dict), collections.Counter(), collections.Counter(), collections.defaultdict(list)
    for id, run in runs.items():
        run.settle()
        check_sights(demand, run)
        order, outcome, step = run.body, run.outcome, reached.get(run.reason, -1) if run.outcome else 0
        demand("P3 P48 P95 P195: a charge reaches the gateway at most once", len(charges[id]) < 2, run, charges[id])
        demand("P34 P37: a crash alone fails no checkout", step >= 0 and run.status != "in_doubt" and (step != 4 or "fraud" in order["card"]), run)
        decision = {"declined": "declined", "payment_unresolved": "closed", "": "approved"}[run.reason] if step >= 8 else None
        demand("P1 P40 P48: the gateway and the outcome agree", decisions.get(id) == decision, run, decisions.get(id))
        if not outcome:
            continue
        demand.counts[run.reason or run.status] += 1
        demand.counts["rolled back"] += outcome["rollbacks"] > 0
        if record["is_gentle"]:
            demand("P39 P87: a planned stop closes no charge, and rolls nothing back", decision != "closed" and not outcome["rollbacks"], run, run.began)
        takings = {f"/v1/flights/{order['flight']}": order["seats"], f"/v1/hotels/{order['hotel']}": 1, f"/v1/cars/{order['car']}": 1}
        for path, count in takings.items():
            spans[path].append((run.began, run.ended, count, step == 9))
        books["cart"][id] = {"traveler": order["traveler"]}
        if step > 2:
            books["pricing"][id], books["fraud"][id] = {}, {"card": order["card"]}
        if step >= 8:
            books["payment"][id] = {"status": decision, **{"amount": it["amount"] for it in charges[id]}}  # noqa: B035
        if step == 9:
            is_as_charged = [(it["amount"], it["seats"]) for it in charges[id][:1]] == [(outcome["amount"], outcome["seats"])]
            demand("P1 P35 P134: a booking is what was charged", is_as_charged and len(outcome["seats"]) == order["seats"], run, charges[id])
            total = outcome["amount"] + order["points"]
            parts = [total // 10**9 * 10**9, total % 10**9 // 10**6 * 10**6, total % 10**6]
            for (path, count), part in zip(takings.items(), parts):
                check_register(demand, "P33: each price charged was in force", prices[path], [(Exchange(run.began, run.ended, "", "", id, None, 200, outcome), part / count)])
            books["pricing"][id], books["confirmation"][id] = {"fare": parts[0]}, {"booking": outcome["booking"]}
            books["seat-hold"][id] = {"flight": order["flight"], "seats": outcome["seats"]}
            books["hotel"][id], books["car"][id] = {"hotel": order["hotel"]}, {"car": order["car"]}
            if order["points"]:
                books["loyalty"][id] = {"traveler": order["traveler"], "points": order["points"]}
            spent[order["traveler"]] += order["points"]
            given.update([(order["flight"], seat) for seat in outcome["seats"]] + [outcome["booking"]])
    charged = [run for run in runs.values() if charges[run.id] and run.acknowledged < record["mended"] + 1]
    for run in charged:
        run.finished = charges[run.id][0]["at"]
    check_absences(demand, record, charged)
    for thing, count in given.items():
        demand("P35: no seat or booking code is given twice", count == 1, thing)
    for service, book in books.items():
        lines = last.get(f"/v1/records/{service}", [None])
        listed = {it["checkout"]: it for it in lines[:-1]}
        demand("P45: a listing is whole, and has each checkout once", lines[-1] == {"end": True} and len(listed) == len(lines) - 1, service)
        for id in {*listed, *book}:
            is_exact = id in listed and id in book and book[id].items() <= listed[id].items()
            demand("P4 P34 P36 P45: each service keeps exactly the effects of the outcomes", is_exact, service, runs.get(id), listed.get(id), book.get(id))
    for path, reply in last.items():
        if "travelers" in path:
            demand("P32 P36: spent points equal live bookings", reply["points"] == 1000 - spent[path.rsplit("/", 1)[1]], path, reply)
    for path, es in items.items():
        def total_before(pairs):
            pairs = sorted(pairs)
            sums = [0, *itertools.accumulate(count for _, count in pairs)]
            return lambda time: sums[bisect.bisect_left(pairs, (time, 0))]

        asked = total_before((it[0], it[2]) for it in spans[path])
        kept, returned = (total_before((it[1], it[2]) for it in spans[path] if it[3] == is_kept) for is_kept in (True, False))
        demand("P5: held stock equals live bookings", last.get(path, {}).get("held") == kept(NEVER), path, last.get(path), kept(NEVER))
        for e in es:
            if e.method == "GET" and e.status == 200:
                least, most = kept(e.sent), min(asked(e.got) - returned(e.sent), e.reply["capacity"])
                demand("P31 P36 P93: a read has all that was confirmed, and nothing that was reported failed", least <= e.reply["held"] <= most, e, least, most)
    for e in exchanges:
        if e.path == "/v1/records/confirmation" and e.status == 200 and e.reply[-1:] == [{"end": True}]:
            ids = {it["checkout"] for it in e.reply[:-1]}
            lacking = [id for id in books["confirmation"] if runs[id].ended < e.sent and id not in ids]
            demand("P31 P169 P194: a scan meets every row once", len(ids) == len(e.reply) - 1 and not lacking and ids <= books["confirmation"].keys(), e.sent, lacking[:5])
    demand.counts["unresolved, per 10,000 (P38 allows 100)"] = 10_000 * demand.counts["payment_unresolved"] // len(runs)


def check(record):
    demand, exchanges = Findings(), [Exchange(*it) for it in record["exchanges"]]
    demand.counts.update({"faults": len(record["faults"]), "requests": len(exchanges), "503 or no answer": sum(not e.is_clear for e in exchanges)})
    demand("P27 P46 P65 P200: every shard catches up within a minute", not record["ailing"], record["ailing"])
    demand("P28: no node or worker panics or exits", not record["alarms"], record["alarms"])
    demand("P30: errors are problem+json, and the only 5xx is 503 with Retry-After", not record["improper"], len(record["improper"]), record["improper"])
    for e in exchanges:
        if e.path == "/v1/cluster" and e.status == 200:
            demand("P65 P250: no replica diverges, with one bad disk at most", not any(it.get("diverged") for it in e.reply["shards"]), e)
    # These build on this module.
    from bank_check import BankCheck
    from shapes_check import check_shapes

    {"app": AppCheck, "bank": BankCheck, "desk": DeskCheck, "shapes": check_shapes, "skylark": check_skylark, "topic": BankCheck}[record["load"]](record, exchanges, demand)
    return demand


def report(findings):
    print("counts", json.dumps(findings.counts))
    print("cases", json.dumps(findings.cases))
    for rule, cases in findings.broken.items():
        print(f"BROKEN {len(cases)} of {findings.cases[rule]}: {rule}", *(f"    {str(case)[:1500]}" for case in cases[:2]), sep="\n")
    got = f"these broken: {'; '.join(findings.broken)}" if findings.broken else f"{sum(findings.cases.values())} cases that held"
    return not findings.broken, f"expected every rule to hold; got {got}"


if __name__ == "__main__":
    try:
        with open(sys.argv[1]) as file:
            is_right, verdict = report(check(json.load(file)))
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
    print(verdict)
    sys.exit(not is_right)
