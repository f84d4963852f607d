"""A parent's id is used again after its retention, so its child, which ended later, runs again. A search then looks for the child.

The retention of an hour passes with every node's clocks at 60 times their speed, by libfaketime. They are true again before the id is
used. It takes about 90 s. Control: the id is not used again.
"""

import glob
import os
import socket
import time

from lab import CONTROL, gate, main, need, note

SPEED = 60


def application(tw, app):
    go = tw.Signal("go", None)

    async def send(life: str) -> None:
        note(life)
        await gate(life)

    ship = app.idempotent("ship", call=send)

    @app.workflow(expose=True, signals=[go])
    async def parcel(flow: tw.Flow, life: str) -> None:
        await (flow.signal(go) if life == "first" else flow.call(ship, life, key=flow.id))

    @app.workflow(expose=True)
    async def order(flow: tw.Flow, life: str) -> None:
        await flow.spawn(parcel, life, id=flow.id)


def restart(lab, env):
    for name in lab.nodes:
        lab.kill_node(name)
    time.sleep(1)
    for name in lab.nodes:
        lab.start_node(name, env)
    lab.wait_until_ready()


def keep_awake(lab, seconds):
    """libfaketime does not shorten the nodes' sleeps, and a long tick counts for little."""
    request = f"GET /v1/workflows/app/order/1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {lab.info['token']}\r\n\r\n".encode()
    links, end = [socket.create_connection(tuple(host.split(":")), 10) for host in lab.hosts], time.monotonic() + seconds
    while time.monotonic() < end:
        [it.sendall(request) for it in links], [it.recv(1 << 16) for it in links], time.sleep(0.0002)
    [it.close() for it in links]


def case(lab):
    lab.start("order", "1", "first")
    need("the parent's end", lambda: lab.ended("order", "1"))
    restart(lab, {**os.environ, "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"+0 x{SPEED}"})
    keep_awake(lab, 2400 / SPEED)
    lab.signal("parcel", "1", "go")
    need("the child's end", lambda: lab.ended("parcel", "1"))
    need("the parent's expiry", lambda: keep_awake(lab, 1) or lab.look("order", "1")["status"] == 404, 300)
    restart(lab, dict(os.environ))
    need("the child's outcome", lambda: lab.ended("parcel", "1"), 0)
    if not CONTROL:
        lab.start("order", "1", "second")
        need("the second child's call", lambda: lab.notes("second"))
    time.sleep(3)
    state = lab.history("parcel", "1")["state"]
    found = {query: [it["state"] for it in lab.runs(f"workflow=app/parcel&{query}")] for query in ("id=1", "state=any", "state=succeeded")}
    return all(set(it) <= {state} for it in found.values()), f"expected searches to agree that the one child is {state}; got {found}"


main(application, case, flags=["--retention-hours", "1", "--election-ms", "10000", "--flush-ms", "0", "--threads", "1"])
