"""`Simulation`: mocks, skipped time and crashes, on the simulated nodes."""

import asyncio
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from tidewater import Failure, Flow, Retry, RunFailed, Service, Signal, State, current_call
from tidewater.testing import Simulation, Stuck

SERVER = Path(os.environ["TIDEWATER_BIN"], "tidewater")

shop = Service("shop")
visits, approval = shop.value("visits", int), Signal("approval")
outside: list[object] = []


class Declined(Failure):
    pass


@shop.step
def charge(customer: str, cents: int) -> str:
    outside.append((customer, cents, current_call().idempotency_key))
    return "real"


@shop.step
async def mail(text: str) -> None:
    outside.append(text)


def send_parcel(customer: str) -> str:
    outside.append(customer)
    return "real"


ship = shop.idempotent("ship", call=send_parcel)
wire = shop.at_most_once("wire", call=send_parcel, resolve=send_parcel)
screen = Service.elsewhere("risk").step("screen", str, bool)


@Service.elsewhere("risk").function(retry=Retry(1))
def score(customer: str, cents: int) -> int:
    raise NotImplementedError


@shop.handler
async def count(state: State, step: int) -> int:
    if step < 0:
        raise Declined("down")
    state.set(visits, total := (await state.get(visits) or 0) + step)
    return total


@shop.workflow(expose=True)
async def buy(flow: Flow, customer: str) -> list[object]:
    first = await flow.call(count, 1, key=customer)
    receipt = await charge(customer, 5)
    await flow.sleep(0.1)  # So the receipt is saved before the next step, and a crash after that cannot lose it.
    return [first, receipt, await flow.call(count, 1, key=customer)]


@shop.workflow(expose=True)
async def deliver(flow: Flow, customer: str) -> str:
    return await flow.call(ship, customer, key=customer)


@shop.workflow(expose=True)
async def vet(flow: Flow, customer: str) -> list[object]:
    return [await flow.call(screen, customer, key=customer), await score(customer, cents=5)]


@shop.workflow(expose=True, signals=[approval])
async def remind(flow: Flow, days: int) -> str:
    for day in range(days):
        try:
            async with asyncio.timeout(86_400):
                await flow.signal(approval)
                return "approved"
        except TimeoutError:
            await mail(f"day {day + 1}")
    return "expired"


@shop.workflow(expose=True, signals=[approval])
async def wait(flow: Flow, has_bug: bool) -> None:
    if has_bug:
        raise KeyError("typo")
    await flow.signal(approval)


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    outside.clear()
    with Simulation(shop, server=SERVER) as simulation:
        yield simulation


def test_skipped_time_stops_at_each_timer_and_at_none_that_is_later(simulation: Simulation) -> None:
    simulation.client.start(remind, 3, id="a")
    began = simulation.advance()
    assert (simulation.advance(days=2, hours=23) - began).days == 2
    assert (outside, simulation.client.status(remind, id="a").state) == (["day 1", "day 2"], "running")
    simulation.advance(hours=1)
    assert (outside[2:], simulation.client.status(remind, id="a").output) == (["day 3"], "expired")
    assert [run.id for run in simulation.client.runs(workflow=remind)] == ["a"]


def test_a_signal_between_two_skips_is_taken(simulation: Simulation) -> None:
    simulation.client.start(remind, 3, id="a")
    simulation.advance(days=1, hours=1)
    simulation.client.signal(remind, approval, None, id="a")
    assert (simulation.result(remind, id="a"), outside) == ("approved", ["day 1"])


def test_a_timer_that_fires_while_the_runs_are_looked_at_is_not_missed() -> None:
    bedroom = Service("bedroom")

    @bedroom.workflow(expose=True)
    async def doze(flow: Flow) -> str:
        for milliseconds in range(40, 200):
            await flow.sleep(milliseconds / 1000)
        return "awake"

    with Simulation(bedroom, server=SERVER) as simulation:
        assert [simulation.run(doze) for _ in range(3)] == ["awake"] * 3


def test_a_run_skips_its_own_sleeps_and_backoffs(simulation: Simulation) -> None:
    with simulation.mock(mail, mock.AsyncMock(side_effect=[OSError] * 12 + [None] * 30)):
        assert simulation.run(remind, 30) == "expired"
    assert simulation.steps == ["shop/mail"] * 42


def test_a_schedule_fires_in_skipped_time(simulation: Simulation) -> None:
    simulation.client.put_schedule(deliver, "ada", id="nightly", cron="0 3 * * *")
    simulation.advance(days=3)
    assert outside == ["ada"] * 3


def test_time_is_skipped_past_a_call_that_the_test_holds_open(simulation: Simulation) -> None:
    release = threading.Event()
    with simulation.mock(ship, lambda _: str(release.wait())):
        simulation.client.start(deliver, "ada", id="held")
        simulation.client.start(remind, 1, id="a")
        simulation.advance(days=2)
        assert simulation.client.status(remind, id="a").output == "expired"
        release.set()
        assert simulation.result(deliver, id="held") == "True"


def test_a_run_that_cannot_end_says_why_and_does_not_hang(simulation: Simulation) -> None:
    with pytest.raises(Stuck, match="waits for signal `approval`"):
        simulation.run(wait, False)
    with pytest.raises(Stuck, match=r"is paused.*KeyError"):
        simulation.run(wait, True)
    with pytest.raises(Stuck, match=r"is paused.*risk/screen"):
        simulation.run(vet, "ada")
    with simulation.mock(charge, lambda *_: {}["id"]), pytest.raises(Stuck, match=r"failed 100 times.*KeyError"):
        simulation.run(buy, "ada")


def test_a_client_that_gives_no_id_starts_a_new_run_each_time(simulation: Simulation) -> None:
    assert [simulation.client.run(buy, "ada") for _ in range(2)] == [[1, "real", 2], [3, "real", 4]]


def test_a_handler_runs_by_itself(simulation: Simulation) -> None:
    assert [simulation.call(count, 2, key=key) for key in ("ada", "ada", "bob")] == [2, 4, 2]
    with pytest.raises(Declined):
        simulation.call(count, -1, key="ada")


def test_a_mock_takes_the_place_of_a_function_for_its_block(simulation: Simulation) -> None:
    with simulation.mock(charge, lambda customer, cents: f"{customer} {cents}"), simulation.mock(count, lambda _, n: n):
        assert (simulation.run(buy, "ada"), outside) == ([1, "ada 5", 1], [])
    with simulation.mock(charge, mock.Mock(side_effect=Declined("no"))), pytest.raises(RunFailed) as failed:
        simulation.run(buy, "bob")
    assert isinstance(failed.value.failure, Declined)
    assert simulation.run(buy, "ada") == [1, "real", 2]


def test_patching_a_registered_function_takes_effect(simulation: Simulation, monkeypatch: pytest.MonkeyPatch) -> None:
    with mock.patch(f"{__name__}.send_parcel", return_value="patched"):
        assert simulation.run(deliver, "ada") == "patched"
    monkeypatch.setattr(f"{__name__}.send_parcel", lambda _: "set")
    assert (simulation.run(deliver, "ada"), outside) == ("set", [])


def test_another_programs_steps_can_be_mocked() -> None:
    with Simulation(shop, mocks={screen: lambda _: True, score: lambda _, cents: cents}, server=SERVER) as simulation:
        assert simulation.run(vet, "ada") == [True, 5]


@pytest.mark.parametrize(
    ("step", "code", "advice"),
    [
        (send_parcel, print, "is no step"),
        (buy, print, "is no step"),
        (Service("mail").step(send_parcel), print, "Pass its service too"),
        (screen, print, "Give it in `mocks=`"),
        (charge, "paid", "must be a function"),
        (charge, lambda customer: None, "cannot be called as the step's own function is"),
        (count, lambda step: None, "cannot be called as the step's own function is"),
        (wire, print, r"Give a pair: `\(call, resolve\)`"),
    ],
)
def test_a_mock_that_cannot_take_effect_is_an_error(simulation: Simulation, step: Any, code: Any, advice: str) -> None:
    with pytest.raises((TypeError, ValueError), match=advice), simulation.mock(step, code):
        pass


def test_a_scenario_is_crashed_after_each_step_and_its_state_counts_once(simulation: Simulation) -> None:
    charges: list[int] = []

    def scenario(twin: Simulation) -> None:
        outside.clear()
        assert twin.run(buy, "ada") == [1, "real", 2]
        assert len(set(outside)) == 1
        charges.append(len(outside))

    assert len(simulation.crash_everywhere(scenario)) == 6
    assert charges == [1, 1, 1, 2, 2, 1, 1]


def test_the_crash_that_breaks_a_scenario_is_named(simulation: Simulation) -> None:
    def assumes_one_call(twin: Simulation) -> None:
        outside.clear()
        twin.run(buy, "ada")
        assert len(outside) == 1

    with pytest.raises(AssertionError) as failed:
        simulation.crash_everywhere(assumes_one_call)
    assert failed.value.__notes__ == ["This was with a crash of the nodes after attempt 1 of `shop/charge`."]
    with pytest.raises(AssertionError, match="ran no step"):
        simulation.crash_everywhere(lambda _: simulation.run(buy, "ada"))


def test_a_crash_of_the_nodes_discards_a_result_that_was_passed_on(simulation: Simulation) -> None:
    with simulation.crash_after(count):
        assert simulation.client.run(buy, "ada", id="a") == [1, "real", 2]
    assert simulation.steps == ["shop/count", "shop/count", "shop/charge", "shop/count"]
    with pytest.raises(AssertionError, match="nothing crashed"), simulation.crash_after(mail):
        simulation.run(buy, "ada")


def test_a_deploy_replays_the_runs_under_way_on_the_new_code(simulation: Simulation) -> None:
    changed = Service("shop")
    changed.step(name="mail")(lambda text: None)

    @changed.workflow(name="remind", expose=True, signals=[approval])
    async def unpatched(flow: Flow, days: int) -> str:
        await mail("welcome")
        return "changed"

    simulation.client.start(remind, 3, id="a")
    simulation.advance(hours=1)
    simulation.deploy(changed)
    with pytest.raises(Stuck, match="is paused"):
        simulation.result(remind, id="a")
    assert simulation.run(unpatched, 3) == "changed"
