"""The application of `storm.py desk`: questions, streams, plain steps and runs that need repair, served by Python workers.

A ledger step and each try of a plain step draw a nonce, so work that was shown and then done again leaves two that disagree.
"""

import asyncio
import json
import logging
import os
import random
import time
from typing import Any

from tidewater import (
    Failure,
    Flow,
    Question,
    Retry,
    Service,
    State,
    Step,
    Stream,
    current_call,
    serve,
)

SHARDS = int(os.environ.get("STORM_SHARDS", "2"))
front, ledger, world = (Service(name, shards=SHARDS) for name in ("front", "ledger", "world"))
lines = ledger.value("lines", str)
ASK, LOG = Question("ask", Any, str), Stream("log", str)
WORDS = 4


@ledger.handler(reads_outside=True)
async def add(state: State, tag: str) -> str:
    line = f"{tag}={os.urandom(3).hex()}"
    state.set(lines, f"{await state.get(lines) or ''}{line} ")
    return line


@ledger.handler(query=True)
async def read(state: State) -> str:
    return await state.get(lines) or ""


@ledger.handler
async def fragile(state: State, mended_at: float) -> str:
    if time.time() < mended_at:
        raise RuntimeError("a defect")
    return "own"


async def ask(verb: str, tag: str, key: str = "") -> str:
    reader, writer = await asyncio.open_connection("127.0.0.1", 9001)
    try:
        writer.write(json.dumps([verb, tag, key]).encode() + b"\n")
        return (await reader.readuntil(b"\n")).decode().strip()
    finally:
        writer.close()


def at_most_once(name: str) -> Step[str, str]:
    async def call(tag: str) -> str:
        return await ask("charge", tag)

    async def resolve(tag: str) -> str:
        return await ask("resolve", tag)

    return world.at_most_once(name, call=call, resolve=resolve, time_limit=3, small_results=True)


charge, tip = at_most_once("charge"), at_most_once("tip")


@world.step(retry=Retry(attempts=None, first_pause=0.05))
async def compose(tag: str) -> str:
    nonce, call = os.urandom(3).hex(), current_call()
    await ask("compose", tag, call.idempotency_key)
    for number in range(WORDS):
        call.emit(LOG, f"{tag}/{nonce}/{number}")
        await asyncio.sleep(random.choice([0, 0.01, 0.05]))
        if random.random() < 0.04:
            raise ConnectionError("the model has hung up")
    return nonce


@world.step(deadline=0.3)
async def dawdle(tag: str) -> str:
    await asyncio.sleep(random.choice([0.1, 0.27, 0.29, 20]))
    return await ask("dawdle", tag, current_call().idempotency_key)


@world.step
async def gate(tag: str) -> str:
    if await ask("gate", tag) == "shut":
        raise Failure("the gate is shut")
    return "open"


async def work(flow: Flow, kind: str, tag: str) -> str:
    line = await flow.call(add, tag, key=flow.id)
    if kind == "charge":
        return f"{line},{await flow.call(charge, line, key=tag)}"
    if kind == "compose":
        return f"{line},{await compose(line)}"
    if kind == "dawdle":
        try:
            return f"{line},{await dawdle(line)}"
        except TimeoutError:
            return f"{line},late"
    return line


@front.workflow(expose=True, questions=[ASK], streams=[LOG])
async def desk(flow: Flow, count: int) -> int:
    """Each question leaves a line in the ledger, and its answer in the stream."""
    while True:
        asked = await flow.question(ASK)
        kind, count = asked.value["kind"], count + 1
        answer = await work(flow, kind, asked.value["tag"])
        flow.emit(LOG, answer)
        (asked.refuse if kind == "refuse" else asked.reply)(answer)
        if kind == "stop":
            return count
        if kind == "continue":
            await flow.continue_as(count)


@front.workflow(expose=True, questions=[ASK], streams=[LOG])
async def order(flow: Flow, plan: Any) -> dict[str, str]:
    """Gets stuck, pauses and fails as its plan and the gateway say."""
    seen = {"line": await flow.call(add, "line", key=flow.id)}
    flow.emit(LOG, seen["line"])
    seen["charge"] = await flow.call(charge, f"{flow.id}.charge", key=flow.id)
    if plan["asks"]:
        asked = await flow.question(ASK)
        seen["asked"] = asked.value["tag"]
        asked.reply(seen["charge"])
    seen["words"] = await compose(flow.id)
    seen["fragile"] = await flow.call(fragile, plan["mended_at"], key=flow.id)
    await gate(flow.id)
    seen["tip"] = await flow.call(tip, f"{flow.id}.tip", key=flow.id)
    flow.emit(LOG, json.dumps(seen))
    return seen


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    serve(front, ledger, world)
