"""Programs that the release 6fd6bd7e runs, and that later changes to the SDK once broke."""

import asyncio
from dataclasses import dataclass

import pytest
from test_results import call, ok
from test_revocation import live

from tidewater import Failure
from tidewater._failure import to_wire

REFUSAL = {"kind": "terminal", "reason": "no"}


async def under_timeout(work, seconds):
    async with asyncio.timeout(seconds):
        await work


@pytest.mark.parametrize("limit", [asyncio.wait_for, under_timeout])
async def test_a_limit_times_out_after_its_work_has_handled_a_failed_group(limit):
    async def work(flow):
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(call(flow))
        except* Failure:
            await flow.sleep(100)

    async def code(flow):
        try:
            await limit(work(flow), 5)
        except TimeoutError:
            return "expired"

    assert (await live(code, [2, False, REFUSAL], ok(1)))[-1] == ["return", "expired"]


def test_a_dataclass_of_failure_inherits_no_defaults():
    @dataclass
    class Declined(Failure):
        reason: str
        kind: str
        keep_writes: bool
        in_doubt: bool
        code: int

    assert to_wire(Declined("no", "terminal", False, False, 51)) == REFUSAL
