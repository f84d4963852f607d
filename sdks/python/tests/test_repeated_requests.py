"""A request that is sent again by a build whose type has gained or lost a default."""

import os
from dataclasses import dataclass
from pathlib import Path

import pytest

from tidewater import Conflict, Flow, Service, Signal
from tidewater.testing import TemporaryCluster


@dataclass
class Order:
    item: str
    speed: str = "standard"


shop, amend, never = Service("shop"), Signal("amend", Order), Signal("never")


@shop.workflow(expose=True, signals=[amend, never])
async def order(flow: Flow, _: Order) -> None:
    await flow.signal(never)


@pytest.fixture(scope="module")
def client():
    with TemporaryCluster(shop, flush_ms=0, server=Path(os.environ["TIDEWATER_BIN"], "tidewater")) as cluster:
        yield cluster.client


@pytest.mark.parametrize("step", [1, -1])
def test_a_repeat_joins_if_it_differs_only_by_a_default(client, step):
    untyped, id = (Service.elsewhere("shop").workflow("order"), Signal("amend", object)), str(step)

    def send(workflow, signal, value):
        client.start(workflow, value, id=id)
        client.signal(workflow, signal, value, id=id, signal_id="a")

    for request in [(*untyped, {"item": "tea"}), (order, amend, Order("tea"))][::step]:
        send(*request)
    with pytest.raises(Conflict):
        client.start(order, Order("tea", "express"), id=id)
    with pytest.raises(Conflict):
        client.signal(order, amend, Order("tea", "express"), id=id, signal_id="a")
