"""Judges the record of `storm.py shapes`. A linked run whose replay meets another input pauses, and so never ends."""

import collections
from typing import Any

from lab import Exchange
from storm_check import Findings, Run, check_sights, never_back


def check_shapes(record: dict[str, Any], exchanges: list[Exchange], demand: Findings) -> None:
    runs, reads, adders = dict[str, Run](), collections.defaultdict(list), collections.defaultdict(list)
    for e in exchanges:
        name = e.path.split("?")[0].rsplit("/", 1)[1]
        if "/workflows/" in e.path:
            runs.setdefault(name, Run(name)).sights.append(e)
        elif "/queries/" in e.path and e.status == 200:
            reads[name].append(e)
    for run in runs.values():
        run.settle()
        check_sights(demand, run)
        if run.outcome:
            it = run.body
            expected = (it["calls"] + 1) * it["answer_bytes"] if it["shape"] == "agent" else it.get("count", it.get("bytes", 1))
            demand("a run returns what its shape says", run.outcome.get("output") == expected, run, it)
            demand.counts[f"{it['shape']} of {expected}"] += 1
            adders[it.get("key")].append(run)
    for key, seen in reads.items():
        never_back(demand, "a read has all that was shown before it was sent", seen, lambda e: e.reply)
        for e in seen:
            least, most = sum(it.ended < e.sent for it in adders[key]), sum(it.began < e.got for it in adders[key])
            demand("a total has each run that had ended, and none that is lost", least <= e.reply <= most, e, least, most)
