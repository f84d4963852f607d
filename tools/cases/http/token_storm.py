"""Prices change and tokens are made and revoked in Skylark, while nodes are killed, frozen and cut off. Clients never hang up.

It ends with a backup, and a restore that keeps tokens.
It checks that no price comes back, that a valid token is never refused, and that a revoked one starts no checkout.
"""

import collections
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lab

SECONDS = int(os.environ.get("STORM_SECONDS", "30"))
counts: collections.Counter = collections.Counter()
breaches: list = []
revoked: list = []
is_over, is_fenced = threading.Event(), threading.Event()


def change_prices(cluster: lab.Cluster, pool: ThreadPoolExecutor, route: str) -> None:
    floor = 0
    for price in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count(1)):
        sent = pool.submit(cluster.call, "PUT", route, {"capacity": 9, "price": price}, node=random.randrange(3), timeout=30)
        time.sleep(0.6)
        if sent.done():
            counts["price", sent.result()[0]] += 1
            floor = price if sent.result()[0] == 200 and is_fenced.is_set() else floor
        status, stock = cluster.call("GET", route, node=random.randrange(3), timeout=0.5)
        if status == 200 and stock["price"] < floor:
            breaches.append((route, floor, stock))


def change_tokens(cluster: lab.Cluster, name: str) -> None:
    def insist(route: str, body: dict) -> tuple:
        return lab.until(lambda: (it := cluster.call("POST", route, body, node=random.randrange(3), timeout=4))[0] not in (0, 503) and it, route)

    def use(token: str, node: int) -> int:
        return cluster.call("GET", f"/v1/checkouts/c{random.randrange(99)}", token=token, node=node, timeout=1)[0]

    for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        client, overlap = f"{name}-{number}", number % 2
        token = insist("/v1/cluster/tokens", {"client": client})[1]["token"]
        before = [use(token, node) for node in range(3)]
        _, answer = insist("/v1/cluster/tokens/revoke", {"client": client, "after_s": overlap})
        time.sleep(overlap + 0.3)
        after = [use(token, node) for node in range(3)]
        revoked.append(token)
        counts.update([("valid", it) for it in before] + [("revoked", it) for it in after])
        if 401 in before or 404 in after:
            breaches.append((client, before, answer, after))


def harm(cluster: lab.Cluster) -> None:
    node, fault = random.randrange(3), random.choice(["kill", "freeze", "cut"])
    if fault == "kill":
        os.kill(cluster.info["nodes"][node]["pid"], signal.SIGKILL)
    elif fault == "freeze":
        cluster.freeze(node)
        time.sleep(random.uniform(1, 4))
        cluster.wake(node)
    else:
        cluster.isolate(node)
        time.sleep(random.uniform(1, 4))
        lab.heal()
    time.sleep(1.5)
    cluster.settle()


def install(program: str) -> None:
    os.symlink(program, lab.path("next"))
    os.replace(lab.path("next"), lab.path("skylark"))


def case() -> tuple[bool, str, object]:
    install(lab.under("TIDEWATER_BIN", "skylark"))
    cluster = lab.Cluster(lab.path("skylark")).up("--shards", "2", *os.environ.get("STORM_FLAGS", "").split())
    kept = cluster.command("tokens", "create", "kept")
    with ThreadPoolExecutor(200) as pool:
        loads = [pool.submit(change_prices, cluster, pool, f"/v1/flights/f{it}") for it in range(8)]
        loads += [pool.submit(change_tokens, cluster, f"c{it}") for it in range(3)]
        try:
            is_fenced.set()
            end = time.monotonic() + SECONDS
            while time.monotonic() < end:
                time.sleep(1) if lab.CONTROL else harm(cluster)
        finally:
            is_over.set()
    for load in loads:
        load.result()
    cluster.command("backup", "--out", lab.path("backup"))
    cluster.stop()
    restored = lab.Cluster("skylark", "restored")
    restored.command("restore", "--from", lab.path("backup"), "--nothing-in-doubt", "--keep-tokens")
    restored.up(*os.environ.get("STORM_FLAGS", "").split())
    tokens = [kept, restored.command("tokens", "create", "fresh"), restored.info["client_token"], *revoked]
    statuses = [restored.clear("GET", "/v1/checkouts/c", token=it, node=random.randrange(3))[0] for it in tokens]
    if statuses != [404] * 3 + [401] * len(revoked):
        breaches.append(("after the restore", statuses))
    return not breaches, "no breach", f"{breaches[:5]}, in {dict(counts)}"


lab.main(case)
