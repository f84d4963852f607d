#!/usr/bin/env python3
"""The machine that leads `payment` is decommissioned while charges take 3.5 s to reach the gateway. It is left running.

--control: it is only drained.
--release: the same on the release in TIDEWATER_RELEASE.
"""
import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from lab import CONTROL, need, run, say, within

DELAY, ORDERS, held = 3.5, 10, []


def slow_way_to(gateway, listener):
    def carry(source, sink):
        try:
            while data := source.recv(65536):
                if b"visa-slow" in data and sink.getpeername() == gateway:
                    held.append(data)
                    time.sleep(DELAY)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    while True:
        ends = listener.accept()[0], socket.create_connection(gateway)
        for pair in (ends, ends[::-1]):
            threading.Thread(target=carry, args=pair, daemon=True).start()


def case(lab):
    if "--release" in sys.argv:
        lab.program = os.environ["TIDEWATER_RELEASE"] + "/bin/skylark"

    def prepare(_):
        listener = socket.create_server(("127.0.0.1", 6998))
        threading.Thread(target=slow_way_to, args=(("127.0.0.1", 6999), listener), daemon=True).start()
        lab.gateway_address = "127.0.0.1:6998"
    hosts = lab.begin(4, prepare=prepare)
    leader = next(it["leader"] for it in hosts[0].shards() if it["name"] == "payment/0")
    leaving, other = (next(it for it in hosts if (it.node == leader) == side) for side in (True, False))
    with ThreadPoolExecutor(ORDERS) as pool:
        outcomes = [pool.submit(other.insist, f"slow{number}", 35) for number in range(ORDERS)]
        need(within(5, lambda: len(held) >= ORDERS), f"only {len(held)} charges are under way")
        other.must("drain" if CONTROL else "decommission", leaving.name)
        say("the command has succeeded, and no machine is stopped")
        outcomes = [need(it.result(), "a checkout does not end") for it in outcomes]
    for line in leaving.log().splitlines():
        "stepped down" in line and say(line)
    failed = [it.get("reason") for it in outcomes if it["status"] != "confirmed"]
    return bool(failed), f"{ORDERS} checkouts confirmed", f"{len(failed)} failed {set(failed) or ''}"


run(case)
