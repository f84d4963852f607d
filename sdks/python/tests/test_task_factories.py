"""A worker keeps to the protocol on a loop whose tasks begin inside `create_task`."""

import asyncio
import contextvars

from stand_in import connected

from tidewater import Failure, Service, State


def eager_for_the_sdk(loop, coro, *, context=None, **options):
    """Stands in for `asyncio.eager_task_factory`, which Python 3.11 lacks."""
    task = asyncio.Task(coro, loop=loop, context=context or contextvars.copy_context(), **options)
    if context:
        outer = asyncio.current_task()
        if outer:
            asyncio.tasks._leave_task(loop, outer)
        loop._ready.pop()._run()
        if outer:
            asyncio.tasks._enter_task(loop, outer)
    return task


shop = Service("shop")
total = shop.value("total", int)


@shop.handler
async def deposit(state: State) -> int:
    state.set(total, balance := (await state.get(total) or 0) + 1)
    return balance


@shop.handler
async def hang(state: State) -> None:
    await asyncio.Event().wait()


async def refuse(address: str) -> None:
    raise Failure("no such address")


shop.idempotent("mail", call=refuse)


def connected_eagerly():
    asyncio.get_running_loop().set_task_factory(getattr(asyncio, "eager_task_factory", eager_for_the_sdk))
    return connected(shop)


def line(*names):
    steps = [[id, f"shop/{name}", f"1.1.{id}/0", None] for id, name in enumerate(names, 1)]
    return ["line", "k", {"rows": {"total": [0]}}, steps]


async def test_the_replies_to_a_line_leave_in_order():
    async with connected_eagerly() as link:
        link.send(0, line("deposit", "deposit", "deposit"))
        for id in 1, 2, 3:
            assert (await link.next(id))[2] == id
            assert not any(link.unread.values())


async def test_a_cancelled_step_is_answered_before_the_rest_of_its_line():
    async with connected_eagerly() as link:
        link.send(0, line("hang", "deposit"))
        assert await link.ask(1, ["cancel"]) == ["cancelled"]
        assert not any(link.unread.values())
        assert (await link.next(2))[2] == 1


async def test_a_call_that_ends_without_waiting_is_answered():
    async with connected_eagerly() as link:
        reply = await link.ask(1, ["call", "shop/mail", "k", "ada", 600_000, "key"])
        assert reply == ["failed", [], {"kind": "terminal", "reason": "no such address"}]
