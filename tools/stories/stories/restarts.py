"""A planned stop does what it says and fails no checkout, and a crash fails few."""

import os
import shutil
import signal
import threading
import time
from pathlib import Path

from harness import *

AT_ONCE = {"Prefer": "respond-async"}


def await_ends(shop, ids):
    for id in ids:
        need(f"{id} to end", lambda: shop.insist("GET", f"/v1/checkouts/{id}")[1].get("status") != "running")


def demand_that_none_is_closed(gateway, cause):
    need("a call to the gateway", gateway.calls, seconds=0)
    demand(not gateway.closed(), f"{cause} failed {len(gateway.closed())} checkouts as payment_unresolved")


def start_load(shop, rate, seconds):
    # With a copy, since `up` removes the file whenever it stops.
    os.mkdir("client")
    shutil.copy(shop.folder(0) / "cluster.json", "client")
    flags = ["--rate", rate, "--seconds", seconds, "--attempts", "until-answered", "--answers-only", "--gateway-log", Gateway.LOG]
    load = spawn("load", shop.program, "load", "--dir", "client", *flags)
    need("traffic", lambda: Gateway.LOG.stat().st_size > 100_000)
    return load


@story(seconds=40, needs=["nft"])
def a_rolling_restart_that_succeeds_has_restarted_every_node(is_control):
    """The link from the command's machine to m4 is cut, and the two share no shard. Control: it is sound."""
    shop = Machines(6).start(*range(6)).ready()
    started = lambda: {name: it["started_micros"] for name, it in shop.insist("GET", "/v1/counters", via=1)[1]["nodes"].items()}
    before = need("every node to report", lambda: len(found := started()) == 6 and found)
    if not is_control:
        cut([shop.hosts[0]], [shop.hosts[4]])
    time.sleep(2)
    if shop.command("restart", "--rolling", "--patience-s", "15", must=is_control).returncode == 0:
        skipped = [name for name, moment in started().items() if moment == before[name]]
        demand(not skipped, f"the command succeeded, and {skipped} still run their old process")


@story(seconds=15)
def a_rolling_restart_runs_the_build_that_a_link_now_points_to(is_control):
    """The program's path goes through `current`, which is turned from v1 to v2. Control: the file itself is replaced."""
    for version in ("v1", "v2"):
        os.mkdir(version)
        shutil.copy(program("skylark"), version)
    os.symlink("v1", "current")
    new_build = os.stat("v2/skylark").st_ino
    shop = Machines(3, path=Path("current/skylark").absolute()).start(0, 1, 2).ready()
    if is_control:
        os.rename("v2/skylark", shop.program)
    else:
        os.remove("current")
        os.symlink("v2", "current")
    shop.command("restart", "--rolling")
    old = sum(os.stat(f"/proc/{shop.pid(it)}/exe").st_ino != new_build for it in range(3))
    demand(not old, f"the command succeeded, and {old} of 3 nodes run the old build")


@story(seconds=20)
def a_stop_while_the_gateway_is_away_closes_no_payment(is_control):
    """The gateway refuses connections for 8 s, and the leader of `payment` gets a SIGTERM. Control: it gets none."""
    gateway, ids = Gateway(), [f"k{number}" for number in range(40)]
    shop = OneHost("skylark", "--gateway", Gateway.URL)
    stock(shop)
    gateway.stop()
    each(lambda id: shop.insist("PUT", f"/v1/checkouts/{id}", order(id), headers=AT_ONCE), ids)
    time.sleep(0.5)
    if not is_control:
        shop.send(signal.SIGTERM, shop.leader("payment/0"))
    time.sleep(7.5)
    gateway.start()
    await_ends(shop, ids)
    demand_that_none_is_closed(gateway, "one SIGTERM")


@story(seconds=30)
def a_restart_under_load_while_the_gateway_is_away_closes_no_payment(is_control):
    """200 checkouts a second, a gateway that is away for 10 s, and `restart --machine` after 2 s. Control: no restart."""
    gateway, shop = Gateway(), Machines(3, shards=2, flush_ms=8).start(0, 1, 2).ready()
    stock(shop)
    gateway.stop()
    restart = lambda: is_control or restarts.append(shop.command("restart", "--machine", f"m{shop.leader('payment/0')}"))
    restarts, timers = [], [threading.Timer(2, restart), threading.Timer(10, gateway.start)]
    each(threading.Timer.start, timers)
    statuses = steadily(200, 2000, lambda it: shop.insist("PUT", f"/v1/checkouts/k{it}", order(f"k{it}"), via=it % 3, headers=AT_ONCE)[0])
    each(threading.Timer.join, timers)
    need("the restart", lambda: is_control or restarts, seconds=0)
    ids = [f"k{number}" for number, status in enumerate(statuses) if status in (200, 202)]
    await_ends(shop, ids)
    demand_that_none_is_closed(gateway, "one planned restart")
    outcomes = each(lambda id: shop.insist("GET", f"/v1/checkouts/{id}")[1], ids, at_once=16)
    demand(all(it["status"] == "confirmed" for it in outcomes), "a checkout has failed")
    demand(not any(it["rollbacks"] for it in outcomes), "a planned restart has rolled work back")
    charged, held = [it["checkout"] for it in gateway.charges()], shop.insist("GET", "/v1/flights/f")[1]["held"]
    demand(set(ids) <= set(charged) and len(set(charged)) == len(charged) == held, f"{len(charged)} charges, and {held} seats")


@story(seconds=70)
def a_stop_at_a_flush_of_a_second_closes_no_payment(is_control):
    """Nothing fails, and the leader of `payment` gets a SIGTERM at 50 checkouts a second. Control: it gets none."""
    gateway = Gateway()
    shop = OneHost("skylark", "--flush-ms", "1000", "--flush-depth", "1", "--gateway", Gateway.URL)
    stock(shop, timeout=30)
    leader = shop.leader("payment/0")

    def check_out(number):
        if number == 300 and not is_control:
            shop.send(signal.SIGTERM, leader)
        shop.ask_any("PUT", f"/v1/checkouts/k{number}", order(f"k{number}"), headers=AT_ONCE)

    steadily(50, 400, check_out)
    time.sleep(30)
    demand_that_none_is_closed(gateway, "one SIGTERM")


@story(seconds=45, cores=4)
def a_planned_stop_of_every_machine_closes_no_payment(is_control):
    """Every `up` gets a SIGTERM and is started again, three times, at 1,000 checkouts a second. Control: rolling restarts."""
    gateway, shop = Gateway(), Machines(3, shards=2, flush_ms=8).start(0, 1, 2).ready()
    load = start_load(shop, rate=1000, seconds=25)
    for _ in range(3):
        if is_control:
            shop.command("restart", "--rolling")
            continue
        for up in shop.ups.values():
            up.terminate()
        for up in shop.ups.values():
            up.wait()
        shop.kill()
        shop.start(0, 1, 2)
        time.sleep(4)
    load.wait(100)
    demand_that_none_is_closed(gateway, "three planned restarts")


@story(seconds=50, cores=5)
def ctrl_c_makes_a_node_hand_over(is_control):
    """The process group of the `up` that leads `payment` gets a SIGINT, three times, under load. Control: `up` alone gets it."""
    gateway, shop = Gateway(), Machines(3, threads=3).start(0, 1, 2).ready()
    load = start_load(shop, rate=3000, seconds=35)
    time.sleep(5)
    for _ in range(3):
        need("every shard to catch up", lambda: shop.is_well() and not shop.ask("GET", "/v1/cluster")[1].get("unwell"))
        leader = shop.leader("payment/0")
        time.sleep(1)
        (os.kill if is_control else os.killpg)(shop.ups[leader].pid, signal.SIGINT)
        shop.ups[leader].wait(15)
        shop.start(leader)
        time.sleep(7)
    load.wait(90)
    handovers = sum(shop.log(it).count("handing over, in order to stop") for it in range(3))
    demand(handovers >= 3, f"in three stops the node handed over {handovers} times")
    demand_that_none_is_closed(gateway, "three stops")


@story(seconds=25)
def a_silent_leader_closes_at_most_one_payment_in_a_hundred(is_control):
    """2,000 checkouts in 10 s, at a flush of 200 ms. The leader of `payment` falls silent halfway. Control: a flush of 8 ms."""
    gateway, ids = Gateway(), [f"k{number}" for number in range(2000)]
    shop = OneHost("skylark", "--flush-ms", "8" if is_control else "200", "--gateway", Gateway.URL)
    stock(shop)
    leader = shop.leader("payment/0")

    def check_out(number):
        if number == 1000:
            shop.send(signal.SIGSTOP, leader)
        shop.insist("PUT", f"/v1/checkouts/{ids[number]}", order(ids[number]), via=(leader + 1) % 3, headers=AT_ONCE)

    steadily(200, len(ids), check_out)
    shop.kill(leader)
    await_ends(shop, ids)
    demand(len(gateway.closed()) <= len(ids) / 100, f"{len(gateway.closed())} of {len(ids)} checkouts failed as payment_unresolved")
