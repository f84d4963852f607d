"""Both kinds of effect, and that no doubt about one is hidden."""

import pytest

from harness.outside import HANG_UP
from harness.scripts import SIGNAL, add, call, chain, charge, send, seq
from harness.waiting import eventually


def test_a_charge_is_made_once_and_recorded(app, key):
    app.outside.approve(key)
    assert app.start(charge(key)).output() == "approved"
    assert (app.receipt(key), len(app.outside.requests("charge", key))) == ("approved", 1)


def test_a_declined_charge_is_recorded_and_fails_cleanly(app, key):
    app.outside.answer("charge", key, "declined")
    status = app.start(seq(add(key), charge(key))).ended()
    assert (status.reason, status.in_doubt, app.receipt(key), app.total(key)) == ("declined", False, "declined", 0)


@pytest.mark.parametrize("verdict", ["approved", "closed"])
def test_an_unclear_charge_is_resolved_until_that_answers_and_is_never_repeated(app, key, verdict):
    app.outside.answer("charge", key, HANG_UP)
    app.outside.answer("resolve", key, HANG_UP, verdict)
    status = app.start(charge(key)).ended()
    assert (status.output or status.reason, status.in_doubt, app.receipt(key)) == (verdict, False, verdict)
    assert len(app.outside.requests("charge", key)) == 1


def test_a_charge_that_passes_its_time_limit_is_resolved(app, key):
    app.outside.answer("resolve", key, "closed")
    assert app.start(call("bank/charge-briefly", key, key)).ended().reason == "closed"


def test_an_idempotent_call_is_repeated_under_one_key_and_the_next_step_has_another(app, key):
    app.outside.answer("send", key, HANG_UP, HANG_UP, "sent")
    assert app.start(seq(send(key), send(key))).output() == ["sent", "sent"]
    first, second, third, fourth = app.outside.requests("send", key)
    assert first == second == third != fourth


def test_a_retry_of_a_refused_call_has_a_new_key_if_the_refusal_asks_for_one(app, key):
    app.outside.answer("send", key, "spent", "sent")
    assert app.run(chain(key, ("bank/send", key), attempts=2)) == "sent"
    assert len(set(app.outside.requests("send", key))) == 2


def test_calls_that_hang_hold_up_no_other_call(app, key, other):
    app.outside.approve(other)
    app.outside.answer("send", key, "sent")
    app.run(send(key))  # Until its first answer, a shard makes few calls at once.
    hanging = app.start(["all", *[call("bank/send", key, other)] * 100])
    app.outside.wait_for("send", other, 100)
    assert app.run(charge(other)) == "approved"
    app.outside.answer("send", other, "sent")
    assert hanging.output() == ["sent"] * 100


def test_an_idempotent_call_that_runs_out_of_attempts_is_in_doubt(app, key):
    app.outside.answer("send", key, HANG_UP)
    assert app.start(send(key)).ended().in_doubt
    assert len(app.outside.requests("send", key)) == 3


@pytest.mark.parametrize("through", ["itself", "a child"])
def test_a_doubt_is_reported_though_the_code_catches_it(app, key, other, through):
    app.outside.answer("send", key, HANG_UP)
    caught = ["catch", send(key) if through == "itself" else ["join-child", other, send(key)]]
    failed, succeeded = app.start(seq(caught, ["fail", "no"])).ended(), app.start(caught).ended()
    assert failed.in_doubt
    assert succeeded.output["in_doubt"]
    assert "In doubt (1)" in failed.reason
    assert "In doubt (1)" in succeeded.leftovers


def test_a_doubt_that_is_accounted_for_is_not_reported(app, key):
    app.outside.answer("send", key, HANG_UP)
    status = app.start(seq(["catch", ["accounted-for", send(key)]], ["fail", "no"])).ended()
    assert (status.reason, status.in_doubt) == ("no", False)


def test_an_undo_that_fails_puts_the_run_in_doubt(app, key):
    status = app.start(seq(["undo", "store/act", key, ["fail", "stuck"]], ["fail", "no"])).ended()
    assert status.in_doubt
    assert "Undos that failed (1)" in status.reason


@pytest.mark.parametrize("ending", [["quote", 1], ["fail", "no"], ["continue-as", ["id"]]], ids=lambda it: it[0])
@pytest.mark.parametrize("how", ["abandon", "race"])
def test_a_charge_that_only_abandoned_code_has_heard_of_is_named(app, key, how, ending):
    app.outside.approve(key)
    run = app.start(seq([how, seq(charge(key), ["sleep", 3_600_000]), SIGNAL], ending))
    run.waiting_for("timer").signal()
    status = run.ended()
    assert status.in_doubt == (ending[0] == "fail")
    assert "bank/charge" in (status.reason or status.leftovers)


def test_the_charge_of_a_function_that_ends_and_is_never_awaited_is_named(app, key):
    app.outside.approve(key)
    run = app.start(["abandon", charge(key), SIGNAL])
    eventually(lambda: app.receipt(key))
    run.signal()
    assert "bank/charge" in run.ended().leftovers


def test_a_charge_that_ends_after_its_timeout_is_named(app, key):
    app.outside.answer("ask", key, 0)
    run = app.start(seq(["tell", key, ["timeout", 1, charge(key)]], ["fail", "too slow"]))
    assert app.outside.wait_for("ask", key)[0] == "timed out"
    app.outside.approve(key)
    status = run.ended()
    assert status.in_doubt
    assert "bank/charge" in status.reason


def test_a_charge_is_named_if_the_code_that_had_it_then_times_out(app, key):
    app.outside.approve(key)
    status = app.start(["timeout", 300, seq(charge(key), SIGNAL)]).ended()
    assert status.output == "timed out"
    assert "bank/charge" in status.leftovers


@pytest.mark.parametrize("ending", [["quote", 1], ["fail", "no"], ["continue-as", ["id"]]], ids=lambda it: it[0])
def test_charges_whose_results_reach_the_workflow_are_not_named(app, ending):
    names = [app.name() for _ in range(4)]
    for name in names:
        app.outside.approve(name)
    first, second, third, fourth = map(charge, names)
    work = ["all", seq(first, second), ["timeout", 3_600_000, third], ["race", SIGNAL, fourth]]
    status = app.start(seq(work, ending)).ended()
    assert (status.reason, status.in_doubt, status.leftovers) == ("no" if ending[0] == "fail" else None, False, "")
