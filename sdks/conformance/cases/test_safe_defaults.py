"""Ordinary code under default settings gets no wrong answer."""

import pytest

from harness.scripts import SIGNAL, add, call, chain, send, seq
from harness.waiting import eventually


@pytest.mark.parametrize("how", ["by the runtime", "in a chain", "by hand"])
def test_a_retry_of_a_refused_call_keeps_its_key(app, key, other, how):
    app.outside.answer("send", key, "busy", "busy", "sent")
    retried = {
        "by the runtime": chain(key, ("bank/send", key), attempts=3),
        "in a chain": chain(["quote", key], ("store/act", other), ("bank/send", key), attempts=3),
        "by hand": ["persist", send(key)],
    }
    assert app.run(seq(retried[how], send(key))) == ["sent", "sent"]
    first, second, third, next_call = app.outside.requests("send", key)
    assert first == second == third != next_call


def test_children_without_ids_are_each_runs_own_and_a_replay_finds_them(app, key):
    children = seq(["child", None, add(key)], ["all", ["child", None, add(key)], ["spawn", None, add(key)]])
    runs = [app.start(seq(children, SIGNAL, ["continue-as", children])).waiting_for() for _ in range(2)]
    app.deploy("old")
    for run in runs:
        run.signal()
        run.output()
    eventually(lambda: app.total(key), lambda total: total == 12)


def test_a_derived_id_begins_with_the_parents(app, key):
    first, second = app.run(seq(*[["child", None, ["id"]]] * 2), id=key)
    assert first.startswith(f"{key}.")
    assert (first[-2:], second) == (".1", f"{first[:-1]}2")


@pytest.mark.parametrize("how", ["child", "spawn"])
def test_a_child_that_another_run_began_is_not_joined_unasked(app, key, how):
    app.run(["child", key, add(key)])
    refusal = app.run(["catch", [how, key, add(key)]])
    assert (refusal["kind"], refusal["in_doubt"]) == ("terminal", False)
    assert "this run did not start" in refusal["reason"]


def test_a_new_draw_pauses_a_run_that_has_used_a_later_one(app):
    run = app.start(seq(["by-build", {"old": seq(), "new": ["random"]}], ["random"], SIGNAL)).waiting_for()
    app.deploy("new")
    run.signal()
    run.paused_for("had drawn 1 random")
    app.deploy("old")
    run.output()


@pytest.mark.parametrize("outer", ["permit", "timeout"])
def test_a_permit_lasts_until_a_step_that_timed_out_under_it_is_over(app, key, other, outer):
    slow = call("bank/send-for-ever", key, key)
    nested = {"permit": ["permit", key, ["race", slow, SIGNAL]], "timeout": ["race", ["permit", key, slow], SIGNAL]}
    first = app.start(seq(nested[outer], ["label", "status", "gave up"], SIGNAL))
    app.outside.wait_for("send", key)
    first.signal()
    eventually(first.shown, lambda shown: "gave up" in str(shown))
    second = app.start(["permit", key, add(other)]).waiting_for("its turn")
    assert app.run(["timeout", 500, ["permit", key, add(other)]]) == "timed out"
    app.outside.answer("send", key, "sent")
    assert second.output() == 1
