"""Skylark with `--workers rust --await-steps` is stopped with a checkout under way, and resumed with `--workers mixed`.

The control has no `--await-steps`.
"""

import os
import signal

import lab


def case():
    cluster = lab.Cluster("skylark").up("--shards", "1", "--no-restart", "--workers", "rust", *["--await-steps"] * (not lab.CONTROL))
    cluster.ask("PUT", "/v1/flights/f1", {"capacity": 9, "price": 100})
    # This only keeps the checkout under way until the stop.
    for worker in cluster.info["workers"]:
        if worker["services"] == ["confirmation"]:
            os.kill(worker["pid"], signal.SIGKILL)
    order = {"traveler": "ada", "card": "visa", "flight": "f1", "seats": 2}
    cluster.ask("PUT", "/v1/checkouts/k1", order, headers={"Prefer": "respond-async"}, done=(202,))
    lab.until(lambda: "approved" in str(cluster.ask("GET", "/v1/records/payment")), "the charge")
    cluster.stop()
    cluster.up("--workers", "mixed", cwd=lab.under("TIDEWATER_SOURCE", ""))
    end = lab.time.monotonic() + 20
    while (status := cluster.ask("GET", "/v1/checkouts/k1")["status"]) == "running" and lab.time.monotonic() < end:
        lab.time.sleep(0.2)
    run = cluster.ask("GET", "/v1/runs/checkout/checkout/k1")
    return status == "confirmed", "the charged checkout ends as it began", f"{status}; its run: {run['state']}, {run['reason']}"


lab.main(case)
