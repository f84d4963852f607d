"""Parents sleep on their children through a split. Later a backup is restored, with their charges listed. The children then end.

The parents that the split has moved never hear of it. In the control there is no split.
"""

import os
import time

import lab

IDS = [f"p{number}" for number in range(16)]


def serve(cluster, bank):
    sdk = os.path.abspath(os.environ["TIDEWATER_SOURCE"]) + "/sdks/python/src"
    env = {**os.environ, "PYTHONPATH": sdk, "TIDEWATER_CLUSTER": cluster.dir, "BANK": bank.url}
    cluster.worker = lab.spawn([lab.python_with_httpx(), "-B", lab.HERE + "/parents_worker.py"], "worker.log", env=env)
    lab.until(lambda: cluster.ask("GET", "/v1/workers")["workers"], "the worker")
    return cluster.settle()


def unended(cluster):
    """Ends the children, and waits for longer than the 45 s within which a parent must hear."""
    for id in IDS:
        cluster.go("shop/approval", id, "1")
        lab.need(cluster.finish("shop/approval", id, 0)["status"] == "succeeded", "the child's end")
    left, end = IDS, time.monotonic() + 50
    while left and time.monotonic() < end:
        time.sleep(0.5)
        left = [id for id in left if cluster.ask("GET", f"/v1/workflows/shop/purchase/{id}", done=(200, 202))["status"] != "succeeded"]
    return left


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old"), lab.Cluster("new")
    serve(old.up("--threads", "1"), bank)
    for id in IDS:
        old.begin("shop/purchase", id, 100)
    lab.until(lambda: all(old.ask("GET", f"/v1/runs/shop/purchase/{id}")["status"] == "sleeping" for id in IDS), "their sleep")
    time.sleep(2)
    if not lab.CONTROL:
        old.command("grow", "--shards", "shop=6")
    old.backup()
    lab.need(not unended(old), "the parents' ends in the first cluster")
    old.lose()

    new.restore({"shop/purchase": bank.lines()}, "--uncalled", "bank/pay")
    left = unended(serve(new.up("--threads", "1"), bank))
    return not left, "every parent to end after its child", f"{len(left)} still waiting: {left}"


lab.main(case)
