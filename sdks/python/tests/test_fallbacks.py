"""A model may read a stored variant that it lacks as a fallback, but does not write that over it."""

import enum

import pydantic
import pytest
from stand_in import connected

from tidewater import Service, State


class Plan(enum.Enum):
    FREE = "free"
    TRIAL = "trial"

    @classmethod
    def _missing_(cls, value: object) -> "Plan":
        return cls.TRIAL if value == "TRIAL" else cls.FREE


class Account(pydantic.BaseModel):
    plans: list[Plan]


@pytest.mark.parametrize(
    ("stored", "rewrites", "expected"),
    [("team", False, "done"), ("team", True, "unfit"), ("free", True, "done"), ("TRIAL", True, "done")],
)
async def test_only_the_rewriting_of_a_fallback_waits(stored: str, rewrites: bool, expected: str) -> None:
    service = Service("s")
    row = service.value("row", Account)

    @service.handler
    async def touch(state: State) -> None:
        account = await state.get(row)
        if account and rewrites:
            state.set(row, account)

    async with connected(service) as link:
        hints = {"rows": {"row": [{"plans": ["free", stored]}]}}
        assert (await link.ask(1, ["step", "s/touch", "k", "1.1.1/0", hints, None]))[0] == expected
