"""`tidewater.testing`, on real nodes, with the shop and a gateway that notes its calls."""

import os
from pathlib import Path
from uuid import uuid4

import httpx
import pytest
from shop import balance, book, crash, deposit, order, release, shop

from tidewater import Cluster, Flow, Service, State
from tidewater.testing import TemporaryCluster

till = Service("till")
receipts = till.value("receipts", list[str])
noted, charged, resolved = [], [], []


@till.handler
async def issue(state: State, total: int) -> list[str]:
    """Each execution adds a receipt of its own, so a result shows which executions still count."""
    issued = [*(await state.get(receipts) or []), uuid4().hex]
    state.set(receipts, issued)
    return issued


@till.handler
async def note(state: State, issued: list[str]) -> list[str]:
    noted.append(issued)
    return issued


def call_gateway(issued: list[str]) -> list[str]:
    charged.extend(issued)
    return issued


def ask_gateway(issued: list[str]) -> list[str]:
    resolved.extend(issued)
    return charged


charge = till.at_most_once("charge", call=call_gateway, resolve=ask_gateway)


@till.workflow(expose=True)
async def buy(flow: Flow, count: int) -> list[str]:
    booked = flow.chain(count).step(book, key=flow.id, undo=release).step(deposit, key=flow.id)
    return await booked.step(issue, key=flow.id).step(note, key=flow.id).step(charge, key=flow.id)


@pytest.fixture(scope="module")
def cluster():
    with TemporaryCluster(shop, till, server=Path(os.environ["TIDEWATER_BIN"], "tidewater")) as cluster:
        yield cluster
    assert not cluster.folder.exists()


def forget_calls():
    for calls in noted, charged, resolved:
        calls.clear()


def setup_function():
    forget_calls()


def test_a_worker_that_dies_after_a_charge_has_it_resolved_and_not_repeated(cluster):
    with cluster.crash_after(charge, of="worker"):
        [receipt] = cluster.client.run(buy, 4, id="worker")
    assert charged == resolved == [receipt]


def test_a_crash_of_the_nodes_rolls_back_a_result_that_was_passed_on(cluster):
    # A host that stalls for a whole flush between two steps saves the first. The outcome must be right then too.
    for id in "abcde":
        with cluster.crash_after(note):
            [receipt] = cluster.client.run(buy, 3, id=id)
        assert noted[-1] == charged == [receipt]
        assert cluster.client.query(balance, key=id) == 3
        if noted[0] != [receipt]:
            return
        forget_calls()
    pytest.fail("no crash discarded a receipt")


def test_a_run_waits_while_its_worker_is_dead(cluster):
    cluster.kill_worker()
    assert cluster.client.start(buy, 5, id="waits").state == "running"
    assert noted == []
    with cluster.crash_after(deposit, of="worker"):
        cluster.restart_worker()
        assert cluster.client.result(buy, id="waits") == charged
    assert cluster.client.query(balance, key="waits") == 5


def test_two_nodes_go_on_while_the_third_is_dead(cluster):
    health = f"{Cluster.load(cluster.folder).ingress[0]}/healthz"
    cluster.kill_node(0)
    with pytest.raises(httpx.ConnectError):
        httpx.get(health, trust_env=False)
    assert cluster.client.run(order, 2, id="two") == 2
    cluster.restart_nodes()
    assert httpx.get(health, trust_env=False).is_success


def test_a_crash_that_never_came_fails_the_test(cluster):
    with pytest.raises(AssertionError, match="`shop/crash` did not run"), cluster.crash_after(crash):
        pass
    with pytest.raises(ValueError, match="a handler or an effect"), cluster.crash_after(buy):
        pass
