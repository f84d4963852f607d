"""The shop's tests. They need no cluster, and each has a database of its own."""

from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
from tidewater import RunFailed
from tidewater.testing import Simulation

import orders
import outside
from orders import Decision, Declined, Order, OverLimit, Refund

ORDER = Order("1", "ada", 100)


@pytest.fixture
def simulation(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Simulation]:
    monkeypatch.setenv("SHOP_DATABASE", str(tmp_path / "shop.db"))
    risk = {orders.screen: lambda order: order, orders.unscreen: lambda order: None}
    with Simulation(orders.shop, mocks=risk) as simulation:
        yield simulation


def payments() -> list[tuple[object, ...]]:
    return outside.execute("SELECT subject, cents FROM gateway ORDER BY cents DESC")


def statuses() -> list[tuple[object, ...]]:
    return outside.execute("SELECT status FROM orders")


def test_an_order_is_charged_once_and_refunded_once_wherever_a_crash_comes(simulation: Simulation) -> None:
    def scenario(twin: Simulation) -> None:
        for table in "orders", "refunds", "gateway":
            outside.execute(f"DELETE FROM {table}")
        twin.run(orders.place, ORDER)
        twin.client.start(orders.refund, Refund("1", 40, "ada"), id="refund")
        twin.client.signal(orders.refund, orders.decision, Decision("bob", 40), id="refund")
        assert twin.result(orders.refund, id="refund") == "refunded"
        assert (payments(), statuses(), orders.refundable("1")) == ([("ada", 100), ("1", -40)], [("paid",)], 60)

    assert len(simulation.crash_everywhere(scenario)) == 14


def test_a_step_can_be_mocked(simulation: Simulation) -> None:
    with simulation.mock(orders.charge, lambda customer, cents: None):
        simulation.run(orders.place, ORDER)
    assert (payments(), statuses()) == ([], [("paid",)])


def test_a_registered_function_can_be_patched(simulation: Simulation) -> None:
    with mock.patch("outside.mail", return_value=None) as mail:
        simulation.run(orders.place, ORDER)
    mail.assert_called_once_with("ada", "Thank you for order 1.")


def test_a_gateway_that_is_down_for_an_hour_delays_an_order(simulation: Simulation) -> None:
    with mock.patch("outside.charge", side_effect=ConnectionRefusedError):
        simulation.client.start(orders.place, ORDER, id="1")
        simulation.advance(hours=1)
    assert statuses() == [("new",)]
    simulation.result(orders.place, id="1")
    assert (payments(), statuses()) == ([("ada", 100)], [("paid",)])


def test_a_declined_card_fails_its_order_with_the_gateways_code(simulation: Simulation) -> None:
    with pytest.raises(RunFailed) as failed:
        simulation.run(orders.place, Order("1", "mallory", 100))
    assert (failed.value.failure, statuses()) == (Declined("stolen-card"), [("failed",)])


def test_a_customer_over_the_limit_is_told_of_it(simulation: Simulation) -> None:
    refuse, mail = mock.Mock(side_effect=OverLimit(50)), mock.Mock(return_value=None)
    with simulation.mock(orders.screen, refuse), simulation.mock(orders.mail, mail), pytest.raises(RunFailed):
        simulation.run(orders.place, ORDER)
    mail.assert_called_once_with("ada", "You can spend 50 cents at most.")


def test_an_approval_expires_after_three_days(simulation: Simulation) -> None:
    simulation.run(orders.place, ORDER)
    simulation.client.start(orders.refund, Refund("1", 100, "ada"), id="refund")
    simulation.advance(days=2, hours=23)
    assert simulation.client.status(orders.refund, id="refund").state == "running"
    simulation.advance(hours=1)
    assert simulation.client.status(orders.refund, id="refund").output == "expired"


def test_nobody_approves_their_own_refund(simulation: Simulation) -> None:
    simulation.run(orders.place, ORDER)
    simulation.client.start(orders.refund, Refund("1", 100, "ada"), id="refund")
    simulation.client.signal(orders.refund, orders.decision, Decision("ada", 100), id="refund")
    assert simulation.result(orders.refund, id="refund") == "expired"
    assert simulation.client.query(orders.notes_on, key="1") == ["ada cannot approve 100 cents"]


def test_a_handler_alone(simulation: Simulation) -> None:
    simulation.call(orders.add_note, "called back", key="1")
    assert simulation.client.query(orders.notes_on, key="1") == ["called back"]
