"""The storm's application, served by Python workers.

A job's input is a small program. All that a run learns (results, signals, times, random numbers) goes on its list `seen`, and that
list goes with every step, call, child, view and output. A ledger step draws a new nonce each time that it runs. So work that was
shown to anybody and then done again leaves two lists that disagree.
"""

import asyncio
import hashlib
import json
import logging
import os
import time
from typing import Any

from tidewater import (
    Call,
    Cancelled,
    Failure,
    Flow,
    Limit,
    Retry,
    Service,
    Signal,
    State,
    View,
    serve,
)

SHARDS = int(os.environ.get("STORM_SHARDS", "2"))
front, back, ledger, stock, world = (Service(name, shards=SHARDS) for name in ("front", "back", "ledger", "stock", "world"))
lines, rooms, seats, holds = ledger.value("lines", str), stock.counter("rooms"), stock.pool("seats"), stock.table("holds", int)
BALLAST, ballast = int(os.environ.get("STORM_BALLAST", "0")), ledger.table("ballast", str)
receipt = world.value("receipt", str)
NOTE, SEEN = Signal("note", str), View("seen", str)
tenants = back.limiter("tenants", Limit(concurrency=2))


def hand_on(message, token):
    return {**message, "hand": f"{message['hand']} {token}".strip()}


def ballast_for(nonce):
    return hashlib.shake_128(nonce.encode()).hexdigest(BALLAST // 2)


async def append(state, sign, message):
    before, nonce = await state.get(lines) or "", os.urandom(3).hex()
    state.set(lines, f"{before}{sign}|{message['tag']}|{nonce}|{message['seen']}|{message['hand']}\n")
    if BALLAST:
        state.set(ballast[nonce], ballast_for(nonce))
    return f"n,{state.key},{before.count(chr(10))},{nonce}"


@ledger.handler(reads_outside=True)
async def add(state: State, message: Any) -> Any:
    return hand_on(message, await append(state, "+", message))


@ledger.handler(reads_outside=True)
async def unadd(state: State, message: Any) -> None:
    await append(state, "-", message)


@ledger.handler(query=True)
async def read(state: State) -> str:
    found = await state.get(lines) or ""
    if BALLAST and found and await state.get(ballast[nonce := found.split("|")[2]]) != ballast_for(nonce):
        raise Failure("a row is lost or changed")
    state.set(lines, found + "+|query#0|0||\n")
    return found


@stock.handler(reads_outside=True)
async def flaky(state: State, message: Any) -> Any:
    if os.urandom(1)[0] < 128:
        raise Failure("planned: busy", retryable=True)
    return message


@stock.handler
async def take(state: State, message: Any) -> Any:
    if not await state.take(rooms, 1, of=6):
        raise Failure("planned: no room")
    return message


@stock.handler
async def untake(state: State, message: Any) -> None:
    state.give_back(rooms, 1)


@stock.handler
async def seat(state: State, message: Any) -> Any:
    if not (got := await state.take_any(seats, 1, of=6)):
        raise Failure("planned: no seat")
    state.set(holds[message["tag"]], got[0])
    return hand_on(message, f"p,{state.key},{got[0]}")


@stock.handler
async def unseat(state: State, message: Any) -> None:
    state.put_back(seats, [await state.get(holds[message["tag"]])])
    state.delete(holds[message["tag"]])


@stock.handler(query=True)
async def count(state: State) -> list[int]:
    return [await state.used(rooms), await state.taken(seats)]


async def ask(verb, message, key=None):
    reader, writer = await asyncio.open_connection("127.0.0.1", 9001)
    try:
        writer.write(json.dumps([verb, message, key]).encode() + b"\n")
        return (await reader.readuntil(b"\n")).decode().strip()
    finally:
        writer.close()


async def resolve(message: Any) -> str:
    return await ask("resolve", message)


async def record(state: State, message: Any, answer: str) -> Any:
    state.set(receipt, answer)
    if not answer.startswith("ok"):
        raise Failure(f"planned: {answer}")
    return hand_on(message, f"o,{message['tag']},{answer}")


def at_most_once(name, **options):
    async def call(message: Any) -> str:
        return await ask(name, message)

    return world.at_most_once(name, call=call, resolve=resolve, record=record, time_limit=3, small_results=True, **options)


def idempotent(name, **options):
    async def send(message: Any, call: Call) -> str:
        return await ask(name, message, call.idempotency_key)

    return world.idempotent(name, call=send, record=record, time_limit=3, small_results=True, **options)


STEPS = {
    "add": (add, unadd), "mark": (add, None), "take": (take, untake), "seat": (seat, unseat), "flaky": (flaky, None),
    "charge": (at_most_once("charge"), None),
    "narrow": (at_most_once("narrow", limit=Limit(concurrency=2)), None),
    "paced": (at_most_once("paced", limit=Limit(rate=5, per=0.5)), None),
    "mail": (idempotent("mail"), None),
    "brief": (idempotent("brief", attempts=2, deadline=0.3), None),
    "book": (at_most_once("book"), idempotent("refund")),
}


def clock(flow):
    return round(flow.now().timestamp() * 1000)


async def do(flow, seen, op):
    match op:
        case ["chain", number, steps]:
            retry = Retry(attempts=4, first_pause=0.02) if any(kind == "flaky" for kind, _ in steps) else None
            chain = flow.chain({"tag": f"{flow.id}#{number}", "seen": " ".join(seen), "hand": ""}, retry=retry)
            for kind, key in steps:
                chain = chain.step(STEPS[kind][0], key=key, undo=STEPS[kind][1])
            seen.extend([*(await chain)["hand"].split(), f"d,{number}"])
        case ["sleep", span]:
            began = clock(flow)
            await flow.sleep(span)
            seen.append(f"t,{began},{clock(flow)},{span}")
        case ["wait", span]:
            began = clock(flow)
            try:
                async with asyncio.timeout(span):
                    seen.append(f"s,{await flow.signal(NOTE)}")
            except TimeoutError:
                seen.append(f"w,{began},{clock(flow)},{span}")
        case ["hurry", span, inner]:
            try:
                async with asyncio.timeout(span):
                    await do(flow, seen, inner)
            except TimeoutError:
                seen.append(f"x,{inner[1]}")
        case ["both", left, right]:
            async with asyncio.TaskGroup() as group:
                group.create_task(do(flow, seen, left)), group.create_task(do(flow, seen, right))
        case ["child", id, ops]:
            output = await flow.child(sub, {"ops": ops, "parent": " ".join(seen)}, id=id)
            seen.append(f"c,{id},{hashlib.md5(output.encode()).hexdigest()[:8]}")
        case ["spawn", id, ops]:
            await flow.spawn(sub, {"ops": ops, "parent": " ".join(seen)}, id=id)
            seen.append(f"b,{id}")
        case ["tell", number, id]:
            try:
                value = f"{flow.id}#{number}~{len(seen)}~{hashlib.md5(' '.join(seen).encode()).hexdigest()[:8]}"
                await flow.send_signal(box, NOTE, value, id=id)
                seen.append(f"told,{id},{value}")
            except Cancelled:
                raise
            except Failure:
                seen.append(f"untold,{id},{value}")
        case ["permit", key, ops]:
            async with flow.acquire(tenants, key=key):
                for inner in ops:
                    await do(flow, seen, inner)
        case ["saga", span, inner]:
            flow.undo_with(unadd, {"tag": f"{flow.id}#{inner[1]}", "seen": " ".join(seen), "hand": ""}, key=inner[2][-1][1])
            await do(flow.accounted_for(), seen, ["hurry", span, inner])
        case ["join", id]:
            output = await flow.child(sub, {"ops": [["chain", 0, [["mark", id], ["charge", id]]], ["sleep", 1.2]]}, id=id, join=True)
            seen.append(f"c,{id},{hashlib.md5(output.encode()).hexdigest()[:8]}")
        case ["bug", mended_at] if time.time() < mended_at:
            raise RuntimeError("a bug, which pauses the run until it is mended")
        case ["fail"]:
            raise Failure(f"planned: <{' '.join(seen)}>")


async def play(flow: Flow, input: Any) -> str:
    seen = [f"r,{int(flow.random() * 1e6)},{clock(flow)}"]
    if "batch" in input:
        flow.label("batch", input["batch"])
    for op in input["ops"]:
        flow.publish(SEEN, " ".join(seen))
        await do(flow, seen, op)
    return " ".join(seen)


options = {"expose": True, "signals": [NOTE], "views": [SEEN]}
job, sub = front.workflow(name="job", **options)(play), back.workflow(name="sub", **options)(play)
few, tick = front.workflow(name="few", limit=Limit(concurrency=3), **options)(play), back.workflow(name="tick", **options)(play)


@back.workflow(**options)
async def box(flow: Flow, input: Any) -> str:
    """Takes signals until one says `stop`, and continues after every third."""
    seen = input["seen"].split()
    for _ in range(3):
        flow.publish(SEEN, " ".join(seen))
        seen.append(f"s,{await flow.signal(NOTE)}")
        if seen[-1].startswith("s,stop"):
            return " ".join(seen)
    await do(flow, seen, ["chain", len(seen), [["mark", flow.id]]])
    await flow.continue_as({"seen": " ".join(seen)})


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    serve(front, back, ledger, stock, world)
