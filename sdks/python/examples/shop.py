"""The service of the protocol's example conversations. It uses every part of the SDK, and misuses some on purpose."""

import asyncio
import contextlib
import math
from dataclasses import dataclass, replace
from typing import Any, ClassVar
from uuid import UUID

from tidewater import Call, Cancelled, Failure, Flow, Retry, Service, Signal, State


@dataclass
class Profile:
    retired_fields: ClassVar = ["fax"]

    name: str
    credit: int


shop = Service("shop")
balances = shop.value("balance", int)
profile = shop.value("profile", Profile)
notes = shop.table("notes", unchecked=True)
rooms = shop.counter("rooms")
nights = shop.counter("nights")
seats = shop.pool("seats")
approve = Signal("approve", int)


@shop.handler
async def echo(state: State, value: Any) -> Any:
    return value


@shop.handler
async def ids(state: State) -> tuple[str, str, str | None]:
    return state.key, state.run_id, state.step_id


@shop.handler
async def deposit(state: State, amount: int) -> int:
    total = (await state.get(balances) or 0) + amount
    state.set(balances, total)
    if total < 0:
        raise Failure("overdrawn")
    return total


@shop.handler(query=True)
async def balance(state: State) -> int:
    return await state.get(balances) or 0


@shop.handler
async def enrol(state: State, who: Profile) -> None:
    state.set(profile, who)


@shop.handler
async def rename(state: State, name: str) -> None:
    known = None
    with contextlib.suppress(Exception):
        known = await state.get(profile)
    state.set(profile, replace(known, name=name) if known else Profile(name, 0))


@shop.handler
async def note(state: State, entry: tuple[str, Any]) -> Any:
    name, value = entry
    before = await state.get(notes[name])
    if value is None:
        state.delete(notes[name])
    else:
        state.set(notes[name], value)
    return before


@shop.handler
async def compare(state: State, names: tuple[str, str]) -> list[Any]:
    found = await asyncio.gather(*(state.get(notes[name]) for name in names))
    return [*found, await state.get(balances)]


@shop.handler
async def scribble(state: State) -> Any:
    written = [1]
    state.set(notes["a"], written)
    written.append(2)
    (await state.get(notes["a"]) or []).append(3)
    return await state.get(notes["a"])


@shop.handler
async def book(state: State, count: int) -> int:
    if not await state.take(rooms, count, of=10):
        raise Failure("full", retryable=True)
    return await state.used(rooms)


@shop.handler
async def release(state: State, count: int) -> None:
    state.give_back(rooms, count)


@shop.handler
async def stay(state: State, night: str) -> bool:
    return await state.take(nights[night], of=2)


@shop.handler
async def seat(state: State, wanted: int | list[int]) -> list[int] | bool | None:
    if isinstance(wanted, int):
        return await state.take_any(seats, wanted, of=100)
    return await state.take_these(seats, wanted)


@shop.handler
async def unseat(state: State, held: list[int]) -> int:
    state.put_back(seats, held)
    return await state.taken(seats)


@shop.handler
async def decline(state: State) -> None:
    state.set(balances, 0)
    raise Failure("declined", keep_writes=True)


@shop.handler
async def crash(state: State) -> None:
    raise RuntimeError("boom")


@shop.handler(name="look-up", reads_outside=True)
async def look_up(state: State) -> None:
    raise ConnectionError("boom")


@shop.handler(name="not-a-number")
async def not_a_number(state: State) -> float:
    return math.nan


@shop.handler
async def hang(state: State) -> None:
    await asyncio.Event().wait()


async def call_gateway(who: Profile) -> str:
    if who.name == "timeout":
        raise TimeoutError("boom")
    if who.name == "hang":
        await asyncio.Event().wait()
    if who.name == "refuse":
        raise Failure("refused")
    return "approved"


async def close_charge(who: Profile, call: Call) -> str:
    return "restored" if call.after_restore else "closed"


async def record_charge(state: State, who: Profile, status: str) -> str:
    state.set(balances, who.credit)
    return status


def send_mail(address: str, call: Call) -> tuple[str, str | None]:
    return call.key, call.idempotency_key


charge = shop.at_most_once("charge", call=call_gateway, resolve=close_charge, record=record_charge)
mail = shop.idempotent("mail", call=send_mail, attempts=3)


@shop.workflow(expose=True, signals=[approve])
async def order(flow: Flow, count: int) -> int:
    return await flow.chain(count, retry=Retry()).step(book, key=flow.id, undo=release).step(deposit, key=flow.id)


@shop.workflow
async def both(flow: Flow) -> list[str]:
    async def twice(word: str) -> Any:
        return await flow.call(echo, await flow.call(echo, word, key=flow.id), key=flow.id)

    return list(await asyncio.gather(twice("a"), twice("b")))


@shop.workflow
async def approval(flow: Flow) -> int | None:
    try:
        async with asyncio.timeout(60):
            return await flow.signal(approve)
    except TimeoutError:
        return None


@shop.workflow
async def quorum(flow: Flow) -> list[int]:
    try:
        async with asyncio.timeout(60):
            return list(await asyncio.gather(flow.signal(approve), flow.signal(approve)))
    except TimeoutError:
        return [await flow.signal(approve)]


@shop.workflow
async def careless(flow: Flow) -> None:
    _mail, approved = map(asyncio.ensure_future, [flow.call(mail, "ada", key=flow.id), flow.signal(approve)])
    await approved
    raise Failure("no luck")


@shop.workflow
async def hurry(flow: Flow) -> Any:
    was_in_time = False
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(1):
            await flow.call(book, 1, key=flow.id, undo=release)
            was_in_time = True
    return await flow.call(echo, was_in_time, key=flow.id)


@shop.workflow
async def linger(flow: Flow) -> int:
    await flow.call(echo, key=flow.id)
    async with asyncio.timeout(60):
        await flow.call(mail, "ada", key=flow.id)
        return await flow.signal(approve)


@shop.workflow
async def nap(flow: Flow) -> tuple[int, float, UUID]:
    await asyncio.sleep(1.5)
    return round(flow.now().timestamp() * 1000), flow.random(), flow.uuid()


@shop.workflow
async def family(flow: Flow, count: int) -> int:
    await flow.spawn(nap, id=f"{flow.id}-nap")
    return await flow.child(order, count, id=f"{flow.id}-order")


@shop.workflow
async def saga(flow: Flow) -> str:
    flow.undo_with(release, 1, key=flow.id)
    try:
        await flow.accounted_for().call(book, 1, key=flow.id)
    except Failure as failure:
        if not failure.in_doubt:
            raise
        await flow.compensate()
        return "undone"
    return "booked"


@shop.workflow
async def reword(flow: Flow) -> int:
    try:
        return await flow.call(book, 1, key=flow.id)
    except Failure as failure:
        raise Failure("no luck") from failure


@shop.workflow
async def tidy(flow: Flow) -> None:
    try:
        await asyncio.sleep(60)
    except Cancelled:
        await flow.shielded().call(echo, flow.is_cancelled, key=flow.id)
        raise


@shop.workflow
async def patchy(flow: Flow) -> tuple[bool, bool]:
    flow.retire_patch("old")
    await flow.call(echo, flow.patched("new"), key=flow.id)
    return flow.patched("new"), flow.was_patched("gone")


@shop.workflow
async def tally(flow: Flow, total: int) -> None:
    await flow.continue_as(total + await flow.signal(approve))


@shop.workflow
async def fetch(flow: Flow) -> str:
    find_profile = Service.elsewhere("shop").step("echo", type(None), Profile)
    return (await flow.call(find_profile, key=flow.id)).name


@shop.workflow
async def unwritable(flow: Flow) -> float:
    return math.nan


@shop.workflow
async def broken(flow: Flow) -> None:
    raise RuntimeError("boom")


@shop.workflow
async def stuck(flow: Flow) -> None:
    await asyncio.Event().wait()
