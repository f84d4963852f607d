"""An operator of the release once appended `retention_hours = 24`, to no effect, and later wrote `retention_hours = 2160` at the top.

The cluster keeps runs for 2160 hours, and an upgrade must not shorten that. The control has no appended line.
"""

import json
import time
from pathlib import Path

import lab
from fleet import Fleet


def hours_kept(machine, name):
    machine.ready().settle().backup(name)
    shards = json.loads(Path(lab.path(name), "manifest.json").read_text())["backup"]["shards"]
    return {it["capture"]["retention"] // 3_600_000_000 for it in shards}


def case():
    fleet = Fleet("shop", "hello", release=True).new_file("127.0.0.2,127.0.0.3,127.0.0.4")
    first = fleet.write("retention_hours = 2160\n" + fleet.text).begin()
    first.finish("greeter/greet", "order-1", "Ada")
    [fleet[name].ready() for name in fleet.names]
    fleet.stop()
    fleet.write(fleet.text + ("" if lab.CONTROL else "retention_hours = 24\n")).start()
    lab.need(hours_kept(first, "before") == {2160}, "the release's retention")
    fleet.stop()

    fleet.program = lab.program("hello")
    fleet.start()["m0"].ready().settle().finish("greeter/greet", "order-2", "Ada")
    time.sleep(15)  # A shard adopts a shorter retention a little after its start.
    hours = hours_kept(first, "after")
    return hours == {2160}, "2160 hours, as before the upgrade", f"{sorted(hours)} hours"


lab.main(case, with_worker=False)
