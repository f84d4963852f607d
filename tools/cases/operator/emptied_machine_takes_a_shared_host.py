"""A machine is lost, and the cluster file gives it another machine's host. The others restart with that file before it starts, empty.

A host is one failure domain, so `up` must refuse. The control gives the machine a host of its own.
With --coordinator-silent the machine keeps its folder, and starts while the others are stopped.
"""

import json
import shutil
from pathlib import Path

import lab
from fleet import Fleet
from harness import cases

IS_SILENT = cases.flag("coordinator-silent")


def has_coordinator(machine: lab.Cluster) -> bool:
    words = machine.command("status", "--json", check=False)[1]
    return words.startswith("{") and bool(json.JSONDecoder().raw_decode(words)[0]["shards"][0]["leader"])


def case() -> tuple[bool, str, str]:
    for last in range(1, 6):
        lab.run("ip", "address", "add", f"10.9.0.{last}", "dev", "lo")
    fleet, others = Fleet("shop", "hello").new_file("10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4"), ["m0", "m1", "m2"]
    fleet.begin()
    *_, moved = [fleet[name].ready() for name in fleet.names]
    lab.until(lambda: all("10.9.0.4" in Path(fleet[f"m{it}"].dir, f"hosts/node-{it}").read_text() for it in range(3)), "m3's claim")
    fleet.stop()
    fleet.write(fleet.text.replace("10.9.0.4", "10.9.0.5" if lab.CONTROL else "10.9.0.1"))
    lab.run(fleet.program, "certificates", "--config", fleet.file)
    if not IS_SILENT:
        shutil.rmtree(moved.dir)
        fleet.start(*others)
        lab.until(lambda: all(has_coordinator(fleet[name]) for name in others), "the coordinator", 120)
    earlier = len(moved.process.output())
    shutil.rmtree(moved.dir + "/logs", ignore_errors=True)
    fleet.start("m3")
    lab.until(lambda: moved.process.poll() is not None or Path(moved.dir, "logs/node-3.log").exists(), "m3's `up`")
    words = moved.process.output()[earlier:]
    is_refused = moved.process.poll() is not None
    lab.need(not is_refused or "two failure domains" in words, words)
    return is_refused != lab.CONTROL, "a refusal, unless the host is the machine's own", words


lab.main(case, with_worker=False)
