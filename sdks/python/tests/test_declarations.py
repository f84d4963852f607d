import enum
from typing import Literal

import pytest
from stand_in import connected

from tidewater import Call, Service
from tidewater._json import BadValue
from tidewater._values import codec_of

Rate = enum.IntEnum("Rate", "LOW HIGH")
Checks, Bits = enum.Flag("Checks", "CVC ZIP"), enum.IntFlag("Bits", [f"B{it}" for it in range(40)])


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (dict[Rate, int], {Rate.HIGH: 7}),
        (dict[Literal[1, 2], int], {2: 7}),
        (dict[Checks, int], {Checks.CVC | Checks.ZIP: 7}),
        (Checks, Checks.CVC | Checks.ZIP),
        (Checks, Checks(0)),
        (Bits, Bits.B0 | Bits.B39),
    ],
)
def test_enum_keys_and_combined_flags_come_back_as_they_were_written(hint, value):
    codec = codec_of(hint)
    assert repr(codec.read(codec.write(value, 0))) == repr(value)


@pytest.mark.parametrize(("hint", "value"), [(dict[Rate, int], {"3": 7}), (Checks, 4), (Checks, -1), (Checks, True)])
def test_a_number_outside_an_enum_is_not_read(hint, value):
    with pytest.raises(BadValue):
        codec_of(hint).read(value)


@pytest.mark.parametrize("key", [float, bool, tuple[int, int], enum.Enum("Ratio", {"HALF": 0.5})])
def test_a_dict_whose_keys_could_never_be_written_is_refused_when_it_is_declared(key):
    with pytest.raises(TypeError, match="the keys of a dict"):
        codec_of(dict[key, int])


def hinted_setting(order, dry_run: bool = False):
    return dry_run


def optional_setting(order, timeout: float | None = None):
    return timeout


def optional_call(order, call: "Call | None" = None):
    return call.key


@pytest.mark.parametrize(
    ("call", "answer"),
    [
        (lambda order, *, timeout=5: timeout, 5),
        (lambda order, call, *, timeout=5: call.key, "k"),
        (lambda order, **settings: settings, {}),
        (lambda order, dry_run=False: dry_run, False),
        (lambda order, call=None: call.key, "k"),
        (lambda *arguments, **settings: len(arguments), 2),
        (hinted_setting, False),
        (optional_setting, None),
        (optional_call, "k"),
    ],
)
async def test_the_settings_of_an_effects_function_keep_their_defaults(call, answer):
    service = Service("s")
    service.idempotent("e", call=call)
    async with connected(service) as link:
        assert await link.ask(1, ["call", "s/e", "k", "order", 60_000, "key"]) == ["answer", answer]


def test_a_function_that_needs_more_than_an_effect_gives_is_refused():
    def with_amount(order, amount: int):
        return amount

    for call in with_amount, lambda order, *, amount: amount:
        with pytest.raises(TypeError, match="`Call`"):
            Service("s").idempotent("e", call=call)
