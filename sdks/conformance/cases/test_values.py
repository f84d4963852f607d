"""No field is dropped and no integer is rounded: by a client, a workflow, a handler, or between languages."""

import pytest

from harness.programs import COMMANDS, ClientError
from harness.scripts import SIGNAL, act, call, seq

VALUES = {
    "integers": [0, -1, 2**31, 2**53 - 1, 2**53, 2**53 + 1, -(2**53) - 1, 2**63 - 1, -(2**63), 2**64 - 1],
    "floats": [0.1, -1.5, 1 / 3, 5e-324, 1.7976931348623157e308, 1e21],
    "text": ["", "é \u2028 😀 \x00 \x7f", '"\\/\n', "12345678901234567890"],
    "empty": [None, False, [], {}, [[]], {"": ""}],
    "awkward keys": {"__proto__": {"a": 1}, "constructor": 2, "toJSON": 3, "then": 4, "10": 5, "9": 6},
}

ADA = {"name": "Ada", "serial": 2**53 + 1}
COUNTESS = ADA | {"nickname": "Countess"}


@pytest.mark.parametrize("value", VALUES.values(), ids=VALUES)
def test_a_value_comes_back_whole_from_everywhere(app, key, value):
    app.outside.answer("send", key, value)
    from_row = act(key, ["get", "a"])
    trips = ["quote", value], call("store/act", key, ["quote", value]), ["child", key, ["quote", value]], SIGNAL
    run = app.start(seq(act(key, ["set", "a", value]), from_row, *trips, call("bank/send", key, key)))
    run.signal(value)
    assert run.output()[1:] == [[value], *[value] * 5]


@pytest.mark.parametrize("name", ["a b/c?d#e%2F+", "..", "名前😀"])
def test_any_text_is_an_id_a_key_or_a_row(app, name):
    script = seq(["id"], act(name, ["key"], ["set", name, 1], ["get", name]), call("store/add", name, 2))
    assert app.run(script, id=name) == [name, [name, None, 1], 2]
    assert app.total(name) == 2


def test_a_counter_keeps_every_digit(app, key):
    steps = ["take", 2**53 + 1, 2**53 + 1], ["take", 1, 2**53 + 1], ["used"]
    assert app.run(seq(act(key, *steps), act(key, ["used"]))) == [[True, False, 2**53 + 1], [2**53 + 1]]


def test_the_order_of_fields_does_not_make_another_input_and_a_last_digit_does(app, key):
    app.run(["quote", {"a": 1, "b": 2**53}], id=key)
    assert app.run(["quote", {"b": 2**53, "a": 1}], id=key) == {"a": 1, "b": 2**53}
    with pytest.raises(ClientError, match="Conflict"):
        app.run(["quote", {"a": 1, "b": 2**53 + 1}], id=key)


def test_a_value_that_json_cannot_hold_is_refused(app, key):
    app.start(["catch", act(key, ["set-nan"])]).paused_for("`store/act` has a defect")


@pytest.mark.parametrize("wrong", ["1", 1.5, True, None])
def test_an_input_of_another_type_is_refused_and_not_converted(app, key, wrong):
    app.start(["catch", call("store/add", key, wrong)]).paused_for("`store/add` has a defect")
    assert app.total(key) == 0


def test_the_ingress_refuses_a_body_that_the_workers_type_rules_out(app):
    with pytest.raises(ClientError, match=r"Rejected.*name"):
        app.start({"name": 7, "serial": 1}, workflow="flows/hold")


def test_a_large_output_passes_and_one_over_the_limit_fails_only_its_step(app, key):
    large, too_large = app.run(seq(act(key, ["text", 500_000]), ["catch", act(key, ["text", 2_000_000])]))
    assert (len(large[0]), too_large["kind"]) == (500_000, "over-limit")


def test_a_null_field_that_the_type_lacks_is_no_loss(app, key):
    assert app.run(seq(*[call("store/swap", key, ADA | {"nickname": None})] * 2)) == [None, ADA]


def test_old_code_waits_and_drops_no_field_of_an_input_a_row_or_a_run(app, key, other):
    app.deploy("new")
    app.run(call("store/swap", key, COUNTESS))
    holder = app.start(COUNTESS, workflow="flows/hold").waiting_for()
    app.deploy("old")
    reader, writer = app.start(call("store/swap", key, ADA)), app.start(call("store/swap", other, COUNTESS))
    holder.signal()
    for run in reader, writer, holder:
        run.paused_for("nickname")
    app.start_worker("new")
    assert [run.output() for run in (reader, writer, holder)] == [COUNTESS, None, COUNTESS]
    assert app.run(call("store/swap", other, ADA)) == COUNTESS


def test_a_workflow_calls_every_other_language_and_they_read_its_rows(app, key):
    app.run(seq(act(key, ["set", "a", VALUES], ["take", 2, 9], ["take-these", [7]]), call("store/swap", key, ADA)))
    app.deploy("old", ["flows"])
    for language in sorted(COMMANDS.keys() - {app.language}):
        worker = app.start_worker("old", ["store"], language=language)
        script = seq(act(key, ["get", "a"], ["used"], ["take-these", [7]]), call("store/swap", key, ADA))
        assert app.run(script) == [[VALUES, 2, False], ADA]
        worker.kill()
