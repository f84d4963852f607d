"""A failed `gather`'s child outlasts a fallback with its key, if the workflow cannot succeed without joining it."""

import asyncio
import contextlib

import pytest
from stand_in import connected, start
from test_given_up_children import NO_ROOM, fall_back, fallback, flight, hotel
from test_results import ok
from test_revocation import live
from test_workflows import step

from tidewater import Failure, Service


async def joins_after_fallback(flow):
    try:
        return await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    except Failure:
        return [await flow.child(fallback, "ada", id="b"), await flow.child(flight, "ada", id="f")]


async def joins_on_both_branches(flow):
    guest = "ada"
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, guest, id="h"), flow.child(flight, sorted([guest]), id=f"{flow.id}-f"))
    if await flow.call(step, key=guest, undo=step):
        return await flow.child(flight, sorted([guest]), id=f"{flow.id}-f")
    try:
        return await flow.child(
            flight,
            sorted([guest]),
            id=f"{flow.id}-f",
        )
    except Failure:
        raise Failure("no flight") from None


async def joins_or_fails(flow):
    guest = "ada"
    try:
        await asyncio.gather(flow.child(hotel, guest, id="h"), flow.child(flight, guest, id=guest))
    except Failure:
        if not await flow.child(fallback, guest, id="b"):
            raise
    await flow.child(flight, guest, id=guest)


async def may_return_first(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    if await flow.child(fallback, "ada", id="b"):
        await flow.child(flight, "ada", id="f")


async def may_catch_and_return(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    with contextlib.suppress(Failure):
        await flow.child(fallback, "ada", id="b")
        await flow.call(step, key="notice")
        await flow.child(flight, "ada", id="f")


async def may_catch_the_joins_failure(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")
    try:
        return await flow.child(flight, "ada", id="f")
    except Failure:
        return None


async def may_stop_waiting(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")
    await asyncio.wait([asyncio.create_task(flow.child(flight, "ada", id="f"))], timeout=1)


async def may_take_a_failure_as_a_result(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")
    await asyncio.gather(flow.child(flight, "ada", id="f"), return_exceptions=True)


async def go_on(flow, *, falls_back):
    if falls_back:
        await flow.child(fallback, "ada", id="b")
    await flow.continue_as()


async def may_continue_in_a_later_helper(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")
    await go_on(flow, falls_back=False)
    await flow.child(flight, "ada", id="f")


async def may_continue_in_the_present_helper(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await go_on(flow, falls_back=True)
    await flow.child(flight, "ada", id="f")


async def may_continue_in_another_task(flow):
    async def watch():
        await asyncio.Event().wait()
        await flow.continue_as()

    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    _watch = asyncio.create_task(watch())  # noqa: RUF006
    await flow.child(fallback, "ada", id="b")
    await flow.child(flight, "ada", id="f")


async def may_continue_first(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    if await flow.child(fallback, "ada", id="b"):
        await flow.continue_as()
    await flow.child(flight, "ada", id="f")


async def asks_under_another_id(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")
    await flow.child(flight, "ada", id="g")


async def asks_under_a_random_id(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id=f"{flow.uuid()}"))
    await flow.child(fallback, "ada", id="b")
    await flow.child(flight, "ada", id=f"{flow.uuid()}")


async def asks_under_a_changed_id(flow):
    tries = 0
    while True:
        try:
            return await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id=f"{tries}"))
        except Failure:
            tries += 1
            await flow.child(fallback, "ada", id="b")


async def asks_under_an_id_that_a_list_gives(flow):
    ids = ["f", "g"]
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id=ids[0]))
    ids.reverse()
    await flow.child(fallback, "ada", id="b")
    await flow.child(flight, "ada", id=ids[0])


def named(*prefixes):
    return [it for name, it in globals().items() if name.startswith(prefixes)]


@pytest.mark.parametrize("code", named("joins_"))
async def test_a_child_that_the_code_is_sure_to_join_outlasts_a_fallback(code):
    later, patch = await live(code, NO_ROOM)
    assert (later[1], patch) == (3, ["patch", "tidewater.kept 2", False])


@pytest.mark.parametrize("code", named("may_", "asks_"))
async def test_a_child_that_the_code_may_never_join_is_given_up_before_a_fallback(code):
    assert (await live(code, NO_ROOM))[0] == ["drop", 2]


async def test_a_kept_child_is_joined():
    *_, ending = await live(joins_after_fallback, NO_ROOM, [3, True, "room"], [2, True, "seat"], [4, True, "seat"])
    assert ending == ["return", ["room", "seat"]]


@pytest.mark.parametrize(("code", "is_kept"), [(joins_after_fallback, False), (may_return_first, True)])
async def test_a_replay_follows_its_journal_whatever_code_now_lies_ahead(code, is_kept):
    service, message = Service("s"), start("s/w", NO_ROOM, ok(3))
    service.workflow(name="w")(code)
    message[5] = ["tidewater.revocation", *["tidewater.kept 2"] * is_kept]
    async with connected(service) as link:
        _, decisions = await link.ask(1, message)
    assert (["drop", 2] not in decisions[1]) == is_kept


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Known issue: journal/bugs/retry-cancels-sibling-child.md"
)
async def test_a_child_that_a_helper_has_made_outlasts_a_fallback_and_is_joined():
    async def code(flow):
        await fall_back(flow)
        await flow.child(flight, "ada", id="f")

    assert ["drop", 2] not in await live(code, NO_ROOM)
