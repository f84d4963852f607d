"""A call that passes its time limit has its final reply only once its code has really ended."""

import asyncio
import contextlib
import threading

import pytest
from stand_in import connected

from tidewater import Limit, Service

LATE = "`s/export` passed its time limit of 20 ms"
OVERDUE = f"{LATE}, and its code is still running"


def blocking(gate):
    return lambda _: gate.wait() and "exported"


def in_a_pool(gate):
    async def export(_):
        return await asyncio.to_thread(gate.wait) and "exported"

    return export


@pytest.mark.parametrize("form", [blocking, in_a_pool])
async def test_a_call_on_a_thread_is_awaited_and_its_late_answer_counts(form):
    service, gate = Service("s"), threading.Event()
    service.idempotent("export", call=form(gate))
    async with connected(service) as link:
        try:
            assert await link.ask(1, ["call", "s/export", "k", None, 20, "key"]) == ["overdue", OVERDUE, True]
        finally:
            gate.set()
        assert await link.next(1) == ["answer", "exported"]


@pytest.mark.parametrize("limit", [None, Limit(concurrency=1)])
async def test_an_at_most_once_call_is_awaited_only_under_a_limit(limit):
    service, gate = Service("s"), threading.Event()
    service.at_most_once("export", call=blocking(gate), resolve=lambda _: "closed", limit=limit)
    async with connected(service) as link:
        assert await link.ask(1, ["call", "s/export", "k", None, 20, None]) == ["overdue", OVERDUE, bool(limit)]
        gate.set()
        assert await link.next(1) == ["answer", "exported"]


async def test_code_that_outlasts_its_cancellation_is_awaited_and_its_answer_is_not_believed():
    service, gate = Service("s"), asyncio.Event()

    async def export(_):
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        await gate.wait()
        return "declined"

    service.idempotent("export", call=export)
    async with connected(service) as link:
        assert await link.ask(1, ["call", "s/export", "k", None, 20, "key"]) == ["overdue", OVERDUE, True]
        gate.set()
        assert await link.next(1) == ["unclear", LATE]


async def test_an_overdue_call_keeps_no_request_from_running_alone():
    service, gate = Service("s"), threading.Event()
    service.idempotent("export", call=blocking(gate))
    service.idempotent("quick", call=lambda _: "done")
    async with connected(service) as link:
        assert (await link.ask(1, ["call", "s/export", "k", None, 20, "key"]))[0] == "overdue"
        assert await link.ask(2, ["alone", ["call", "s/quick", "k", None, 60_000, "other"]]) == ["begun"]
        assert await link.next(2) == ["answer", "done"]
        gate.set()
