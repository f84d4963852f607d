"""Declaring plain steps, their arguments, and the classes of failures. The conformance suite runs them on nodes."""

from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pytest

from tidewater import BadValue, Call, Failure, Retry, Service, current_call
from tidewater._arguments import Arguments
from tidewater._failure import from_wire, to_wire
from tidewater._json import LossyValue


@dataclass
class Line:
    item: str
    price: Decimal


def quote(customer: str, cents: int = 5, *lines: Line, note: str = "", **tags: int) -> tuple[object, ...]:
    return customer, cents, lines, note, tags


@pytest.mark.parametrize(
    ("positional", "named", "length"),
    [
        (("ada",), {}, 1),
        ((), {"cents": 7, "customer": "ada"}, 2),
        (("ada", 1, Line("tea", Decimal("1.10"))), {}, 3),
        (("ada",), {"note": "gift"}, 4),
        (("ada",), {"rank": 2}, 5),
    ],
)
def test_a_function_gets_the_arguments_that_a_direct_call_would_give_it(
    positional: Any, named: Any, length: int
) -> None:
    arguments = Arguments(quote)
    codec = arguments.codec(writes_unset=False)
    sent = codec.write(arguments.pack(positional, named), 0)
    given: Any = arguments.unpack(codec.read(sent))
    assert (quote(*given[0], **given[1]), len(sent)) == (quote(*positional, **named), length)


def test_arguments_that_do_not_fit_are_refused_by_name() -> None:
    arguments = Arguments(quote)
    codec = arguments.codec(writes_unset=False)
    with pytest.raises(TypeError, match="missing a required argument: 'customer'"):
        arguments.pack((), {})
    with pytest.raises(BadValue, match="at `cents`: expected int"):
        codec.write(("ada", "5"), 0)
    with pytest.raises(LossyValue, match="6 arguments"):
        codec.read(["ada", 1, [], "", {}, "from a newer build"])


def test_outside_a_workflow_a_step_is_its_function() -> None:
    step: Any = Service("shop").step(quote)
    assert (step("ada", note="gift"), step.__name__) == (quote("ada", note="gift"), "quote")
    with pytest.raises(LookupError):
        current_call()
    with pytest.raises(TypeError, match="only a workflow can call it"):
        _ = Service.elsewhere("risk").function()(quote)("ada")


def test_wrong_use_is_refused_as_it_is_declared_with_what_to_write() -> None:
    shop: Any = Service("shop")

    def with_call(order: str, call: Call) -> None: ...

    def pages() -> Iterator[int]:
        yield 1

    class Gateway:
        def charge(self, cents: int) -> None: ...

    other, foreign = shop.step(name="other")(lambda: None), Service("mail").step(quote)
    for declare, advice in [
        (lambda: shop.step(with_call), r"Use `current_call\(\)`"),
        (lambda: shop.step(pages), "Return a list"),
        (lambda: shop.step(Gateway.charge), r"service.step\(instance.charge\)"),
        (lambda: shop.step(lambda: None), r"name=\.\.\."),
        (lambda: shop.step("charge"), r"name=\.\.\."),
        (lambda: shop.step(retry=3)(quote), r"Retry\(attempts=3\)"),
        (lambda: shop.step(undo=other)(quote), r"its parameters must be `\(customer"),
        (lambda: shop.step(undo=foreign)(quote), "of the same service"),
    ]:
        with pytest.raises(TypeError, match=advice):
            declare()
    shop.step(retry=Retry(3))(Gateway().charge)
    assert list(shop._describe()["effects"]) == ["other", "charge"]


def test_a_parameter_that_json_cannot_hold_is_refused_before_the_worker_serves() -> None:
    def upload(file: memoryview) -> None: ...

    shop = Service("shop")
    shop.step(upload)
    with pytest.raises(TypeError, match="no JSON form"):
        shop._describe()


@dataclass
class OverBudget(Failure):
    line: Line


class Frozen(OverBudget):
    pass


def test_a_failure_comes_back_as_its_class_with_typed_fields() -> None:
    wire = to_wire(Frozen(Line("tea", Decimal("1.10"))))
    assert wire["class"] == {"names": ("Frozen", "OverBudget"), "data": {"line": {"item": "tea", "price": "1.10"}}}
    failure = from_wire(wire)
    assert isinstance(failure, Frozen)
    assert (failure.line, to_wire(failure)) == (Line("tea", Decimal("1.10")), wire)


def test_a_class_that_this_program_lacks_is_its_nearest_base_and_is_passed_on_whole() -> None:
    named = {"names": ("Seized", "OverBudget"), "data": {"court": 7, "kind": "not the SDK's"}}
    failure = from_wire({"kind": "terminal", "reason": "no", "class": named})
    assert (type(failure), failure.kind, vars(failure)["court"]) == (OverBudget, "terminal", 7)
    assert to_wire(failure)["class"] == named


def test_two_classes_of_one_name_both_catch_it() -> None:
    twins: list[type] = [type("Twin", (Failure,), {"__module__": module}) for module in ("billing", "mail")]
    failure = from_wire(to_wire(twins[0]("no")))
    assert all(isinstance(failure, twin) for twin in twins)


def test_an_attribute_that_json_cannot_hold_is_left_out_with_a_warning(caplog: pytest.LogCaptureFixture) -> None:
    failure = Frozen(Line("tea", Decimal(1)))
    vars(failure)["response"] = object()
    assert list(to_wire(failure)["class"]["data"]) == ["line"]
    assert "`Frozen.response` is left out" in caplog.text
