"""What a client was told stays true."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import *


@story(seconds=25)
def a_signal_that_is_answered_404_changes_nothing(is_control):
    """An approval comes just before its transfer, while every sync takes half a second. Control: the disks are well."""
    bank, wrong = OneHost("transfers", "--threads", "2"), 0
    for account, deposit in (("ada", 10**6), ("bob", 0)):
        need("an account", lambda: bank.ask("PUT", f"/v1/workflows/bank/open/{account}", deposit)[0] == 200)
    for number in range(5):
        path = f"/v1/workflows/bank/transfer/t{number}"
        each(lambda node: bank.slow_syncs(node, 0 if is_control else 500), range(3))
        time.sleep(0.4)
        with ThreadPoolExecutor() as pool:
            approval = pool.submit(bank.ask, "PUT", f"{path}/signals/approval/once", True, timeout=20)
            time.sleep(0.1)
            bank.ask("PUT", f"{path}?wait=false", {"from": "ada", "to": "bob", "amount": 5000}, timeout=20)
        each(lambda node: bank.slow_syncs(node, 0), range(3))
        time.sleep(2)
        wrong += approval.result()[0] == 404 and bank.insist("GET", path)[1].get("status") == "succeeded"
    demand(not wrong, f"{wrong} of 5 transfers were approved by a signal that was answered 404")


@story(seconds=30)
def nor_does_an_earlier_try_whose_client_has_hung_up(is_control):
    """That try waits in a frozen machine, which wakes once the transfer has begun. Control: there is no earlier try."""
    bank, wrong = OneHost("transfers"), 0
    for account, deposit in (("ada", 10**6), ("bob", 0)):
        need("an account", lambda: bank.ask("PUT", f"/v1/workflows/bank/open/{account}", deposit)[0] == 200)
    for number in range(6):
        path, frozen, other = f"/v1/workflows/bank/transfer/t{number}", number % 3, (number + 1) % 3
        bank.send(signal.SIGSTOP, frozen)
        if not is_control:
            bank.ask("PUT", f"{path}/signals/approval/once", True, via=frozen, timeout=0.5)
        need("a refusal", lambda: bank.ask("PUT", f"{path}/signals/approval/once", True, via=other)[0] == 404)
        bank.insist("PUT", f"{path}?wait=false", {"from": "ada", "to": "bob", "amount": 5000}, via=other)
        bank.send(signal.SIGCONT, frozen)
        time.sleep(2)
        wrong += bank.insist("GET", path, via=other)[1].get("status") == "succeeded"
        need("every shard to catch up", bank.is_well)
    demand(not wrong, f"{wrong} of 6 transfers were approved by a signal that was answered 404")


@story(seconds=10)
def nor_if_that_try_had_a_body_which_no_route_needs(is_control):
    """The same with a cancellation. Behind an unread body, the server would miss the hang-up. Control: it has none."""
    bank, path = OneHost("transfers"), "/v1/workflows/bank/transfer/t"
    need("an account", lambda: bank.ask("PUT", "/v1/workflows/bank/open/ada", 10**6)[0] == 200)
    bank.send(signal.SIGSTOP, 0)
    bank.ask("POST", f"{path}/cancel", None if is_control else " " * 40_000, timeout=0.5)
    need("a refusal", lambda: bank.ask("POST", f"{path}/cancel", via=1)[0] == 404)
    bank.insist("PUT", f"{path}?wait=false", {"from": "ada", "to": "bob", "amount": 5000}, via=1)
    bank.send(signal.SIGCONT, 0)
    is_cancelled = lambda: bank.insist("GET", path, via=1)[1].get("status") == "cancelled"
    demand(not within(3, is_cancelled), "the transfer was cancelled by a request that was answered 404")


@story(seconds=10)
def nor_if_an_empty_line_followed_it(is_control):
    """Some clients end a request so, and the server would miss the hang-up behind it. Control: there is no such line."""
    bank, path = OneHost("transfers"), "/v1/workflows/bank/transfer/t"
    need("an account", lambda: bank.ask("PUT", "/v1/workflows/bank/open/ada", 10**6)[0] == 200)
    bank.send(signal.SIGSTOP, 0)
    with socket.create_connection(tuple(bank.ingress(0).removeprefix("http://").split(":"))) as client:
        lines = [f"POST {path}/cancel HTTP/1.1", f"Authorization: Bearer {bank.token}", ""] + [""] * (not is_control)
        client.sendall("".join(f"{it}\r\n" for it in lines).encode())
    need("a refusal", lambda: bank.ask("POST", f"{path}/cancel", via=1)[0] == 404)
    bank.insist("PUT", f"{path}?wait=false", {"from": "ada", "to": "bob", "amount": 5000}, via=1)
    bank.send(signal.SIGCONT, 0)
    is_cancelled = lambda: bank.insist("GET", path, via=1)[1].get("status") == "cancelled"
    demand(not within(3, is_cancelled), "the transfer was cancelled by a request that was answered 404")


@story(seconds=10)
def an_order_that_fails_leaves_nothing_charged(is_control):
    """It names its refund and then charges, and times out or is cancelled meanwhile. Control: the charge comes back first."""
    shop = OneHost("examples/awkward")
    for id, charge_takes_ms in [("in-time", 500)] if is_control else [("timed-out", 3000), ("cancelled", 500)]:
        run = f"/v1/workflows/home/order/{id}"
        need("the order to start", lambda: shop.ask("PUT", f"{run}?wait=false", charge_takes_ms)[0] in (200, 202))
        if id == "cancelled":
            shop.insist("POST", f"{run}/cancel")
        need("the order to end", lambda: shop.ask("GET", f"{run}?wait=true")[0] == 200)
        _, charged = shop.insist("GET", f"/v1/queries/depot/charged-for/{id}")
        demand(charged == 0, f"the order is {id}, and {charged} stays charged")


@story(seconds=85)
def a_killed_checkout_is_not_charged_a_minute_later(is_control):
    """Its charge waits for a shard without a quorum, which then comes back. Control: another checkout brings the news."""
    gateway, at_once = Gateway(), {"Prefer": "respond-async"}
    shop = OneHost("skylark", "--nodes", "car=3", "--election-ms", "1000", "--gateway", Gateway.URL)
    stock(shop)
    time.sleep(6)
    if is_control:
        gateway.takes(5000)
        shop.ask_any("PUT", "/v1/checkouts/other", order("other"), headers=at_once)
        time.sleep(0.5)
    followers = set(shop.replicas("car/0")) - {shop.leader("car/0")}
    shop.send(signal.SIGSTOP, *followers)
    need("the checkout to start", lambda: shop.ask_any("PUT", "/v1/checkouts/stuck", order("stuck"), headers=at_once)[0] == 202)
    time.sleep(2)
    first = shop.command("workflows", "kill", "checkout/checkout", "stuck", must=False)
    demand(first.returncode == 1 and "waits to close" in first.stdout, "the kill did not wait for the car shard")
    time.sleep(60)
    need("a charge that waits for the car shard", lambda: not gateway.charges("stuck"), seconds=0)
    shop.send(signal.SIGCONT, *followers)
    demand(not within(8, lambda: gateway.charges("stuck")), "the card was charged a minute after the kill was answered")
    ending = shop.command("workflows", "kill", "checkout/checkout", "stuck").stdout
    demand("`payment/charge`" in ending.partition("Did not happen")[2], "the ending does not rule the charge out")


@story(seconds=170)
def a_price_that_was_sent_twice_does_not_undo_a_later_one(is_control):
    """The first try goes to a frozen machine, which later wakes. Control: every request goes to the others.

    That try survives only if its link has not been given up and its home is led elsewhere, so it is told twelve times.
    """
    shop = OneHost("skylark")
    for kind in ("flights", "hotels", "cars"):
        stock(shop, f"{kind}/x", capacity=1000, price=0)
    time.sleep(1)
    for turn in range(3 if is_control else 12):
        frozen, other, old, new = turn % 3, (turn + 1) % 3, 100 + turn, 90_000 + turn
        shop.send(signal.SIGSTOP, frozen)
        time.sleep(1)
        if not is_control:
            shop.ask("PUT", "/v1/flights/x", {"capacity": 1000, "price": old}, via=frozen, timeout=3)
        for price in (old, new):
            stock(shop, "flights/x", capacity=1000, price=price, via=other)
        time.sleep(6)
        shop.send(signal.SIGCONT, frozen)
        time.sleep(3)
        shown = shop.insist("GET", "/v1/flights/x", via=other)[1]["price"]
        charged = book(shop, f"k{turn}", via=other, flight="x", hotel="x", car="x")["amount"]
        demand(shown == charged == new, f"the last confirmed price is {new}, but {shown} is shown and {charged} was charged")


@story(seconds=5)
def nor_does_it_on_a_crowded_machine_with_quick_disks(is_control):
    """The HTTP threads get a core last, so the try's turn is back before they have seen the hang-up. Control: there is no such try."""
    shop, stale = OneHost("skylark", "--flush-ms", "0"), 0
    for thread in [it for node in range(3) for it in Path(f"/proc/{shop.pid(node)}/task").iterdir()]:
        if (thread / "comm").read_text().startswith("async-"):
            os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))
    for number in range(2):
        spawn(f"spinner-{number}", "sh", "-c", "while :; do :; done")
    for turn in range(3):
        frozen, other, hotels = turn, (turn + 1) % 3, [f"hotels/h{turn}-{it}" for it in range(4)]
        shop.send(signal.SIGSTOP, frozen)
        for hotel in [] if is_control else hotels:
            shop.ask("PUT", f"/v1/{hotel}", {"capacity": 5, "price": 1}, via=frozen, timeout=0.05)
        for hotel in hotels:
            stock(shop, hotel, capacity=5, price=2, via=other)
        shop.send(signal.SIGCONT, frozen)
        time.sleep(0.5)
        stale += sum(shop.insist("GET", f"/v1/{hotel}", via=other)[1]["price"] != 2 for hotel in hotels)
    demand(not stale, f"{stale} of 12 confirmed prices were undone by a try whose client had hung up")
