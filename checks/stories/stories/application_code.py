"""One run's code harms no other run."""

import time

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
