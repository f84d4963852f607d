"""Just after a start, two nodes are paused for 15 s, and the third dies meanwhile. Then runs queue for a rate of one a second.

The control pauses none.
"""

import os
import signal
import time

import lab
from tries_lab import serve


def case():
    bank, cluster = lab.Bank(), lab.Cluster("cluster")
    serve(cluster.up(), bank).stop()
    *others, doomed = (node["pid"] for node in cluster.up("--no-restart").info["nodes"])
    for pid in [] if lab.CONTROL else others:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5)
    os.kill(doomed, signal.SIGKILL)
    time.sleep(15)
    for pid in others:
        os.kill(pid, signal.SIGCONT)
    time.sleep(12)
    cluster.settle = lambda: cluster  # No shard is caught up without the third node.
    serve(cluster, bank)
    for number in range(12):
        cluster.begin("shop/tick", f"r{number}", number)
    time.sleep(10)
    ended = len(cluster.ask("GET", "/v1/runs?workflow=shop/tick&ended=true")["workflows"])
    return ended >= 7, "about 10 runs in 10 s", f"{ended} runs"


lab.main(case)
