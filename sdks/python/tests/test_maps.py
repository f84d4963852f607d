"""Maps and serial workflows: the example, and wrong use. The conformance suite has their behaviour."""

import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tidewater import Flow, Retry, Service, State
from tidewater._map import map_details
from tidewater.testing import Simulation

shop = Service("shop")


@shop.handler
async def count(state: State, item: int) -> None: ...


@shop.step
def unsend(item: int) -> None: ...


@shop.step(undo=unsend)
def send(item: int) -> None: ...


@shop.workflow
async def order(flow: Flow, item: int) -> None: ...


@dataclass
class Event:
    account: str


def test_the_ledger_example_applies_its_events_in_order_and_names_the_failures_of_its_batch() -> None:
    environment = os.environ | {"PATH": os.pathsep.join([os.environ["TIDEWATER_BIN"], os.environ["PATH"]])}
    example = Path(__file__).parents[1] / "examples/ledger.py"
    printed = subprocess.check_output([sys.executable, example], text=True, env=environment).splitlines()
    assert "balances: [100, 0, 30, 0]" in printed
    assert f"failures: {[f'account-{number} would be overdrawn' for number in (0, 1_000, 2_000)]}" in printed


@pytest.mark.parametrize(
    ("step", "key", "retry", "advice"),
    [
        (count, None, None, "needs a key for each item"),
        (count, int, None, "must give a str"),
        (unsend, str, None, "leave `key` out"),
        (send, None, None, "Map a workflow that calls it"),
        (order, None, Retry()._to_wire(), "Retry inside that"),
        (print, None, None, "is no step or workflow"),
    ],
)
def test_a_map_that_cannot_work_is_refused_with_what_to_write(step: object, key: Any, retry: Any, advice: str) -> None:
    with pytest.raises(TypeError, match=advice):
        map_details(step, [1], key, 1, retry)


def test_a_worker_whose_workflow_is_serial_by_a_missing_field_is_refused() -> None:
    events = Service("events")

    @events.workflow(serial_by="acount")
    async def apply(flow: Flow, event: Event) -> None: ...

    server = Path(os.environ["TIDEWATER_BIN"]) / "tidewater"
    with pytest.raises(ValueError, match="has no `acount`; choose among `account`"), Simulation(events, server=server):
        pass


def test_a_function_in_place_of_a_field_is_refused() -> None:
    with pytest.raises(TypeError, match="names a field of the input"):
        Service("events").workflow(serial_by=lambda event: event.account)  # type: ignore[call-overload]
