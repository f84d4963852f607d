"""Two machines of seven die, which stops a shard. A third is then restarted, and serves the keys of the other shards.

Only workflows that need the stopped shard may wait, so that machine's workers and clients need its `cluster.json`. In the control only one dies.
"""

import itertools
import os
import time
import urllib.request

import lab
from fleet import Fleet


def greets(url, token, id):
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    request = urllib.request.Request(f"{url}/v1/workflows/greeter/greet/{id}", f'"{id}"'.encode(), headers, method="PUT")
    try:
        return lab.OPENER.open(request, timeout=3).status == 200
    except OSError:
        return False


def case():
    hosts = ",".join(f"127.0.0.{it}" for it in range(2, 9))
    fleet = Fleet("shop", "hello").new_file(hosts, "--shards", "greeter=7", "--coordinator-replicas", "3")
    coordinator, *others = (set(it["replicas"]) for it in fleet.begin().shards())
    machine_of = {fleet[name].ready().info["nodes"][0]["name"]: name for name in fleet.names}
    dead = next(pair for it in others for pair in itertools.combinations(sorted(it), 2) if not coordinator.issuperset(pair))
    name = machine_of[min(set(machine_of) - coordinator - set(dead))]
    third, info, ids = fleet[name], fleet[name].info, itertools.count()

    for node in dead[: 1 if lab.CONTROL else 2]:
        fleet[machine_of[node]].lose()
    time.sleep(10)  # Replicas are suspended after 5 s.
    third.lose()
    fleet.start(name)
    lab.until(lambda: greets(info["ingress"][fleet.names.index(name)], info["token"], f"guest-{next(ids)}"), "a run that ends")
    end = time.monotonic() + 120
    while not (has_file := os.path.exists(third.dir + "/cluster.json")) and time.monotonic() < end:
        time.sleep(0.5)
    return has_file, "cluster.json on a machine that serves", "it is there" if has_file else "it is missing 120 s after a run ended there"


lab.main(case, with_worker=False)
