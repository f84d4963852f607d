"""`backup` asks a node whose layout has none of the workers' services. It saves 0 shards, and exits with 0.

By default that machine has been cut off since before the first worker connected. With --unmounted, every machine has booted
without its volume. In the control the command runs after the fault has been mended.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import lab

CUT = """table inet cut { chain out { type filter hook output priority 0;
ip saddr 127.0.0.2 ip daddr { 127.0.0.3, 127.0.0.4, 127.0.0.5 } drop
ip saddr { 127.0.0.3, 127.0.0.4, 127.0.0.5 } ip daddr 127.0.0.2 drop
}; }
"""


def start(machines):
    for number, machine in enumerate(machines):
        machine.start("--config", lab.path("cluster.toml"), "--machine", f"m{number}", "--threads", "1")
    for number in range(len(machines)):
        lab.until(lambda number=number: is_up(f"http://127.0.0.{2 + number}:7001/healthz"), "the nodes")


def is_up(url):
    try:
        return lab.OPENER.open(url, timeout=2).status == 200
    except OSError:
        return False


def stop(machines):
    [it.process.terminate() for it in machines]
    [it.stop() for it in machines]


def case():
    bank, is_unmounted = lab.Bank(), "--unmounted" in sys.argv
    lab.run(lab.program("tidewater"), "init-cluster", "127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5", "--out", lab.path("cluster.toml"))
    machines = [lab.Cluster(f"m{number}") for number in range(4)]
    start(machines)
    machines[0].command("init")
    other = [it.ready() for it in machines][1]
    http, place = other.http, next(n for n, url in enumerate(other.info["ingress"]) if "127.0.0.3" in url)
    other.http = lambda method, route, body=None, _=0: http(method, route, body, place)
    if not is_unmounted:
        subprocess.run(["nft", "-f", "-"], input=CUT.encode(), check=True)
        time.sleep(6)
        other.settle = lambda: other
    answer = other.serve(bank, "bank", "shop").finish("shop/order", "ada", 100)
    lab.need(answer.get("output") == "approved", "the order")

    if is_unmounted:
        stop(machines)
        for machine in [] if lab.CONTROL else machines:
            os.rename(machine.dir, machine.dir + ".volume")
        start(machines)
    elif lab.CONTROL:
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    if lab.CONTROL:
        lab.until(lambda: len(machines[0].ready().shards()) > 1, "the layout")

    expected = "a backup with the acknowledged order, or an exit code other than 0"
    code, words = machines[0].backup("backup", "--patience-s", "10", check=False)
    if code != 0:
        return True, expected, f"exit {code}"
    stop(machines)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], capture_output=True, check=False)
    shards = len(json.loads(Path(lab.path("backup/manifest.json")).read_text())["backup"]["shards"])
    new = lab.Cluster("new")
    new.restore({})
    new.up().serve(bank, "bank", "shop")
    found = new.ask("GET", "/v1/workflows/shop/order/ada", done=(200, 404))
    new.finish("shop/order", "ada", 100)
    got = f"exit 0, {words.splitlines()[-1]!r}; restored, the order gives {found}, and sent again has {len(bank.taken('ada'))} charges"
    return shards > 0 and found.get("output") == "approved", expected, got


lab.main(case)
