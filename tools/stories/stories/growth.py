"""Machines that join, leave and come back, and shards that split."""

import re
import shutil
import time
from pathlib import Path

from harness import *


@story(seconds=45)
def a_machine_whose_file_tells_of_another_growth_answers_nothing_wrongly(is_control):
    """The cluster has grown three times, and m3's file has the same totals in one section. Control: it has the right file."""
    gateway, shop, ids = Gateway(), Machines(3), [f"saved-{number}" for number in range(40)]
    other = shutil.copy(shop.file, "other.toml")
    shop.add_growth([3], "shards = { checkout = 2, cart = 2 }", file=other)
    shop.start(0, 1, 2).ready()
    stock(shop)
    for it in ids:
        book(shop, it)
    for service in ("checkout", "cart"):
        shop.add_growth(more=f"shards = {{ {service} = 2 }}")
        shop.grow()
    shop.add_growth([3])
    shop.start(3, file=None if is_control else other)
    shop.grow("--patience-s", "12", must=False)

    unknown = each(lambda id: shop.ask("GET", f"/v1/checkouts/{id}", via=3)[0], ids).count(404)
    each(lambda id: shop.ask("PUT", f"/v1/checkouts/{id}", order(id), via=3), ids)
    again = len(gateway.charges()) - len(ids)
    demand(not unknown and not again, f"m3 answers 404 for {unknown} of 40 confirmed checkouts, and retries there charged {again} again")


def install_the_founders_afresh(with_newest_file, is_cut_off):
    gateway, shop = Gateway(), Machines(3)
    first_file = shutil.copy(shop.file, "first.toml")
    shop.start(0, 1, 2, file=first_file).ready()
    stock(shop, capacity=1)
    book(shop, "ada")
    shop.add_growth([3, 4, 5])
    shop.start(3, 4, 5).grow()
    shop.ready()
    for it in (0, 1, 2):
        shop.command("drain", f"m{it}", via=3)
    shop.kill(0, 1, 2)
    for it in (0, 1, 2):
        shutil.rmtree(shop.folder(it))
    if is_cut_off:
        cut(shop.hosts[:3], shop.hosts[3:6])
    shop.start(0, 1, 2, file=None if with_newest_file else first_file)
    time.sleep(8)

    demand(shop.insist("GET", "/v1/checkouts/ada")[0] != 404, "m0 answers 404 for a confirmed checkout")
    shop.insist("PUT", "/v1/flights/f", {"capacity": 1, "price": 100})
    shop.insist("PUT", "/v1/checkouts/ada", order("ada"))
    demand(len(gateway.charges("ada")) == 1, "a retry at m0 was charged again")


@story(seconds=30)
def machines_that_all_boot_without_their_volumes_found_no_second_cluster(is_control):
    """No growth and no partition, with the file as `init-cluster` wrote it. Control: two of the three have theirs."""
    gateway, shop = Gateway(), Machines(3).start(0, 1, 2).ready()
    stock(shop)
    book(shop, "ada")
    shop.kill()
    for it in (0,) if is_control else (0, 1, 2):
        shop.folder(it).rename(f"unmounted-{it}")
    shop.start(0, 1, 2)
    time.sleep(8)

    status = shop.insist("GET", "/v1/checkouts/ada", seconds=5)[0]
    demand(status == (200 if is_control else 503), f"m0 answers {status} for a confirmed checkout")
    shop.insist("PUT", "/v1/checkouts/ada", order("ada"), seconds=5)
    demand(len(gateway.charges("ada")) == 1, "a retry was charged again")


@story(seconds=25)
def founders_that_are_installed_afresh_found_no_second_cluster(is_control):
    """All three are drained, wiped, and started with the file that they always had. Control: with the newest file."""
    install_the_founders_afresh(with_newest_file=is_control, is_cut_off=False)


@story(seconds=30, needs=["nft"])
def founders_that_are_installed_afresh_and_cut_off_found_no_second_cluster(is_control):
    """The same, while no later machine can reach them. Control: with the newest file."""
    install_the_founders_afresh(with_newest_file=is_control, is_cut_off=True)


@story(seconds=50, needs=["nft"])
def a_machines_old_host_does_not_vote_beside_its_new_one(is_control):
    """m2 gets a new host, its old one boots again, and a partition leaves one on each side. Control: the old one stays off."""
    Gateway()
    shop = Machines(3)
    old_file = shutil.copy(shop.file, "old.toml")
    shop.start(0, 1, 2).ready()
    stock(shop, capacity=1)
    shop.kill(2)
    shop.folder(2).rename("old-host")
    old_host, shop.hosts[2] = shop.hosts[2], "127.0.0.9"
    shop.edit(f'"{old_host}"', f'"{shop.hosts[2]}"')
    shop.start(2).ready()
    shop.kill(1)
    shop.start(1)
    time.sleep(1.5)
    need("m1 to catch up, with the new file", shop.is_well)
    if not is_control:
        spawn("old-host", shop.program, "up", "--dir", "old-host", "--config", old_file, "--machine", "m2", "--gateway", Gateway.URL)
    time.sleep(8)

    cut([shop.hosts[0], old_host], [shop.hosts[1], shop.hosts[2]])
    time.sleep(8)
    replies = [shop.insist("PUT", f"/v1/checkouts/{who}", order(who), via=via)[1] for via, who in enumerate(("ada", "bob"))]
    demand(any(it.get("status") != "confirmed" for it in replies), "the flight's one seat is confirmed and charged to two travelers")


@story(seconds=50)
def a_growth_beside_a_dead_machine_leaves_no_shard_that_never_starts(is_control):
    """m3 has died and been replaced when `grow` adds shards. Control: it is drained and left out first."""
    shop, patience = Machines(4, settings="replace_after_s = 2").start(0, 1, 2, 3).ready(), ["--patience-s", "8"]
    shop.kill(3)
    time.sleep(1.5)
    shop.await_replacement(3)
    if is_control:
        shop.command("drain", "m3")
    shards = len(shop.shards())
    shop.add_growth(more="shards = { checkout = 2, cart = 2, payment = 2 }\n" + 'without = ["m3"]' * is_control)
    ended = {"grow": shop.grow(*patience, must=False)}
    if is_refused := "nothing was changed" in ended["grow"].stderr and not is_control:
        demand(len(shop.shards()) == shards, "it says that nothing was changed, and there are new shards")
        del ended["grow"]
    ended["decommission"] = shop.command("decommission", "m3", *patience, must=False)
    ended["restart"] = shop.command("restart", "--rolling", *patience, must=False)
    if is_refused:
        shop.edit("payment = 2 }\n", 'payment = 2 }\nwithout = ["m3"]\n')
    elif any(it.returncode for it in ended.values()):
        shop.add_growth(more='without = ["m3"]')
    ended["grow again"] = shop.grow(*patience, must=False)
    ended["backup"] = shop.command("backup", "--out", "backup", must=False)
    failed = [name for name, it in ended.items() if it.returncode]
    demand(not failed, f"{shop.leaderless()} never start, and these fail: {failed}")
    demand(len(shop.shards()) == shards + 3, "the shards were never added")


@story(seconds=50)
def a_machine_that_was_down_while_its_peers_were_replaced_comes_back(is_control):
    """It has the newest cluster file, and every machine that it knew is off. Control: one of those stays on."""
    shop = Machines(3, settings="replace_after_s = 2").start(0, 1, 2).ready()
    shop.kill(0)
    shop.add_growth([3, 4, 5], 'without = ["m1", "m2"]')
    shop.start(3, 4, 5).grow("--patience-s", "8", via=1, must=False)
    need("m3 to be ready", (shop.folder(3) / "cluster.json").exists)
    for it in ("m1", "m2"):
        shop.command("decommission", it, via=3)
    shop.await_replacement(0, via=3)
    shop.kill(*(2,) if is_control else (1, 2))
    shop.start(0)
    demand(within(25, lambda: shop.holds_replicas(0, via=3)), "m0 never rejoins")


@story(seconds=110, cores=5)
def a_busy_shard_is_split_while_its_load_lasts(is_control):
    """4,500 checkouts a second, at a flush of 100 ms. Control: a third as many."""
    shop, rate = OneHost("skylark", "--flush-ms", "100"), 1500 if is_control else 4500
    spawn("load", shop.program, "load", "--dir", shop.folder(), "--rate", rate, "--seconds", 130, "--gentle", "--answers-only")
    charges = lambda: (shop.folder() / "gateway.jsonl").read_bytes().count(b"\n")
    need("traffic", lambda: charges() >= 5000)
    grow, to_go = spawn("grow", shop.program, "grow", "--dir", shop.folder(), "--shards", "checkout=2"), []
    for _ in range(10):
        if within(10, lambda: grow.poll() is not None):
            return need("`grow` to succeed", lambda: grow.returncode == 0, seconds=0)
        # Nearly every checkout is charged and leaves one row, and half of those must move.
        copied = re.findall(r"has got (\d+) rows", Path("grow.out").read_text()) or [0]
        to_go.append(charges() // 2 - int(copied[-1]))
    demand(to_go != sorted(to_go), f"the split is further from its end after 100 s than at its start: {to_go} rows to go")
    raise NotSetUp("the split has not ended, but this host cannot make enough load to tell that it never will")
