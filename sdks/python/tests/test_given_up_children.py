import asyncio
import contextlib

import pytest
from test_results import FAIL, ok
from test_revocation import live

from tidewater import Failure, Service

other = Service.elsewhere("other")
hotel, flight, fallback = map(other.workflow, ("hotel", "flight", "fallback"))
NO_ROOM = [1, False, FAIL[1]]


async def fall_back(flow):
    with contextlib.suppress(Failure):
        await asyncio.gather(flow.child(hotel, "ada", id="h"), flow.child(flight, "ada", id="f"))
    await flow.child(fallback, "ada", id="b")


async def test_a_child_whose_undos_could_reverse_a_fallback_is_cancelled_before_that_begins():
    assert [it[:2] for it in await live(fall_back, NO_ROOM) if it[0] != "patch"] == [["drop", 2], ["child", 3]]


@pytest.mark.parametrize(("id", "kind"), [("f", "defect"), ("another", "cancelled")])
async def test_joining_a_child_that_was_in_the_way_fails_the_run_and_does_not_cancel_it(id, kind):
    async def code(flow):
        await fall_back(flow)
        await flow.child(flight, "ada", id=id)

    cancelled = {"kind": "cancelled", "reason": "cancelled"}
    [(ending, failure)] = await live(code, NO_ROOM, ok(3), [4, False, cancelled])
    assert (ending, failure["kind"], "`gather`" in failure["reason"]) == ("fail", kind, id == "f")
