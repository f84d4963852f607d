"""One node of three is frozen. Every shard has a leader on the others, and the cluster serves. A backup of 20 small shards is made.

The frozen node is the first ingress that the command tries. In the control it is the last.
"""

import os
import signal
import time

import lab


def case():
    cluster = lab.Cluster("shop", "skylark").up("--shards", "2")
    cluster.ask("PUT", "/v1/flights/f", {"capacity": 9, "price": 100})
    node = cluster.info["nodes"][2 if lab.CONTROL else 0]
    os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(8)
    shards = lambda: cluster.ask("GET", "/v1/cluster", ingress=1)["shards"]
    lab.until(lambda: all(it["leader"] not in (None, node["name"]) for it in shards()), "new leaders")
    order = {"traveler": "ada", "card": "visa-1", "flight": "f", "seats": 1}
    lab.need(cluster.ask("PUT", "/v1/checkouts/ada", order, ingress=1)["status"] == "confirmed", "a checkout")
    began = time.monotonic()
    code, text = cluster.backup(check=False, timeout=int(os.environ.get("SECONDS_FOR_BACKUP", "150")))
    got = f"{'still running' if code is None else f'exit {code}'} after {time.monotonic() - began:.0f} s: {text.splitlines()[-1]}"
    lab.say([line for line in text.splitlines() if not line.startswith("copying")])
    return code == 0, "a backup of a few KB, within 150 s", got


lab.main(case, with_worker=False)
