"""A machine is decommissioned and switched off, as the manual says. `status` is then all `ok`.

The metrics and the console must not go on calling it a fault. The control leaves its process running.
"""

import os
import re
import signal
import time

import lab


def case():
    cluster = lab.Cluster("shop", "hello").up("--machines", "4", "--no-restart")
    cluster.command("decommission", "m3")
    if not lab.CONTROL:
        os.kill(cluster.info["nodes"][3]["pid"], signal.SIGTERM)
        lab.until(lambda: cluster.http("GET", "/healthz", ingress=3)[0] == 0, "its end")
    lab.until(lambda: cluster.settle().command("status", check=False)[0] == 0, "`status` to be all ok")

    def alarms():
        # The conditions of TidewaterNodeDown in alerts.yml, and of the red "No answer from" in the console's alerts.js.
        down = re.findall(r"(?m)^tidewater_node_up\{.*\} 0$", cluster.ask("GET", "/metrics"))
        nodes = cluster.ask("GET", "/v1/overview")["nodes"]
        silent = [f"the console has no answer from {it['name']}" for it in nodes if not it["figures"] and not it.get("decommissioned")]
        return [it for it in down if "decommissioned" not in it] + silent

    end = time.monotonic() + 60
    while (found := alarms()) and time.monotonic() < end:
        time.sleep(1)
    return not found, "no alarm about a machine that was retired for good", found or "none"


lab.main(case, with_worker=False)
