"""With `--overlap cancel`, three times fall due together in an outage, while the run of an earlier time has not ended.

They are the schedule's last times. In the control the earlier run ends before the outage.
"""

import time

import lab


def case():
    bank = lab.Bank()
    cluster = lab.Cluster("cluster").up().serve(bank, "bank", "shop")
    first = int(time.time()) + 3
    times = [first, first + 5, first + 6, first + 7]
    ids = [time.strftime("job@%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in times]
    cron = ",".join(str(it % 60) for it in times) + " * * * * *"
    cluster.command("schedules", "put", "shop/nap", "job", "--cron", cron, "--input", '"x"', "--overlap", "cancel", "--missed", "all")

    def states():
        found = {it["id"]: it["state"] for it in cluster.ask("GET", "/v1/runs?workflow=shop/nap&state=any")["workflows"]}
        return [found.get(id, "queued") for id in ids]

    lab.until(lambda: states()[0] == "running", "the first run")
    if lab.CONTROL:
        cluster.go("shop/nap", ids[0], "s")
        lab.until(lambda: states()[0] == "succeeded", "its end")
    cluster.lose()
    lab.need(time.time() < times[1], "the outage began late")
    time.sleep(times[-1] + 1 - time.time())
    cluster.up().serve(bank, "bank", "shop")
    lab.until(lambda: states()[1] != "queued", "the second run", 25)
    time.sleep(6)
    got = states()[1:]
    lab.need(time.time() < first + 60, "a later time has come")
    return got == ["running", "queued", "queued"], "the three run in turn, and none is cancelled", got


lab.main(case)
