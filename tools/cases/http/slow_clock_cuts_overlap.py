"""One machine of three is down, and another's clock is two hours behind. The third takes `tokens revoke --after-s 3600`.

It needs libfaketime. In the control no machine is down.
"""

import glob
import os
import signal
import time

import lab


def case() -> tuple[bool, str, object]:
    cluster = lab.Cluster("hello").up("--no-restart")
    nodes, library = cluster.info["nodes"], glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    os.kill(nodes[1]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    clock = {"FAKETIME": "-2h", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    lab.spawn(nodes[1]["command"], "node.log", env={**os.environ, "LD_PRELOAD": library, **clock})
    token = cluster.settle().command("tokens", "create", "front")
    if not lab.CONTROL:
        os.kill(nodes[2]["pid"], signal.SIGKILL)
    cluster.ask("POST", "/v1/cluster/tokens/revoke", {"client": "front", "after_s": 3600})
    time.sleep(3)
    statuses = [cluster.clear("PUT", "/v1/workflows/greeter/greet/1", "Ada", token=token, node=it)[0] for it in range(2)]
    return statuses == [200] * 2, "200 at both nodes, three seconds into an overlap of an hour", statuses


lab.main(case)
