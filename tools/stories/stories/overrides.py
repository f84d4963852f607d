"""An override loses nothing that a sound member holds."""

import json
import shutil
import time

from harness import *

SERVICES = "cart seat-hold pricing fraud loyalty payment confirmation".split()


def count_records(shop, service):
    """None if the listing does not reach its end."""
    _, body = shop.ask("GET", f"/v1/records/{service}", via=3)
    lines = [json.loads(it) for it in body.splitlines()] if isinstance(body, str) else [body]
    return len(lines) - 1 if lines[-1:] == [{"end": True}] else None


@story(seconds=70)
def an_override_of_two_sound_members_loses_nothing(is_control):
    """Two replaced machines come up again after a loss of power, one with an empty disk. Control: that one stays off.

    Which pair would win a shard is a toss of a coin, so there are many shards.
    """
    gateway = Gateway()
    shop = Machines(5, shards=6, flush_ms=8, settings="replace_after_s = 2")
    # Five replicas could not all be rebuilt on the three machines that are left.
    shop.edit("coordinator_replicas = 5", "coordinator_replicas = 3")
    shop.start(*range(5)).ready()
    for number in range(20):
        stock(shop, f"flights/f{number}", capacity=100)
    for dead in (1, 2):
        shop.kill(dead)
        shop.await_replacement(dead)
    shutil.rmtree(shop.data(2))
    orders = {f"saved-{number}": dict(flight=f"f{number % 20}", points=1) for number in range(60)}
    for id, more in orders.items():
        book(shop, id, **more)
    time.sleep(2)
    need("every shard to catch up", shop.is_well)

    shop.kill()
    shop.start(1, 3, 4, *[] if is_control else [2])
    time.sleep(4)
    need("m3 to answer", lambda: shop.shards(3))
    shop.command("override", "coordinator/0", "--accept-data-loss", via=3)
    time.sleep(3)
    for shard in shop.leaderless(3):
        shop.command("override", shard, "--accept-data-loss", via=3)
    time.sleep(10)
    unwell = [name for name, it in need("a report", lambda: shop.shards(3)).items() if not it["leader"] or it.get("diverged")]

    missing = sum(len(orders) - it for it in each(lambda it: count_records(shop, it), SERVICES) if it is not None)
    unknown = each(lambda id: shop.insist("GET", f"/v1/checkouts/{id}", via=3, seconds=6)[0], orders).count(404)
    each(lambda id: shop.ask("PUT", f"/v1/checkouts/{id}", order(id, **orders[id]), via=3), orders)
    again = len(gateway.charges()) - len(orders)
    demand(not (unknown or missing or again), f"{unknown} checkouts and {missing} records are gone, and retries charged {again} again")
    demand(not unwell, f"these shards have diverged, or have no leader: {unwell}")


@story(seconds=140)
def an_override_keeps_what_its_one_sound_member_holds(is_control):
    """A former member and the sound one race for a blank one's vote, so it is told seven times. Control: the former stays off."""
    for telling in range(3 if is_control else 7):
        hello = OneHost("hello", "--machines", "4", "--replace-after-s", "2", "--no-restart", name=f"hello-{telling}")
        gone, blank, former = hello.replicas("guestbook/0")
        (sound,) = {0, 1, 2, 3} - {gone, blank, former}
        need("a first greeting", lambda: greet(hello, "early", "Bob"))
        hello.kill(former)
        hello.await_replacement(former, via=sound)
        need("twenty visits", lambda: [greet(hello, f"before-{it}") for it in range(20)][-1] == 20, seconds=0)
        time.sleep(2)

        hello.kill(gone, blank, sound)
        shutil.rmtree(hello.data(blank))
        hello.start(blank, sound, *[] if is_control else [former])
        time.sleep(3)
        for shard in ("coordinator/0", "greeter/0", "guestbook/0"):
            hello.command("override", shard, "--accept-data-loss", must=False)
            need(f"{shard} to restart", lambda: shard not in hello.leaderless(sound), seconds=15)
        time.sleep(5)
        visit = greet(hello, "after")
        demand(visit == 21, f"20 confirmed visits were on a sound member that was up, and the next is number {visit}")
        end(hello.up, *hello.by_hand.values())


@story(seconds=35)
def a_cluster_that_has_healed_from_two_deaths_restarts_by_itself(is_control):
    """Every replica of every shard is back from a loss of power, with a sound disk. Control: only one machine had died."""
    restart_after_two_deaths(Machines(7, settings="replace_after_s = 2").start(*range(7)).ready(), is_control)


@known_issue("journal/bugs/two-silent-machines.md", "have no leader")
@story(seconds=35)
def a_coordinator_of_three_restarts_by_itself_after_two_deaths(is_control):
    """The same, with three replicas of the coordinator in place of five."""
    shop = Machines(6, settings="replace_after_s = 2")
    shop.edit("coordinator_replicas = 5", "coordinator_replicas = 3")
    restart_after_two_deaths(shop.start(*range(6)).ready(), is_control)


def restart_after_two_deaths(shop, is_control):
    for dead in (5,) if is_control else (5, 4):
        shop.kill(dead)
        time.sleep(1.5)
        shop.await_replacement(dead)
    time.sleep(2)
    alive = list(shop.ups)
    shop.kill()
    shop.start(*alive)
    demand(within(20, shop.is_well), f"after 20 s, {len(shop.leaderless())} shards have no leader")
