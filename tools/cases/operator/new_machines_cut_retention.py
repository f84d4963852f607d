"""Three machines are given a year's retention by a flag. Three more join with no flag, and a worker then adds a service.

The control adds the service before they join. The retention in force is read from a backup's manifest, which has each leader's own figure.
"""

import json
import os

import lab


def case():
    bank, file = lab.Bank(), lab.path("cluster.toml")
    machines = [lab.Cluster(f"m{number}") for number in range(6)]
    first = machines[0]
    lab.run(first.program, "init-cluster", "127.0.0.2,127.0.0.3,127.0.0.4", "--out", file)
    for it in machines[:3]:
        it.start("--config", file, "--machine", it.name, "--retention-hours", "8760")
    lab.until(lambda: os.path.exists(first.dir + "/plan.json"), "the plan")
    first.command("init")
    first.ready().serve(bank, "bank", "shop", *["gifts"] * lab.CONTROL)

    with open(file, "a") as text:
        text.write("\n[[growth]]\nmachines = [%s]\n" % ", ".join(f'{{ name = "m{it}", host = "127.0.0.{it + 2}" }}' for it in (3, 4, 5)))  # noqa: UP031
    for it in machines[3:]:
        it.start("--config", file, "--machine", it.name)
    first.command("grow", "--config", file)
    first.serve(bank, "bank", "shop", "gifts")
    for id in range(12):
        first.finish("gifts/give", id, 100)

    first.backup()
    with open(lab.path("backup/manifest.json")) as manifest:
        hours = [it["capture"]["retention"] // 3_600_000_000 for it in json.load(manifest)["backup"]["shards"]]
    shards = {it["name"]: kept for it, kept in zip(first.shards()[1:], hours)}
    return min(hours) >= 8760, "every shard keeps ended runs for 8760 hours", shards


lab.main(case)
