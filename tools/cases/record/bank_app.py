"""The application of `storm.py bank`: ledgers to read, serial runs, maps, agents and large bodies, served by Python workers.

A ledger only grows, and each line draws a nonce. So whatever was shown of it must be the beginning of what it holds in the end.
"""

import asyncio
import hashlib
import logging
import random
from dataclasses import dataclass
from typing import Any

from desk_app import add, ask, charge, front, ledger, lines, world
from tidewater import Failure, Flow, Question, Retry, State, View, serve

ASK, SHOWN = Question("ask", str, str), View("shown", str)
texts = ledger.value("texts", str)
PIECES = ["the same words again and again ", '"\\\n\t', "é漢🌊", "0" * 200]


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:12]


@ledger.handler(reads_outside=True)
async def extend(state: State, tag: str) -> str:
    state.set(lines, text := f"{await state.get(lines) or ''}{tag}={random.randbytes(3).hex()} ")
    return text


@front.workflow(expose=True)
async def write(flow: Flow, key: str) -> str:
    return await flow.call(extend, flow.id, key=key)


@front.workflow(expose=True, questions=[ASK], views=[SHOWN])
async def tally(flow: Flow, text: str) -> str:
    while True:
        flow.publish(SHOWN, text)
        asked = await flow.question(ASK)
        text += f"{asked.value}={flow.random():.6f} "
        asked.reply(text)
        if asked.value == "stop":
            return text


@dataclass
class Entry:
    account: str
    does: str


@ledger.handler(reads_outside=True)
async def take_back(state: State, tag: str) -> None:
    state.set(lines, f"{await state.get(lines) or ''}{tag.split(':')[0]}:undo=0 ")


@front.workflow(expose=True, serial_by="account")
async def entry(flow: Flow, it: Entry) -> str:
    line = await flow.call(add, f"{flow.id}:in", key=it.account, undo=take_back)
    if it.does == "fail":
        raise Failure("as planned")
    if it.does == "sleep":
        await asyncio.sleep(0.05)
    if it.does == "charge":
        await flow.call(charge, line, key=flow.id)
    return await flow.call(add, f"{flow.id}:out", key=it.account)


@front.workflow(expose=True)
async def spawner(flow: Flow, entries: list[Entry]) -> list[str]:
    ids = [f"{flow.id}-{number}" for number in range(len(entries))]
    for id, it in zip(ids, entries):
        await flow.spawn(entry, it, id=id)
    return ids


def key_of(item: str) -> str:
    run, number = item.split("-")
    return f"{run}.{int(number) // 50}"


def refuse_some(item: str) -> None:
    if int(item.split("-")[1]) % 7 == 3:
        raise Failure(f"not {item}")


@ledger.handler(reads_outside=True)
async def stamp(state: State, item: str) -> None:
    state.set(lines, f"{await state.get(lines) or ''}{item}:out={random.randbytes(3).hex()} ")
    refuse_some(item)


@world.step(retry=Retry(attempts=None, first_pause=0.05))
async def post(item: str) -> None:
    refuse_some(item)
    await ask("post", item)


@front.workflow
async def errand(flow: Flow, item: str) -> None:
    refuse_some(item)
    for side in ("in", "out"):
        await flow.call(add, f"{item}:{side}", key=key_of(item))


@front.workflow(expose=True)
async def sweep(flow: Flow, plan: Any) -> list[int]:
    items = [f"{flow.id}-{number}" for number in range(plan["items"])]
    step, keyed = {"stamp": (stamp, True), "charge": (charge, True), "post": (post, False), "errand": (errand, False)}[plan["of"]]
    failed = await flow.map(step, items, concurrency=plan["concurrency"], **({"key": key_of} if keyed else {}))
    return sorted(it.index for it in failed)


@world.step(retry=Retry(attempts=None, first_pause=0.05))
async def model(tag: str, context: str) -> list[str]:
    await ask("model", tag, digest(context))
    return [digest(context), "".join(random.choice([*PIECES, random.randbytes(100).hex()]) for _ in range(30))]


@ledger.handler
async def save(state: State, text: str) -> str:
    state.set(texts, text)
    return digest(text)


@ledger.handler(query=True)
async def saved(state: State) -> str:
    return digest(await state.get(texts) or "")


@front.workflow(expose=True)
async def agent(flow: Flow, plan: Any) -> list[list[str]]:
    """Gives a step its whole context in each turn. Returns the digests of what it sent, and of what the step got."""
    context, turns = plan["text"], []
    for turn in range(plan["turns"]):
        got, words = await model(f"{flow.id}/{turn}", context)
        turns.append([digest(context), got])
        edit = random.Random(words)
        a, b = sorted(edit.randrange(len(context) + 1) for _ in "ab")
        changes = [context, context, context[len(words) :], context[:a] + words[:9] + context[a + 9 :], context[b:] + context[a:b] + context[:a]]
        context = edit.choice(changes) + words
        if turn % 4 == 0:
            turns.append([digest(context), await flow.call(save, context, key=flow.id)])
    return [*turns, [digest(context), await flow.call(save, context, key=flow.id)]]


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    serve(front, ledger, world)
