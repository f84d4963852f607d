"""`workflows kill` is repeated, as it tells the operator to, while the gateway is silent. After 10 s the run also counts as stuck.

The command must not say that it has failed: its charge is still open. The control repeats the kill before the run is stuck.
"""

import json
import urllib.request
from pathlib import Path

import lab

RUN = "/v1/runs/checkout/checkout/trip"


def case():
    cluster = lab.Cluster("shop", "skylark").up("--shards", "1")
    info, headers = cluster.info, {"Content-Type": "application/json"}
    cluster.ask("PUT", "/v1/flights/f", {"capacity": 9, "price": 100})
    lab.OPENER.open(urllib.request.Request(info["gateway"] + "/faults", b'[{"fault": "silent", "probability": 1}]', headers, method="PUT"))
    order = json.dumps({"traveler": "ada", "card": "visa", "flight": "f", "seats": 1}).encode()
    headers |= {"Authorization": "Bearer " + info["token"], "Prefer": "respond-async"}
    lab.OPENER.open(urllib.request.Request(info["ingress"][0] + "/v1/checkouts/trip", order, headers, method="PUT"))
    lab.until(lambda: "charge" in Path(info["gateway_log"]).read_text(), "the charge")

    cluster.command("workflows", "kill", "checkout/checkout", "trip", check=False)
    if not lab.CONTROL:
        lab.until(lambda: cluster.ask("GET", RUN).get("stuck"), "the run to be stuck")
    words = cluster.command("workflows", "kill", "checkout/checkout", "trip", check=False)[1].splitlines()[0]
    lab.need(cluster.ask("GET", RUN)["state"] == "killing", "the run has ended")
    return "has failed" not in words, "`It is killed, and waits to close …`", words


lab.main(case, with_worker=False)
