"""Runs end while their listing is read page by page, on one host with one clock. In the control none ends meanwhile."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import lab


def case():
    cluster = lab.Cluster("cluster").up().serve(lab.Bank(), "bank", "shop")
    ids = [f"r{number}" for number in range(2000)]
    pool = ThreadPoolExecutor(16)
    list(pool.map(lambda id: cluster.begin("shop/nap", id, id), ids))
    time.sleep(1)

    def listing(ingress):
        seen, onward = collections.Counter(), ""
        while True:
            page = cluster.ask("GET", "/v1/runs?workflow=shop/nap&state=any&limit=25" + onward, ingress=ingress)
            lab.need(not page.get("incomplete"), "a page is incomplete")
            seen.update(it["id"] for it in page["workflows"])
            if not page.get("next"):
                return [id for id in ids if not seen[id]], [id for id in ids if seen[id] > 1]
            onward = "&from=" + page["next"]

    if not lab.CONTROL:
        pool.map(lambda id: cluster.go("shop/nap", id, "s"), ids)
    results = list(ThreadPoolExecutor(3).map(listing, range(3)))
    missed, twice = ([len(it[side]) for it in results] for side in (0, 1))
    return not any(missed + twice), "three listings have each of 2000 runs once", f"missed: {missed}; twice: {twice}"


lab.main(case)
