import uuid

import pytest
from stand_in import connected
from test_replayed_defaults import as_post_init
from test_round_trips import as_dataclass, as_model

from tidewater import Service


async def read_twice(declare, stored, step="1.1.1/0", padding=0):
    """Gives the tickets that one handler reads from a row, and the row afterwards."""
    service = Service("s")
    row = service.value("row", declare(uuid.UUID, uuid.uuid4))

    @service.handler
    async def look(state):
        return [[str((await state.get(row)).ticket) for _ in range(2)], " " * padding]

    async with connected(service) as link:
        _, uses, (tickets, _) = await link.ask(1, ["step", "s/look", "k", step, {"rows": {"row": [stored]}}, None])
    return set(tickets), next((use[-1] for use in uses if use[0] == "set"), stored)


@pytest.mark.parametrize("declare", [as_dataclass, as_model, as_post_init])
async def test_a_step_stores_the_changing_default_that_it_has_read_for_a_row(declare):
    tickets, stored = await read_twice(declare, {"fee": None})
    assert [{"fee": None, "ticket": it} for it in tickets] == [stored]


@pytest.mark.parametrize("options", [{"step": None}, {"padding": (1 << 20) - 100}])
async def test_no_default_is_stored_by_a_query_or_by_a_step_that_is_near_its_limit(options):
    tickets, stored = await read_twice(as_dataclass, {}, **options)
    assert (len(tickets), stored) == (1, {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: journal/bugs/default-is-made-anew.md")
async def test_two_queries_read_the_same_default_for_a_row():
    first, stored = await read_twice(as_dataclass, {}, step=None)
    assert (await read_twice(as_dataclass, stored, step=None))[0] == first
