"""One backup is restored several times with one cluster file and the same lists, and each cluster books other checkouts.

The control gives the file another `id` before each restore, which neither the guide nor the command asks for.
"""

import concurrent.futures
import os
import re
import shutil
import time
from pathlib import Path

import lab

MACHINES = ["m0", "m1", "m2"]
ORDER = {"traveler": "ada", "card": "visa-1", "flight": "f", "seats": 1}


def flags(machine):
    return ["--config", lab.path("cluster.toml"), "--machine", machine]


def change_id(change):
    text = Path(lab.path("cluster.toml")).read_text()
    with open(lab.path("cluster.toml"), "w") as file:
        file.write(re.sub(r'(?m)^id = "(.*)"', lambda it: f'id = "{change(it[1])}"', text))


def begin(folders):
    for folder, machine in zip(folders, MACHINES):
        folder.start(*flags(machine), "--gateway", "http://127.0.0.1:9100")
    lab.until(lambda: os.path.exists(folders[0].dir + "/logs/node-0.log"), "`up`")
    folders[0].command("init")
    return [folder.ready() for folder in folders][0]  # noqa: RUF015


def lose(folders):
    for folder in folders:
        folder.lose()
        shutil.rmtree(folder.dir, ignore_errors=True)


def case():
    lab.spawn([lab.program("skylark"), "gateway", "--listen", "127.0.0.1:9100", "--log", lab.path("gateway")], "gateway.log")
    hosts = "127.0.0.2,127.0.0.3,127.0.0.4"
    lab.run(lab.program("skylark"), "init-cluster", hosts, "--out", lab.path("cluster.toml"), "--shards", "1,checkout=48,confirmation=1")
    folders = [lab.Cluster(machine, "skylark") for machine in MACHINES]
    begin(folders).ask("PUT", "/v1/flights/f", {"capacity": 10**6, "price": 100})
    folders[0].backup()
    lose(folders)

    owners, end, round = {}, time.monotonic() + 130, 0
    while round < 14 or (round < 24 and time.monotonic() < end):
        round += 1
        if lab.CONTROL:
            change_id(lambda _: f"shop{round}")  # noqa: B023
        folders = [lab.Cluster(f"{machine}-{round}", "skylark") for machine in MACHINES]
        for folder, machine in zip(folders, MACHINES):
            code, text = folder.restore({}, *flags(machine), check=False)
            if code != 0:
                change_id(lambda id: id + re.search("`id` with `([^`]*)`", text)[1])  # noqa: B023
                folder.restore({}, *flags(machine))
        cluster, ids = begin(folders), [f"r{round}-{it}" for it in range(200)]
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            answers = list(pool.map(lambda id: cluster.ask("PUT", f"/v1/checkouts/{id}", ORDER), ids))  # noqa: B023
        lose(folders)
        for it in filter(lambda it: "booking" in it, answers):
            if owners.setdefault(it["booking"], it["id"]) != it["id"]:
                return False, "no booking code twice", f"{it['booking']} went to {owners[it['booking']]} and to {it['id']}"
    return True, "no booking code twice", f"{len(owners)} different codes from {round} restores"


lab.main(case, with_worker=False)
