"""worker.py, with some more workflows for the cases about backups."""

import hashlib
import random
from dataclasses import dataclass

from tidewater import Failure, Flow, Retry, State, serve
from worker import (
    Payment,
    bank,
    charge,
    fill,
    go,
    order,
    pay,
    resolve_charge,
    send_charge,
    shop,
)

blobs = shop.table("blobs", str)


@shop.workflow(expose=True, signals=[go])
async def basket(flow: Flow, is_random: bool) -> str:
    await flow.signal(go)
    return await flow.child(order, 100, id=str(flow.uuid()) if is_random else flow.id + "-order")


@shop.handler
async def write(state: State, words: list[int]) -> None:
    row, seed, size = words
    if size:
        state.set(blobs[str(row)], random.Random(seed).randbytes(size // 2).hex())
    else:
        state.delete(blobs[str(row)])


@shop.handler
async def read(state: State, row: int) -> str:
    return hashlib.sha256((await state.get(blobs[str(row)]) or "").encode()).hexdigest()


@shop.workflow(expose=True)
async def save(flow: Flow, words: list[int]) -> None:
    await flow.call(write, words, key=str(words[0]))


@shop.workflow(expose=True)
async def digest(flow: Flow, row: int) -> str:
    return await flow.call(read, row, key=str(row))


@shop.workflow(expose=True)
async def insist(flow: Flow, steps: int) -> str:
    for _ in range(steps):
        await flow.call(fill, key="item")
    forever = Retry(attempts=None, first_pause=0.3, longest_pause=0.3)
    return await flow.call(pay, Payment(flow.id, "march", 100), key=flow.id, retry=forever)


@shop.workflow
async def one_try(flow: Flow, run: str) -> str:
    return await flow.call(pay, Payment(run, "march", 100), key=run)


@shop.workflow(expose=True, signals=[go])
async def collect(flow: Flow, tries: int) -> str:
    for number in range(tries - 1):
        try:
            return await flow.child(one_try, flow.id, id=f"{flow.id}-{number}")
        except Failure:
            await flow.signal(go)
    return await flow.child(one_try, flow.id, id=f"{flow.id}-last")


@shop.workflow(expose=True, signals=[go])
async def fulfil(flow: Flow, run: str) -> str:
    if not await flow.signal(go):
        raise Failure("withdrawn")
    return await flow.call(charge, Payment(run, "order", 100), key=run)


@shop.workflow(expose=True)
async def place(flow: Flow, _: int) -> None:
    await flow.spawn(fulfil, flow.id, id=flow.id + "-rest")


@dataclass
class Item:
    invoice: str
    note: str | None = None


@dataclass
class Bundle:
    run: str
    items: list[Item]
    amount: int


def send_bundle(bundle: Bundle) -> str:
    return send_charge(Payment(bundle.run, bundle.items[0].invoice, bundle.amount))


def resolve_bundle(bundle: Bundle) -> str:
    return resolve_charge(Payment(bundle.run, bundle.items[0].invoice, bundle.amount))


charge_bundle = bank.at_most_once("bundle", call=send_bundle, resolve=resolve_bundle)


@shop.workflow(expose=True)
async def settle(flow: Flow, amount: int) -> str:
    return await flow.call(charge_bundle, Bundle(flow.id, [Item("march")], amount), key=flow.id)


serve(bank, shop)
