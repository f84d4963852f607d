"""A `tidewater` cluster's file has a restore's id, but `up` is run on folders that were not restored, and then `init`.

The worker has gained a service since the backup. In the control it has not.
"""

import os
import re
import time
from pathlib import Path

import lab

MACHINES = ["m0", "m1", "m2"]


def flags(machine):
    return ["--config", lab.path("cluster.toml"), "--machine", machine]


def begin(name):
    folders = [lab.Cluster(f"{name}-{machine}").start(*flags(machine)) for machine in MACHINES]
    lab.until(lambda: os.path.exists(folders[0].dir + "/plan.json") or folders[0].process.poll() is not None, "`up`")
    return folders, folders[0].command("init", check=False, timeout=30)


def case():
    bank, file, expected = lab.Bank(), lab.path("cluster.toml"), "the backup's shards wait, and give a retryable error"
    lab.run(lab.program("tidewater"), "init-cluster", "127.0.0.2,127.0.0.3,127.0.0.4", "--out", file)
    old, _ = begin("old")
    answer = old[0].ready().serve(bank, "bank", "shop").finish("shop/order", "ada", 100)
    lab.need(answer.get("output") == "approved", "the order")
    old[0].backup()
    for folder in old:
        folder.ready().lose()

    restored = lab.Cluster("restored-m0")
    mark = re.search("`id` with `([^`]*)`", restored.restore({}, *flags("m0"), check=False)[1])[1]
    text = re.sub(r'(?m)^id = "(.*)"', lambda it: f'id = "{it[1]}{mark}"', Path(file).read_text())
    with open(file, "w") as out:
        out.write(text)
    restored.restore({}, *flags("m0"))

    new, (code, words) = begin("empty")
    if code != 0:
        return True, expected, f"`init` did not begin it: {words}"
    cluster = new[0].ready()
    cluster.settle = lambda: cluster
    cluster.serve(bank, "bank", "shop", *([] if lab.CONTROL else ["gifts"]))
    time.sleep(8)
    status, answer = cluster.http("GET", "/v1/workflows/shop/order/ada")
    return status != 404, expected, f"`init` said {words.splitlines()[-1]!r}, and an order that the backup has gets {status} {answer}"


lab.main(case)
