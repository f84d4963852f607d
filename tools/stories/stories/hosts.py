"""What the host gives a node: its clock, its limit on open files, and its command line."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import *


@story(seconds=70, needs=["faketime"])
def a_machine_whose_clock_says_1970_rejoins(is_control):
    """Three machines with TLS lose their power, and one comes back with a flat battery. Control: its clock says 1980."""
    shop = Machines(3).start(0, 1, 2, flags=["--tls"]).init()
    need("the cluster to start", (shop.folder(0) / "cluster.json").exists)
    time.sleep(2)
    shop.kill()
    library = str(next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1")))
    clock = dict(FAKETIME=f"@{1980 if is_control else 1970}-01-02 00:00:00", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    shop.start(0, 1, flags=["--tls"]).start(2, flags=["--tls"], LD_PRELOAD=library, **clock)

    def all_are_led():
        time.sleep(1)
        status = shop.command("status", must=False)
        return status.returncode in (0, 3) and "NO LEADER" not in status.stdout

    demand(within(60, all_are_led), "60 s after the power came back, shards have no leader")


@story(seconds=15, needs=["nft"])
def a_cluster_with_tls_restarts_across_a_cut_link(is_control):
    """The power comes back with one link cut, so each recovery election needs a relay. Control: the link is sound."""
    shop = Machines(3).start(0, 1, 2, flags=["--tls"]).init()
    need("the cluster to start", (shop.folder(0) / "cluster.json").exists)
    shop.kill()
    if not is_control:
        cut([shop.hosts[0]], [shop.hosts[1]])
    shop.start(0, 1, 2, flags=["--tls"]).init()

    def all_are_led():
        time.sleep(1)
        status = shop.command("status", via=2, must=False)
        return status.returncode in (0, 3) and "NO LEADER" not in status.stdout

    demand(within(40, all_are_led), "40 s after the power came back, shards have no leader")


@story(seconds=20, needs=["faketime"])
def a_machine_whose_first_clock_was_ahead_can_be_given_a_new_host(is_control):
    """m2 first started a year ahead. Its new host is refused, and the operator follows the guide. Control: its clock was right."""
    library = str(next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1")))
    clock = dict(FAKETIME="+0d" if is_control else "+365d", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    shop = Machines(3).start(0, 1).start(2, LD_PRELOAD=library, **clock).ready()
    shop.kill(2)
    shutil.rmtree(shop.folder(2))
    shop.edit(f'"{shop.hosts[2]}"', '"127.0.0.99"')
    shop.start(2)
    need("the new host's refusal", lambda: is_control or "it knows of a newer host" in shop.log(2))

    shop.kill(2)
    shutil.rmtree(shop.folder(2), ignore_errors=True)
    (shop.folder(2) / "hosts").mkdir(parents=True)
    shutil.copy(shop.folder(0) / "hosts/node-0", shop.folder(2) / "hosts/node-2")
    demand(shop.start(2).becomes_ready(), "the new host is still refused")


@story(seconds=100, cores=5)
def a_slow_gateway_costs_only_time_at_a_limit_of_4096_files(is_control):
    """It takes 2 s for 25 s, at 4,096 checkouts a second. Then it is mended and the load ends. Control: it is quick."""
    gateway = Gateway()
    shop = OneHost("skylark", "--gateway", Gateway.URL, limits=["--nofile=4096"])
    gateway.takes(0 if is_control else 2000)
    flags = ["--gateway-log", Gateway.LOG, "--rate", 4096, "--seconds", 40, "--answers-only"]
    load = spawn("load", shop.program, "load", "--dir", shop.folder(), *flags)
    need("the first charge", lambda: Gateway.LOG.stat().st_size)
    time.sleep(25)
    end(load)
    gateway.takes(0)
    demand(within(65, shop.is_well), "65 s after the gateway was mended and the load ended, a node is still down")


@story(seconds=1)
def skylark_up_takes_the_workers_flag(is_control):
    """Skylark's outside interface lists it. Control: --machines, which it lists too."""
    flag = "--machines" if is_control else "--workers"
    usage = subprocess.run([program("skylark"), "up", "--help"], capture_output=True, text=True, check=True).stdout
    demand(flag in usage, f"`skylark up` has no {flag}")


@story(seconds=3)
def a_stopped_cluster_resumes_beside_a_newer_one(is_control):
    """A new cluster draws the block of ports that a stopped one has, as one in 704 does. Control: it draws another."""
    os.environ["XDG_STATE_HOME"] = str(Path("state").absolute())
    os.environ["TIDEWATER_PORT_BLOCK"] = "5"
    older = OneHost("hello", name="older")
    older.stop()
    os.environ["TIDEWATER_PORT_BLOCK"] = "9" if is_control else "5"
    OneHost("hello", name="newer")
    older.start_up()
    need("`up` to resume or end", lambda: older.up.poll() is not None or (older.folder() / "cluster.json").exists())
    demand(older.up.poll() is None, f"`up` did not resume: {Path('older.out').read_text().splitlines()[-1]}")
