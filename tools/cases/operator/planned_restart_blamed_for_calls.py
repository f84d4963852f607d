"""An idle cluster is restarted with `restart --rolling`. A handover or a stop closes no call, so no incident may say that some may have failed.

The control restarts one machine at a time, with a rest between, so that no leader is handed back within an incident.
"""

import time

import lab


def case():
    cluster = lab.Cluster("shop", "skylark").up("--machines", "4", "--shards", "1,payment=4", "--stop-notice-s", "3")
    if lab.CONTROL:
        for machine in range(4):
            cluster.command("restart", "--machine", f"m{machine}")
            time.sleep(2)
    else:
        cluster.command("restart", "--rolling")

    def ended_incidents():
        incidents = cluster.ask("GET", "/v1/incidents")["incidents"]
        return all(it["whole_unix_micros"] for it in incidents) and incidents

    incidents = lab.until(ended_incidents, "the incidents' ends")
    faults = [it["summary"] for it in incidents if any(word in it["summary"] for word in ("went down", "froze", "answering", "lost the lead"))]
    lab.need(not faults, faults)
    blamed = [it["summary"] for it in incidents if it.get("calls_at_risk")]
    return not blamed, "no calls at risk", f"{[it['impact'] for it in incidents]} {blamed}"


lab.main(case, with_worker=False)
