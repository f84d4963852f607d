#!/usr/bin/env python3
"""One of five machines dies, and its replicas are rebuilt, but for the coordinator's fifth. Then `grow` adds shards.

--control: the coordinator has three replicas.
"""
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within


def case(lab):
    m0, *_, m4 = lab.begin(5, create=["--coordinator-replicas", "3"] if CONTROL else [], flags=["--replace-after-s", "8"])
    m4.kill()
    is_rebuilt = lambda shards: shards and all(it["caught_up"] and m4.node not in it["replicas"] for it in shards[1:])
    need(within(40, lambda: is_rebuilt(m0.shards())), "m4's replicas are not rebuilt")
    lab.growth(more="shards = { seat-hold = 4, checkout = 2 }")
    code, output = m0.command("grow", "--config", lab.file, "--patience-s", "20")
    say(f"grow exits with {code}: {output.splitlines()[-1][:300]}")
    stuck = m0.leaderless()
    if stuck:
        backup, output = m0.command("backup", "--patience-s", "8", "--out", f"{lab.root}/backup", timeout=30)
        say(f"backup exits with {backup}: {output[-200:]}")
    return bool(stuck), "`grow` refuses, or its new shards start", f"exit {code}, and shards that never start: {stuck}"


run(case)
