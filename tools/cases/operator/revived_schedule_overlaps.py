"""A schedule with `--overlap skip` has a run under way. Its own run is abandoned, and `resume` brings it back.

The control abandons nothing.
"""

import time
import urllib.parse

import lab


def case():
    cluster = lab.Cluster("cluster").up().serve(lab.Bank(), "bank", "shop")
    cluster.command("schedules", "put", "shop/nap", "job", "--cron", "* * * * * *", "--input", '"x"', "--overlap", "skip")

    def running(workflow):
        return [it["id"] for it in cluster.ask("GET", "/v1/runs?ended=false")["workflows"] if it["workflow"] == workflow]

    lab.until(lambda: running("shop/nap"), "the first run")
    if not lab.CONTROL:
        (timer,) = running(".tidewater/schedule")
        cluster.ask("POST", f"/v1/runs/.tidewater/schedule/{urllib.parse.quote(timer, safe='')}/kill?abandon=true")
        lab.until(lambda: not running(".tidewater/schedule"), "its end")
    cluster.http("POST", "/v1/schedules/shop/nap/job/resume")
    time.sleep(4)
    runs = running("shop/nap")
    return len(runs) == 1, "one run at a time", f"under way at once: {runs}"


lab.main(case)
