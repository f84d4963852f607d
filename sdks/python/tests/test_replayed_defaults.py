import itertools
import time
import uuid
from dataclasses import dataclass

import pytest
from stand_in import connected
from test_round_trips import as_dataclass, as_model

from tidewater import Service, Signal


def as_post_init(kind, factory):
    @dataclass
    class Order:
        ticket: kind | None = None

        def __post_init__(self):
            self.ticket = factory() if self.ticket is None else self.ticket

    return Order


def service_of(order):
    service, note = Service("s"), Signal("note", order)
    fetch = Service.elsewhere("other").step("fetch", None, list[order])

    @service.workflow(signals=[note])
    async def w(flow, first: order):
        orders = [first, await flow.signal(note), *await flow.call(fetch, key="k")]
        return [str(it.ticket) for it in orders]

    return service


async def live_and_replayed(order, stored):
    activations = [[1000, False, results] for results in ([], [[1, True, stored]], [[2, True, [stored] * 2]])]
    async with connected(service_of(order)) as link:
        _, live = await link.ask(1, ["start", "s/w", "w", "0" * 32, stored, [], activations[:1]])
        for activation in activations[1:]:
            live += (await link.ask(1, ["activate", activation]))[1]
        patches = [it[1] for commands in live for it in commands if it[0] == "patch"]
        idle = [1000, False, []]
        _, replayed = await link.ask(2, ["start", "s/w", "w", "0" * 32, stored, patches, [*activations, idle]])
    return live[2][-1], replayed[2][-1], patches


@pytest.mark.parametrize("declare", [as_dataclass, as_model, as_post_init])
@pytest.mark.parametrize(("kind", "factory"), [(uuid.UUID, uuid.uuid4), (int, itertools.count().__next__)])
async def test_a_stored_value_that_lacks_a_field_with_a_changing_default_reads_alike_twice(declare, kind, factory):
    live, replayed, _ = await live_and_replayed(declare(kind, factory), {})
    assert (live, len(set(live[1]))) == (replayed, 4)


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
async def test_a_default_from_a_coarse_clock_is_journaled_and_a_filled_field_is_not(declare):
    order = declare(int, lambda: int(time.time() // 86_400))
    assert [len((await live_and_replayed(order, stored))[2]) for stored in ({}, {"ticket": 1})] == [3, 0]
