import asyncio
import contextlib

import pytest
from stand_in import connected, start
from test_results import FAIL, call, ok, vote, wrapped
from test_workflows import decide, step

from tidewater import Failure, Service

PATCH = ["patch", "tidewater.revocation", False]
RETURN = ["return", None]


def hold(flow):
    return flow.call(step, key="k", undo=step)


async def live(code, *results):
    """The last decision of a run that is not being replayed."""
    service = Service("s")
    service.workflow(name="w")(code)
    async with connected(service) as link:
        reply = await link.ask(1, start("s/w"))
        for result in results:
            reply = await link.ask(1, ["activate", [1000, False, [result]]])
        return reply[1][0] if reply[0] == "decision" else reply


async def time_out(*waits):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*waits), 5)


@pytest.mark.parametrize("glimpse", ["done", "cancelled", "exception"])
@pytest.mark.parametrize(("work", "told"), [(hold, "lost"), (wrapped, "lost"), (lambda it: it.signal(vote), "drop")])
async def test_a_glimpse_leaves_a_step_named_and_a_signal_unread(work, told, glimpse):
    async def code(flow):
        task = asyncio.create_task(work(flow))
        await flow.sleep(1)
        getattr(task, glimpse)()
        raise Failure("no")

    assert await live(code, ok(2), ok(1)) == [[told, 2], FAIL]


@pytest.mark.parametrize("other", [asyncio.gather, asyncio.shield, lambda it: asyncio.create_task(asyncio.wait([it]))])
async def test_a_result_that_the_code_awaits_stands_whatever_else_holds_it(other):
    async def code(flow):
        task = asyncio.create_task(hold(flow))
        _abandoned = other(task)
        await flow.sleep(1)
        await task

    assert await live(code, ok(2), ok(1)) == [RETURN]


async def test_a_group_that_succeeds_in_an_abandoned_task_is_named_and_not_undone():
    async def code(flow):
        async def keep():
            async with asyncio.TaskGroup() as group:
                group.create_task(hold(flow))
            await asyncio.Event().wait()

        await asyncio.wait([asyncio.create_task(keep())], timeout=1)

    assert await live(code, ok(2), ok(1)) == [["lost", 2], RETURN]


async def test_a_task_that_catches_its_cancellation_still_passes_its_results_on():
    async def code(flow):
        async def pay():
            await call(flow)
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()

        task = asyncio.create_task(pay())
        await flow.sleep(1)
        task.cancel()
        await task

    assert await live(code, ok(2), ok(1)) == [RETURN]


async def test_a_failed_gather_drops_its_open_hold_before_a_second_try():
    async def code(flow):
        with contextlib.suppress(Failure):
            await asyncio.gather(hold(flow), call(flow))
        await hold(flow)

    assert [it[:2] for it in await live(code, [2, False, FAIL[1]])] == [["drop", 1], ["chain", 3]]


async def test_a_finished_gather_inside_one_that_times_out_is_revoked_by_a_second_try():
    async def code(flow):
        inner = asyncio.gather(hold(flow))
        await time_out(inner, flow.signal(vote))
        await hold(flow)
        await inner

    second_try = ["chain", 4, 0, None, [["other/step", "k", "other/step"]], None]
    assert await live(code, ok(2), ok(1)) == [["drop", 3], PATCH, ["drop", 2], second_try]
    kind, why = await live(code, ok(2), ok(1), ok(4))
    assert (kind, "this result was given up" in why) == ("unfit", True)
    # A journal without the patch has no such drop.
    assert (await decide(code, ok(2), ok(1), ok(4)))[1][-1] == [RETURN]


async def test_a_gather_that_other_code_awaits_outlives_a_failed_one_around_it():
    async def code(flow):
        async def retry():
            with contextlib.suppress(Failure):
                await asyncio.gather(shared, call(flow))
            await hold(flow)

        shared = asyncio.gather(hold(flow))
        await asyncio.wait([shared, asyncio.create_task(retry())])

    assert [it[:2] for it in await live(code, [2, False, FAIL[1]])] == [["chain", 3]]


async def by_cancel(flow):
    task = asyncio.create_task(flow.signal(vote))
    await flow.sleep(1)
    task.cancel()


async def by_group(flow):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(5), asyncio.TaskGroup() as group:
            group.create_task(flow.signal(vote))
            await asyncio.Event().wait()


@pytest.mark.parametrize("give_up", [by_cancel, by_group])
async def test_an_unread_signal_of_a_cancelled_wait_goes_to_the_next_wait(give_up):
    async def code(flow):
        await give_up(flow)
        await flow.signal(vote)

    assert await live(code, ok(2), ok(1)) == [PATCH, ["drop", 2], ["signal", 3, 0, "vote"]]


async def test_a_finished_task_can_be_read_after_it_is_cancelled():
    async def code(flow):
        task = asyncio.create_task(flow.signal(vote))
        await flow.sleep(1)
        task.cancel()
        return task.result()

    assert await live(code, ok(2), ok(1)) == [RETURN]


async def test_a_glimpsed_signal_is_listed_and_not_handed_to_a_successor():
    async def code(flow):
        task = asyncio.create_task(flow.signal(vote))
        await flow.sleep(1)
        assert task.done()
        await flow.continue_as()

    listed = ["patch", "tidewater: lost signals are listed", False]
    assert await live(code, ok(2), ok(1)) == [listed, ["lost", 2], ["continue-as", 0, None]]


async def test_a_generator_that_is_left_early_cleans_up_unless_its_journal_lacks_the_patch():
    async def code(flow):
        async def pages():
            try:
                yield
            finally:
                await call(flow)

        await anext(pages())
        await flow.sleep(1)

    assert [it[0] for it in await live(code)] == ["sleep", "patch", "chain"]
    assert (await decide(code, ok(1)))[1] == [[["sleep", 1, 0, 2000]], [RETURN]]


async def after_a_failed_gather_with_a_child(then):
    reserve = Service.elsewhere("other").workflow("reserve")

    async def code(flow):
        def child(id="first"):
            return flow.child(reserve, {"room": "k"}, id=id)

        with contextlib.suppress(Failure):
            await asyncio.gather(child(), call(flow))
        await then(flow, child)

    commands = await live(code, [2, False, FAIL[1]])
    return [command[0] for command in commands if command[0] != "patch"]


@pytest.mark.parametrize(
    ("then", "expected"),
    [
        (lambda flow, _: hold(flow), ["drop", "chain"]),
        (lambda _, child: child("second"), ["drop", "child"]),
        (lambda flow, _: flow.call(step, key="another", undo=step), ["chain"]),
        (lambda flow, child: asyncio.gather(hold(flow), child()), ["chain", "child"]),
    ],
)
async def test_the_child_of_a_failed_gather_is_given_up_before_a_second_try_unless_it_is_joined(then, expected):
    assert await after_a_failed_gather_with_a_child(then) == expected
