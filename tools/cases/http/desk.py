"""Shared by the cases of slow_handlers.rs."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import lab


def start(workers=1, app="slow_handlers"):
    """Plain nodes with so many Rust workers, or with none, nodes that have the code linked."""
    program = lab.under("CARGO_TARGET_DIR", f"release/http-{app}")
    cluster = lab.Cluster("tidewater" if workers else program).up()
    cluster.workers = [lab.spawn([program, "worker", "--cluster", cluster.dir], "worker.log") for _ in range(workers)]
    lab.until(lambda: len(cluster.ask("GET", "/v1/workers")["workers"]) == workers, "the workers")
    time.sleep(1)
    return cluster.settle()


def begin(cluster, workflow, inputs, first=0):
    """Gives the runs' routes once every start is acknowledged."""
    routes = [f"/v1/workflows/desk/{workflow}/{first + number}" for number in range(len(inputs))]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda route, input: cluster.ask("PUT", route + "?wait=false", input, done=(200, 202)), routes, inputs))
    return routes


def unfinished(cluster):
    """Counts the runs that have not ended, by state and reason."""
    found, page = collections.Counter(), {"next": ""}
    while page["next"] is not None:
        page = cluster.ask("GET", "/v1/runs?state=any&ended=false&limit=1000" + (page["next"] and "&from=" + page["next"]))
        found.update(it["state"] + (f" ({it['reason'].partition(', ')[2]})" if it["state"] == "paused" else "") for it in page["workflows"])
    return dict(found)


def watch(cluster, seconds):
    end = time.monotonic() + seconds
    while (left := unfinished(cluster)) and time.monotonic() < end:
        time.sleep(1)
    return left
