"""One run's code harms no other run."""

import time
from pathlib import Path

from harness import *


def start():
    cluster = OneHost("examples/awkward")
    need("the cluster to serve", lambda: seconds_served(cluster, 1))
    return cluster


def begin(cluster, run, input):
    need(f"{run} to start", lambda: cluster.ask_any("PUT", f"/v1/workflows/home/{run}?wait=false", input, timeout=2)[0] in (200, 202))


def seconds_served(cluster, seconds):
    """In how many of the next seconds a workflow of an unrelated service is answered."""
    served, began = set(), time.monotonic()
    while time.monotonic() < began + seconds:
        if cluster.ask_any("PUT", f"/v1/workflows/bystander/ping/{time.monotonic_ns()}", 1, timeout=1)[0] == 200:
            served.add(min(int(time.monotonic() - began), seconds - 1))
        time.sleep(0.1)
    return len(served)


def demand_that_others_are_served(cluster, run):
    time.sleep(2)
    served = seconds_served(cluster, 30)
    demand(served >= 26, f"one run has stopped others: an unrelated workflow was answered in {served} of 30 seconds")
    demand(cluster.ask_any("GET", f"/v1/workflows/home/{run}", timeout=2)[0] not in (0, 503), "one run has stopped its own shard")


@story(seconds=45)
def a_step_that_never_returns_stops_no_other_service(is_control):
    """Control: it takes 20 ms."""
    begin(cluster := start(), "work/one", 20 if is_control else 10**9)
    demand_that_others_are_served(cluster, "work/one")


@story(seconds=45)
def a_workflow_that_overflows_its_stack_stops_no_other_service(is_control):
    """It recurses on data that has a cycle. Control: on data that has none."""
    begin(cluster := start(), "chain-of-command/one", 6 if is_control else 9)
    demand_that_others_are_served(cluster, "chain-of-command/one")


@story(seconds=40)
def overflows_on_every_node_at_once_end_no_process_and_are_not_forgotten(is_control):
    """Thirty runs on three homes recurse at one moment, in code that allocates. Control: on data that has no cycle."""
    cluster, runs = OneHost("examples/awkward", "--shards", "3", "--no-restart"), [f"chain-of-command/r{it}" for it in range(30)]
    each(lambda run: begin(cluster, run, 6 if is_control else 9), runs)
    logs = lambda: "".join(cluster.log(it) for it in range(3))
    is_paused = lambda run: "overflowed" in str(cluster.ask_any("GET", f"/v1/runs/home/{run}", timeout=2)[1])
    is_over = lambda run: cluster.ask_any("GET", f"/v1/workflows/home/{run}", timeout=2)[0] == 200 or is_paused(run)
    has_died = lambda: "SIGABRT" in Path("cluster.out").read_text()
    is_calm = within(90, lambda: has_died() or all(each(is_over, runs)) and cluster.is_well())
    demand(not has_died(), "a node's process has ended")
    demand(is_calm, "the runs are not all paused after 90 s")
    # A run can cost a second node its life while the first is still held up.
    overflows = logs().count("has overflowed its stack")
    demand(overflows <= 3 * len(runs), f"{len(runs)} runs have overflowed {overflows} times")
    demand(is_control or "`home/chain-of-command` overflowed its stack" in logs(), "no log names the code")


@story(seconds=45)
def a_step_that_panics_twice_stops_no_other_service(is_control):
    """It panics while it holds a guard that panics too. Control: neither does."""
    begin(cluster := start(), "share/one", 4 if is_control else 0)
    demand_that_others_are_served(cluster, "share/one")


@story(seconds=70, cores=5)
def a_long_replay_stops_no_other_service(is_control):
    """A run has made 8,000 calls with a list of 2 KB each, and its leader is killed once. Control: each list is one string."""
    begin(cluster := start(), "import/one", [8000, 30, is_control])
    waits = lambda: cluster.ask_any("GET", "/v1/runs/home/import/one", timeout=2)[1].get("waiting_for", [])
    need("the import to wait for its approval", lambda: time.sleep(2) or any("approve" in it for it in waits()), seconds=120)
    need("the cluster to serve", lambda: seconds_served(cluster, 3) == 3)
    cluster.kill(cluster.leader("home/0"))
    demand_that_others_are_served(cluster, "import/one")


@story(seconds=40)
def a_hundred_slow_steps_depose_no_leader(is_control):
    """Each takes 50 ms, and all come at once. Control: each takes 1 ms."""
    cluster, runs = start(), [f"work/{number}" for number in range(100)]
    incarnation = lambda: need("a report", cluster.shards)["depot/0"]["incarnation"]
    before = incarnation()
    each(lambda run: begin(cluster, run, 1 if is_control else 50), runs)
    have_ended = lambda: all(each(lambda run: cluster.ask_any("GET", f"/v1/workflows/home/{run}")[0] == 200, runs, 50))
    demand(within(30, have_ended), "they have not all ended in 30 s")
    demand(incarnation() == before, "the leader was deposed")


@story(seconds=30, cores=1)
def a_pool_of_a_million_scattered_items_deposes_no_leader(is_control):
    """Twenty steps take 50,000 seats each, on one core. Control: they take 50."""
    cluster = start()
    before = need("a report", cluster.shards)
    begin(cluster, "scatter/one", 50 if is_control else 50_000)
    has_ended = within(40, lambda: cluster.ask_any("GET", "/v1/workflows/home/scatter/one", timeout=2)[0] == 200)
    deposed = [name for name, it in need("a report", cluster.shards).items() if it["incarnation"] != before[name]["incarnation"]]
    demand(has_ended and not deposed, f"it has {'' if has_ended else 'not '}ended, and the leaders of {deposed} were deposed")
