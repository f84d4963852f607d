"""6fd6bd7e acknowledges a trigger of a schedule with `--overlap cancel`. After the upgrade the same trigger is sent again.

The control has the new build throughout.
"""

import os
import time

import lab


def case():
    bank, cluster = lab.Bank(), lab.Cluster("cluster")
    if not lab.CONTROL:
        cluster.program = os.path.join(os.environ["TIDEWATER_RELEASE"], "bin/tidewater")
    cluster.up().serve(bank, "bank", "shop")
    cluster.command("schedules", "put", "shop/nap", "job", "--cron", "0 0 29 2 *", "--input", '"x"', "--overlap", "cancel")
    cluster.ask("PUT", "/v1/schedules/shop/nap/job/triggers/once")
    lab.until(lambda: cluster.http("GET", "/v1/runs/shop/nap/job@once")[0] == 200, "the triggered run")
    cluster.stop()
    cluster.program = lab.program("tidewater")
    cluster.up().serve(bank, "bank", "shop")
    cluster.ask("PUT", "/v1/schedules/shop/nap/job/triggers/once")
    time.sleep(3)
    state = cluster.ask("GET", "/v1/runs/shop/nap/job@once")["state"]
    skipped = cluster.ask("GET", "/v1/schedules/shop/nap/job")["times_skipped"]
    return state == "running" and not skipped, "the repeat changes nothing", f"job@once is {state}; {skipped} skipped"


lab.main(case)
