import asyncio
import contextvars
import decimal
import subprocess
import sys
from pathlib import Path

import pytest
from stand_in import connected
from test_workflows import decide

from tidewater import Service, State
from tidewater._exits import run_past_exits


async def test_no_step_of_a_line_sees_the_context_of_another():
    service, customer = Service("s"), contextvars.ContextVar("customer", default="guest")
    precision = decimal.getcontext().prec

    @service.handler
    async def sell(state: State) -> str:
        seen = f"{customer.get()} {decimal.getcontext().prec}"
        customer.set("ada")
        decimal.getcontext().prec = 2
        return seen

    async with connected(service) as link:
        link.send(0, ["line", "k", {}, [[id, "s/sell", f"1.1.{id}/0", None] for id in (1, 2)]])
        assert [await link.next(id) for id in (1, 2)] == [["done", [], f"guest {precision}"]] * 2


@pytest.mark.parametrize("is_hinted", [True, False])
async def test_a_task_that_a_handler_does_not_await_is_logged_whole(is_hinted):
    service, tasks = Service("s"), []
    total = service.value("total", int)

    async def add(state):
        state.set(total, (await state.get(total) or 0) + 1)

    @service.handler
    async def forget(state: State) -> None:
        tasks.append(asyncio.create_task(add(state)))

    async with connected(service) as link:
        hints = {"rows": {"total": []}} if is_hinted else {}
        reply = await link.ask(1, ["step", "s/forget", "k", "1.1.1/0", hints, None])
        if is_hinted:
            assert reply == ["done", [["get", "total", None], ["set", "total", None, 1]], None]
        else:
            assert reply[0] == "read"
            assert await link.ask(1, ["value", []]) == ["done", [["set", "total", None, 1]], None]


async def test_an_exit_in_a_task_of_a_workflow_pauses_only_its_run():
    async def leave():
        raise SystemExit(3)

    async def code(flow):
        await asyncio.create_task(leave())

    assert await decide(code) == ["unfit", "`s/w` raised SystemExit: 3"]


class Panic(BaseException):
    pass


@pytest.mark.parametrize("error", [SystemExit, Panic])
def test_an_exit_or_a_panic_in_a_task_of_a_call_or_a_handler_costs_only_that_request(error):
    async def leave():
        raise error(3)

    async def code(_):
        await asyncio.gather(leave())

    async def ask():
        async with connected(service) as link:
            assert (await link.ask(1, ["call", "s/e", "k", None, 600_000, "key"]))[0] == "unclear"
            assert (await link.ask(2, ["step", "s/code", "k", "1.1.1/0", {}, None]))[2]["kind"] == "defect"

    service = Service("s")
    service.idempotent("e", call=code)
    service.handler(code)
    with asyncio.Runner() as runner:
        run_past_exits(runner.get_loop(), ask())


def test_an_exit_outside_any_request_ends_the_worker():
    async def main():
        asyncio.get_running_loop().call_soon(sys.exit, 3)
        await asyncio.sleep(60)

    with pytest.raises(SystemExit), asyncio.Runner() as runner:
        run_past_exits(runner.get_loop(), main())


@pytest.mark.parametrize("way", ["signal", "sleep", "timeout", "shared", "nested", "gather"])
def test_a_dropped_run_that_catches_everything_is_freed_and_touches_no_other_run(way):
    script = [sys.executable, Path(__file__).with_name("stubborn.py"), way]
    assert subprocess.check_output(script, text=True, timeout=60) == "[('return', None)] 0\n"
