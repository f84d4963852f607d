"""A function that does not fit its place is refused before it can act."""

from dataclasses import dataclass

import pytest
from stand_in import connected

from tidewater import Call, Cluster, Service, Worker


@dataclass
class Order:
    cents: int


def untyped(customer, amount): ...
def typed(customer: str, order: Order): ...
def listed(customer: str, calls: list[Call]): ...
def three(customer, amount, currency): ...
def generator(customer):
    yield


@pytest.mark.parametrize("function", [untyped, typed, listed, three, generator, lambda customer, amount: None])
def test_a_call_that_needs_more_than_one_input_is_refused(function):
    with pytest.raises(TypeError):
        Service("s").idempotent("charge", call=function)
    with pytest.raises(TypeError):
        Service("s").at_most_once("charge", call=lambda _: None, resolve=function)


async def test_a_second_parameter_with_a_default_keeps_it_unless_it_is_for_the_call():
    def hinted(customer, details: Call | None = None):
        return details.key

    service = Service("s")
    service.idempotent("setting", call=lambda customer, amount=None: amount)
    service.idempotent("named", call=lambda customer, call=None: call.key)
    service.idempotent("hinted", call=hinted)
    async with connected(service) as link:
        for name, answer in ("setting", None), ("named", "k"), ("hinted", "k"):
            assert await link.ask(1, ["call", f"s/{name}", "k", "ada", 1000, "key"]) == ["answer", answer]


def logged(function):
    def wrapper(*arguments, **named):
        return function(*arguments, **named)

    return wrapper


async def test_a_function_is_judged_through_wrappers_that_hide_its_parameters():
    class Bank:
        @logged
        def charge(self, customer, call):
            return call.key

    with pytest.raises(TypeError, match="`amount`, a parameter of `untyped`"):
        Service("s").idempotent("charge", call=logged(logged(untyped)))
    service = Service("s")
    service.idempotent("setting", call=logged(lambda customer, amount=5: amount))
    service.idempotent("method", call=Bank().charge)
    async with connected(service) as link:
        for name, answer in ("setting", 5), ("method", "k"):
            assert await link.ask(1, ["call", f"s/{name}", "k", "ada", 1000, "key"]) == ["answer", answer]


def test_a_handler_or_a_workflow_whose_first_parameter_is_its_input_is_refused():
    async def place(order: Order) -> None: ...

    for declare, given in (Service("s").handler, "State"), (Service("s").workflow, "Flow"):
        with pytest.raises(TypeError, match=f"`order`, a parameter of `place`, would be given a `{given}`"):
            declare(place)


@pytest.mark.parametrize("result", [bytes, complex, dict[tuple[int, int], str], list[Exception]])
def test_a_result_that_json_cannot_hold_keeps_the_worker_from_starting(result):
    def fetch(url: str) -> result: ...

    service = Service("s")
    service.idempotent("fetch", call=fetch)
    with pytest.raises(TypeError):
        Worker(service, cluster=Cluster(worker_addresses=["127.0.0.1:1"], worker_token="t"))
