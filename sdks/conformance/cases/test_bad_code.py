"""Code that throws, hangs, or kills its worker each time is named, pauses only its own run, and harms no node."""

import signal

import pytest

from harness.outside import HANG_UP
from harness.scripts import add, call, seq
from harness.waiting import eventually


@pytest.fixture(autouse=True)
def no_node_is_harmed(app):
    def leaders():
        return {it["name"]: (it["leader"], it["incarnation"]) for it in app.cluster.shards()}

    before = leaders()
    yield
    assert leaders() == before
    assert [it and it["reboots"] for it in app.cluster.ask("/v1/counters")["nodes"].values()] == [0, 0, 0]


def until_fixed(how):
    return ["by-build", {"old": [how], "new": ["quote", "fixed"]}]


@pytest.mark.parametrize(
    ("how", "reason"), [("throw", "a bug"), ("fail-in-task", "a bug"), ("stray", "not from its flow")]
)
def test_a_bug_in_a_workflow_pauses_its_run_until_a_fix_is_deployed(app, key, other, how, reason):
    run = app.start(seq(add(key), until_fixed(how)))
    run.paused_for(reason)
    assert app.run(add(other)) == 1
    app.start_worker("new")
    assert (run.output(), app.worker.deaths) == ([1, "fixed"], 0)


def test_a_bug_in_a_task_of_a_handler_pauses_its_run_and_costs_no_worker(app, key):
    app.start(call("store/act", key, ["fail-in-task"])).paused_for("a bug")
    assert (app.run(add(key)), app.worker.deaths) == (1, 0)


def test_a_dropped_run_that_catches_everything_costs_no_worker(app, key):
    run = app.start(["persist", ["signal"]]).waiting_for()
    run.order("kill")
    run.ended()
    # So many lists set off a garbage collection.
    lists = [[]] * 12_000
    assert [app.run(["quote", lists]) for _ in range(10)] == [lists] * 10
    assert app.worker.deaths == 0


def test_a_handler_that_waits_for_ever_is_named_and_costs_no_worker(app, key):
    run = app.start(call("store/ask-briefly", key))
    run.paused_for("`store/ask-briefly` keeps passing its time limit")
    assert (app.run(add(key)), app.worker.deaths) == (1, 0)
    run.order("kill")
    assert "Did not happen (1)" in run.ended().reason


@pytest.mark.parametrize(("place", "how"), [("store/act", "exit"), ("flows/script", "exit"), ("store/act", "block")])
def test_code_that_ends_or_blocks_its_worker_is_named_and_its_neighbour_is_not(app, key, other, place, how):
    worker = app.deploy("old", longest_block=2) if how == "block" else app.worker
    # The neighbour is open at the first two deaths, so it is a suspect too.
    neighbour = app.start(call("store/ask", other))
    app.outside.wait_for("ask", other)
    run = app.start(until_fixed(how) if place == "flows/script" else call(place, key, until_fixed(how)))
    eventually(lambda: worker.deaths >= 2)
    app.outside.answer("ask", other, 1)
    assert place in run.paused_for("killing")
    assert neighbour.output() == 1
    deaths = app.run(add(key)) and worker.deaths
    assert [app.run(add(key)) for _ in range(10)] == list(range(2, 12))
    assert worker.deaths == deaths
    if place == "flows/script":
        run.order("resume")
        eventually(lambda: worker.deaths > deaths)
        run.paused_for("killing")

    app.deploy("new")
    assert run.output() == "fixed"


def test_a_call_that_ends_its_worker_is_named_and_keeps_its_key_for_the_next_build(app, key):
    app.outside.answer("send", key, lambda _: app.worker.send(signal.SIGKILL) or HANG_UP)
    run = app.start(call("bank/send-for-ever", key, key))
    run.paused_for("`bank/send-for-ever` keeps killing")
    app.outside.answer("send", key, "sent")
    app.deploy("new")
    assert (run.output(), len(set(app.outside.requests("send", key)))) == ("sent", 1)
