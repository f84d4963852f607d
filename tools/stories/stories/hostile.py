"""Strangers, and clients that have a token and mean harm."""

import contextlib
import json
import os
import socket
import ssl
import struct
import subprocess
import threading
import time

from harness import *


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"


def frame(kind, flags, stream, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def requests(method, path, token, count, body):
    """Whole ones, for a new HTTP/2 connection."""
    remembered = lambda name, value: bytes([0x40 | name, len(value)]) + value.encode()
    first = remembered(2, method) + b"\x86" + remembered(4, path) + remembered(23, f"Bearer {token}")
    head = lambda it: frame(1, 4 if body else 5, 2 * it + 1, b"\xc0\x86\xbf\xbe" if it else first)
    rest = lambda it: b"".join(frame(0, at + 16_000 >= len(body), 2 * it + 1, body[at : at + 16_000]) for at in range(0, len(body), 16_000))
    return PREFACE + b"".join(head(it) + rest(it) for it in range(count))


def connect(cluster, node):
    host, port = cluster.ingress(node).removeprefix("http://").split(":")
    return socket.create_connection((host, int(port)), 10)


def read_all(client):
    with contextlib.suppress(OSError):
        while client.recv(1 << 20):
            pass


def hang_up(client):
    with contextlib.suppress(OSError):
        client.shutdown(socket.SHUT_RDWR)


def starts_without_bodies(token, count):
    """What a client sends on a new HTTP/2 connection. The first head is remembered, so that each later one takes four bytes."""
    remembered = lambda name, value: bytes([0x40 | name, len(value)]) + value.encode()
    first = remembered(2, "PUT") + b"\x86" + remembered(4, "/v1/workflows/greeter/greet/x") + remembered(23, f"Bearer {token}")
    heads = (frame(1, 4, 2 * number + 1, b"\xc0\x86\xbf\xbe" if number else first) for number in range(count))
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + b"".join(heads)


@story(seconds=35)
def requests_that_never_end_take_bounded_memory(is_control):
    """Each node may have 2 GiB, and gets 80 connections with 8,000 starts whose bodies never come. Control: a wrong token."""
    hello = OneHost("hello", limits=[f"--data={2 << 30}"])
    flight = starts_without_bodies("0" * 32 if is_control else hello.info["client_token"], 8000)
    for node in range(3):
        host, port = hello.ingress(node).removeprefix("http://").split(":")
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            for _ in range(80):
                held.enter_context(socket.create_connection((host, int(port)), 10)).sendall(flight)
                time.sleep(0.1)
        demand(not within(1, lambda: "memory allocation of" in hello.log(node)), f"a client made node-{node} run out of memory")


@story(seconds=35, cores=3)
def a_crowd_that_asks_for_one_large_result_takes_bounded_memory(is_control):
    """Each node may have 1 GiB. The home's, and then another, gets 32,000 polls of a result of 900 KB. Control: 900 bytes."""
    shop, path = OneHost("examples/awkward", limits=[f"--data={1 << 30}"]), "/v1/workflows/home/report/r"
    shop.insist("PUT", f"{path}?wait=false", 900 if is_control else 900_000)
    shop.insist("PUT", f"{path}/signals/approve/1")
    need("the run to end", lambda: shop.ask("GET", path)[0] == 200)
    flight = requests("GET", path, shop.info["client_token"], 8000, b"")
    has_died = lambda: any("memory allocation of" in shop.log(it) for it in range(3))
    home = shop.leader("home/0")
    for node in (home, (home + 1) % 3):
        with contextlib.ExitStack() as held:
            with contextlib.suppress(OSError):
                for _ in range(4):
                    (client := held.enter_context(connect(shop, node))).sendall(flight)
                    threading.Thread(target=read_all, args=[client], daemon=True).start()
                    held.callback(hang_up, client)
            demand(not within(6, has_died), "a node ran out of memory")
    demand(all(shop.insist("GET", path, via=it)[0] == 200 for it in range(3)), "20 s after the crowd has left, the result cannot be had")


@story(seconds=15, cores=3)
def long_requests_whose_clients_hang_up_take_bounded_memory(is_control):
    """Each node may have 512 MiB. A client repeats a start of 60 KB, whose run waits, and hangs up. Control: 60 bytes."""
    shop, path = OneHost("examples/awkward", limits=[f"--data={512 << 20}"]), "/v1/workflows/home/note/n"
    note = "z" * (60 if is_control else 60_000)
    shop.insist("PUT", f"{path}?wait=false", note)
    flight, until = requests("PUT", path, shop.info["client_token"], 100, json.dumps(note).encode()), time.monotonic() + 7
    while time.monotonic() < until:
        with contextlib.suppress(OSError), connect(shop, 0) as client:
            client.sendall(flight)
            time.sleep(0.02)
    demand("memory allocation of" not in shop.log(0), "a node ran out of memory")


@story(seconds=125, cores=5)
def signals_that_were_acknowledged_fit_in_memory_after_a_restart(is_control):
    """Each node may have 2 GiB, and 100 runs are each sent 240 signals of 60 KB. Control: each run ends after its last."""
    hooks = OneHost("examples/any_json", limits=[f"--data={2 << 30}"])
    deaths = lambda: sum(hooks.log(it).count("memory allocation of") for it in range(3))
    until = time.monotonic() + 50

    def fill(run):
        path = f"/v1/workflows/hooks/await/{run}"
        notes = [(f"{path}/signals/note/{it}", "z" * 60_000) for it in range(240)] + [(f"{path}/signals/note/last", "last")] * is_control
        for request in [(f"{path}?wait=false", None), *notes]:
            if (left := until - time.monotonic()) > 0:
                hooks.insist("PUT", *request, via=run % 3, seconds=left)

    def ask_for_little(label, seconds):
        steadily(2, 2 * seconds, lambda it: hooks.ask("PUT", f"/v1/workflows/hooks/take/{label}-{it}", {}, via=it % 3, timeout=6))

    each(fill, range(100), at_once=8)
    ask_for_little("before", 20)
    hooks.stop()
    before = deaths()
    hooks.start_up()
    within(20, hooks.is_well)
    ask_for_little("after", 25)
    demand(deaths() == before, f"with no client left, nodes ran out of memory {deaths() - before} more times after a restart")


@story(seconds=30)
def runs_that_wake_together_and_fetch_much_fit_in_memory(is_control):
    """Each node may have 2 GiB, and 2,000 runs sleep, fetch 500 KB each, and wait. Control: they fetch 500 bytes."""
    shop = OneHost("examples/awkward", limits=[f"--data={2 << 30}"])
    start = lambda run: shop.insist("PUT", f"/v1/workflows/home/hoard/{run}?wait=false", ["zmw", 500 if is_control else 500_000])
    each(start, range(2000), at_once=32)
    has_died = lambda: any("memory allocation of" in shop.log(it) for it in range(3))
    demand(not within(20, has_died), "a node ran out of memory")


def move_the_largest_values(shards, is_control):
    shop = OneHost("examples/awkward", "--shards", str(shards), limits=[f"--data={2 << 30}"])
    path, until = "/v1/workflows/home/hoard", time.monotonic() + 60
    each(lambda run: shop.insist("PUT", f"{path}/{run}?wait=false", ["zsmfsmfw", 900 if is_control else 900_000]), range(3000), at_once=32)
    time.sleep(10)
    each(lambda run: time.monotonic() < until and shop.insist("PUT", f"{path}/{run}/signals/approve/1", seconds=1), range(3000), at_once=32)
    has_died = lambda: any("memory allocation of" in shop.log(it) for it in range(3))
    demand(not within(max(0, until - time.monotonic()), has_died), "a node ran out of memory")


@story(seconds=75, cores=3)
def many_shards_that_all_move_the_largest_values_fit_in_memory(is_control):
    """Each node may have 2 GiB, and 3,000 runs on 8 homes send, fetch and file 900 KB, twice. Control: 900 bytes."""
    move_the_largest_values(8, is_control)


@known_issue("journal/bugs/limits-add-up.md", "a node ran out of memory", by_chance=True)
@story(seconds=75, cores=3)
def a_hundred_shards_on_a_small_node_fit_in_memory(is_control):
    """The same with 32 shards for each of the three services."""
    move_the_largest_values(32, is_control)


@story(seconds=25)
def the_deepest_input_that_is_acknowledged_ends(is_control):
    """JSON of 100 levels, which the workflow wraps once more for an undo. It may be refused. Control: 64 levels, which may not."""
    hooks, path, depth = OneHost("examples/any_json"), "/v1/workflows/hooks/book/deep", 64 if is_control else 100
    status, answer = hooks.insist("PUT", path, json.loads("[" * depth + "]" * depth))
    need(f"an answer other than {status} {answer}", lambda: status in (200, 202, 400), seconds=0)
    demand(status == 200 or not is_control, f"the deepest input that is allowed got {status}")
    if status == 202:
        hooks.insist("POST", f"{path}/cancel")
        hooks.stop()
        hooks.resume()
        status, _ = hooks.insist("GET", f"{path}?wait=true")
        demand(status == 200, "an acknowledged run does not end, though it was cancelled and the cluster restarted")


HOSTS, STRANGER, PORT = ["10.9.0.1", "10.9.0.2", "10.9.0.3"], "10.9.0.9", 7000
ON_THE_PATH = f"""table ip path {{
    chain divert {{ type nat hook output priority -100; ip saddr {HOSTS[0]} ip daddr {HOSTS[2]} tcp dport {PORT} dnat to {STRANGER}; }}
    chain block {{ type filter hook input priority 0; ip saddr {HOSTS[2]} ip daddr {HOSTS[0]} tcp dport {PORT} drop; }}
}}"""
# These follow crates/node/src/net/links.
PROOF_BYTES, ASK_COUNTERS, COUNTERS = 32, b"\x01", 2


def take(link, count):
    taken = b""
    while len(taken) < count:
        if not (more := link.recv(count - len(taken))):
            raise ConnectionError("closed")
        taken += more
    return taken


def is_obeyed(listener, certificate, makes_up_the_proof):
    """Answers a dial of node-0 with what the real node-2 says to the same greeting, and then gives an order.

    None if it does not get as far as giving a proof.
    """
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl._create_unverified_context()
    for context in (server, client):
        context.load_cert_chain(f"{certificate}.pem", f"{certificate}.key")
    dialled, _ = listener.accept()
    dialled.settimeout(10)
    obeyed = None
    with contextlib.suppress(ConnectionError, ssl.SSLError), server.wrap_socket(dialled, server_side=True) as node_0:
        with client.wrap_socket(socket.create_connection((HOSTS[2], PORT), 10, (STRANGER, 0))) as node_2:
            # It comes as one TLS record, and nothing follows until it is answered.
            node_2.sendall(asked := node_0.recv(4096))
            greeting, proof = take(node_2, len(asked)), take(node_2, PROOF_BYTES)
        node_0.sendall(greeting + (os.urandom(PROOF_BYTES) if makes_up_the_proof else proof))
        take(node_0, PROOF_BYTES)
        obeyed = False
        node_0.sendall(struct.pack("<I", 1) + ASK_COUNTERS)
        obeyed = any(take(node_0, *struct.unpack("<I", take(node_0, 4)))[0] == COUNTERS for _ in range(1000))
    return obeyed


@story(seconds=15, needs=["nft"])
def a_certificate_without_the_secret_takes_no_link(is_control):
    """A stranger has m2's certificate, gets m0's dials to m2, and passes m2's proof of the secret on. Control: it makes one up."""
    for host in (*HOSTS, STRANGER):
        subprocess.run(["ip", "addr", "add", f"{host}/32", "dev", "lo"], check=True)
    subprocess.run(["nft", "-f", "-"], input=ON_THE_PATH, text=True, check=True)
    subprocess.run([program("hello"), "init-cluster", ",".join(HOSTS)], check=True)
    with socket.create_server((STRANGER, PORT)) as listener:
        for machine in ("m1", "m2", "m0"):
            spawn(machine, program("hello"), "up", "--dir", machine, "--config", "cluster.toml", "--machine", machine)
            time.sleep(1)
        listener.settimeout(20)
        tries = []
        attempt = lambda: tries.append(is_obeyed(listener, "cluster.certificates/machine-m2", makes_up_the_proof=is_control))
        need("three proofs to be passed on", lambda: attempt() or True in tries or tries.count(False) == 3)
        demand(True not in tries, "a stranger with a certificate and without the secret has node-2's link to node-0")
