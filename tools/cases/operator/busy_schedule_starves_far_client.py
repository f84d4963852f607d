"""A distant client pauses a schedule as the SDKs' clients do. Within each of its round trips, a near one puts the schedule again.

The control has no near client.
"""

import lab
from harness import web

ROUTE = "/v1/schedules/shop/nap/job"
SCHEDULE = {"cron": "0 0 29 2 *", "input": "x"}
ROUND_TRIPS = 20


def pause(cluster: lab.Cluster, aim: str) -> tuple[int, dict]:
    url, token, headers = cluster.info["ingress"][0], cluster.info["token"], web.CLOSE | {"Tidewater-Aim": aim}
    return web.insist(lambda: web.ask("POST", url, f"{ROUTE}/pause", None, token=token, headers=headers, timeout=12), 120, set(web.UNCLEAR))


def case() -> tuple[bool, str, str]:
    cluster, aim = lab.Cluster("cluster"), "none"
    cluster.up("--election-ms", "2000").serve(lab.Bank(), "bank", "shop")
    cluster.ask("PUT", ROUTE, SCHEDULE)
    for _ in range(ROUND_TRIPS):
        status, answer = pause(cluster, aim)
        lab.need(status in (200, 428), f"the pause got {status} {answer}")
        if status == 200:
            break
        aim = answer["aim"]
        if not lab.CONTROL:
            cluster.ask("PUT", ROUTE, SCHEDULE)
    return status == 200, f"a 200 within {ROUND_TRIPS} round trips", f"a {status}"


lab.main(case)
