"""Who gets in when there is not room for all."""

import asyncio
import json
import os
import signal
import subprocess
import time

from harness import *

CHARGES_A_SECOND, PATIENT_CLIENTS = 50, 100
# Three tries make a client known at every ingress, and four more senior at its home. By chance alone, a fifth would need more.
MOST_TRIES = 14


async def read_message(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.lower().split(": ", 1) for line in lines)
    await reader.readexactly(int(headers.get("content-length", 0)))
    return first, headers


class NarrowGateway:
    """Approves every charge, one after another."""

    free_at = 0

    async def serve(self, reader, writer):
        try:
            while await read_message(reader):
                self.free_at = max(self.free_at, time.monotonic()) + 1 / CHARGES_A_SECOND
                await asyncio.sleep(self.free_at - time.monotonic())
                writer.write(b'HTTP/1.1 200 OK\r\ncontent-length: 21\r\n\r\n{"status":"approved"}')
        except (OSError, EOFError, asyncio.CancelledError):
            writer.close()


class Clients:
    def __init__(self, shop):
        self.shop, self.idle = shop, [[], [], []]

    async def check_out(self, id, turn):
        """Whether it got in, and how long it is told to wait if not."""
        idle, address, body = self.idle[turn % 3], self.shop.ingress(turn % 3), json.dumps(order(id))
        reader, writer = idle.pop() if idle else await asyncio.open_connection(*address.removeprefix("http://").split(":"))
        head = f"PUT /v1/checkouts/{id} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {self.shop.token}\r\ncontent-length: {len(body)}"
        try:
            writer.write(f"{head}\r\n\r\n{body}".encode())
            first, headers = await asyncio.wait_for(read_message(reader), 15)
        except (OSError, EOFError, asyncio.TimeoutError):
            writer.close()
            return False, 1
        idle.append((reader, writer))
        return first.split()[1] == "200", int(headers.get("retry-after", 1))


async def tries_of_patient_clients(shop, newcomers_a_second):
    """How many tries each patient client made."""
    await asyncio.start_server(NarrowGateway().serve, *Gateway.URL.removeprefix("http://").split(":"), backlog=4096)
    clients = Clients(shop)
    for number in range(40):
        if not (await clients.check_out(f"early-{number}", number))[0]:
            raise NotSetUp("it did not serve at first")
    began = time.monotonic()

    async def be_patient(number):
        await asyncio.sleep(20 + number / 2)
        for tries in range(1, MOST_TRIES + 2):
            is_in, pause = await clients.check_out(f"patient-{number}", number + tries)
            if is_in:
                break
            await asyncio.sleep(pause)
        return tries

    patient, newcomers = asyncio.gather(*map(be_patient, range(PATIENT_CLIENTS))), []
    while not patient.done():
        await asyncio.sleep(began + len(newcomers) / newcomers_a_second - time.monotonic())
        newcomers.append(asyncio.create_task(clients.check_out(f"new-{len(newcomers)}", len(newcomers))))
    return await patient


@story(seconds=130, cores=3)
def clients_that_keep_trying_get_in_first(is_control):
    """500 newcomers a second try once, at ten times the capacity. A few others obey `Retry-After`. Control: 25 newcomers."""
    shop = OneHost("skylark", "--gateway", Gateway.URL)
    stock(shop)
    tries = asyncio.run(tries_of_patient_clients(shop, 25 if is_control else 500))
    demand(max(tries) <= MOST_TRIES, f"{sum(it > MOST_TRIES for it in tries)} clients were refused {MOST_TRIES} times")


def charges() -> int:
    return Gateway.LOG.read_bytes().count(b"\n")


def fall_behind(usual: int, rush: int, *flags: object) -> subprocess.Popen:
    """A cluster on one core is frozen in a rush, until all its clients have timed out. Gives the load, which goes on."""
    Gateway()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:1])
    shop = OneHost("skylark", "--gateway", Gateway.URL)
    os.sched_setaffinity(0, cores[1:])
    flags += ("--rate", usual, "--surge", f"{rush // 5}@2..7", "--warm-up", 0, "--threads", 4)
    flags += ("--timeout", 2, "--attempts", "until-answered", "--answers-only", "--gateway-log", Gateway.LOG)
    load = spawn("load", shop.program, "load", "--dir", shop.folder(), *flags)
    need("the first charge", charges)
    time.sleep(4)
    shop.send(signal.SIGSTOP, 0, 1, 2)
    time.sleep(10)
    shop.send(signal.SIGCONT, 0, 1, 2)
    return load


@story(seconds=70, cores=5)
def a_cluster_that_fell_behind_its_clients_timeouts_gains_on_its_backlog(is_control: bool) -> None:
    """200,000 clients give up a try after 2 s and always retry. 100 more come each second. Control: a rush of 10,000."""
    usual, rush = 100, 10_000 if is_control else 200_000
    load = fall_behind(usual, rush, "--seconds", 90)
    # Until the nodes have taken up all connections, even a cluster that will never recover gets some work done.
    is_nearly_done = lambda: charges() > 0.8 * rush
    within(30, is_nearly_done)
    before, seconds = charges(), 20
    has_gained = within(seconds, lambda: is_nearly_done() or charges() - before > 1.5 * usual * seconds)
    need("the load to last", lambda: load.poll() is None, seconds=0)
    demand(has_gained, f"in {seconds} s, {usual * seconds} more clients came, and {charges() - before} were charged")


@story(seconds=110, cores=5)
def a_cluster_that_fell_behind_answers_clients_that_reconnect_for_each_try(is_control: bool) -> None:
    """60,000 clients of HTTP/1.1 give up a try after 2 s and always retry. No more come. Control: 2,000."""
    load = fall_behind(100, 2_000 if is_control else 60_000, "--seconds", 8, "--http1")
    demand(within(240, lambda: load.poll() is not None), f"clients still wait after four minutes, and {charges()} are charged")
    demand(load.returncode == 0, "the load found a wrong answer, or could not be finished")


@known_issue("journal/bugs/one-gateway-of-several.md", "the gateway that is well")
@story(seconds=8)
def a_dead_gateway_holds_up_no_checkout_that_goes_to_another(is_control):
    """Of two gateways, one refuses connections. 120 checkouts come, about half for each. Control: both are the one that is well."""
    gateway = Gateway()
    shop = OneHost("skylark", "--gateway", f"{Gateway.URL},{Gateway.URL if is_control else 'http://127.0.0.1:6998'}")
    stock(shop)
    for number in range(120):
        shop.insist("PUT", f"/v1/checkouts/k{number}", order(f"k{number}"), headers={"Prefer": "respond-async"})
    demand(within(4, lambda: len(gateway.charges()) >= 45), f"the gateway that is well got {len(gateway.charges())} charges")
