"""An ingress of 6fd6bd7e acknowledges a trigger of a schedule with `--overlap cancel`. The same trigger is sent again after the
upgrade and ten later triggers. The control has the new build throughout.
"""

import os
import time

import lab


def trigger(cluster, id):
    cluster.ask("PUT", f"/v1/schedules/shop/nap/job/triggers/{id}")
    lab.until(lambda: cluster.http("GET", f"/v1/runs/shop/nap/job@{id}")[0] == 200, "the triggered run")


def case():
    bank, cluster = lab.Bank(), lab.Cluster("cluster")
    if not lab.CONTROL:
        cluster.program = os.path.join(os.environ["TIDEWATER_RELEASE"], "bin/tidewater")
    cluster.up("--election-ms", "2000").serve(bank, "bank", "shop")
    cluster.command("schedules", "put", "shop/nap", "job", "--cron", "0 0 29 2 *", "--input", '"x"', "--overlap", "cancel")
    trigger(cluster, "once")
    cluster.stop()
    cluster.program = lab.program("tidewater")
    cluster.up().serve(bank, "bank", "shop")
    for number in range(10):
        trigger(cluster, f"later-{number}")
    trigger(cluster, "once")
    time.sleep(3)
    state = cluster.ask("GET", "/v1/runs/shop/nap/job@later-9")["state"]
    return state == "running", "the repeat changes nothing", f"the latest run is {state}"


lab.main(case)
