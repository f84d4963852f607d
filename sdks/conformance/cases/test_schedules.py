"""Schedules, limits on rate and concurrency, retries without end, signals from workflows, and views."""

import json
import time

import pytest

from harness.app import Run
from harness.programs import ClientError
from harness.scripts import SIGNAL, add, call, seq
from harness.waiting import eventually

YEARLY = "0 0 1 1 *"
TURN = "its turn under the limit"


def ask(app, request, id, *rest):
    return app.client.request(request, "flows/script", id, *rest)


def refusal(app, *request):
    with pytest.raises(ClientError) as raised:
        ask(app, *request)
    return f"{raised.value.kind}: {raised.value.detail}"


def test_a_signal_with_start_starts_its_workflow_once(app, key):
    for script, note in (seq(SIGNAL, SIGNAL), "first"), (SIGNAL, "first"), (SIGNAL, "second"):
        assert ask(app, "signal-with-start", key, script, note, note) == "durable"
    assert Run(app, key).output() == ["first", "second"]
    assert ask(app, "signal-with-start", key, SIGNAL, "late", None) == "ended"


def test_a_workflow_signals_another_and_learns_if_that_is_not_there(app, key):
    tell = ["catch", ["send-signal", key, "hello"]]
    assert app.run(tell)["kind"] == "retryable"
    receiver = app.start(SIGNAL, id=key)
    assert (app.run(tell), receiver.output()) == (None, "hello")
    assert app.run(tell)["kind"] == "terminal"


def test_a_view_shows_the_latest_value_even_with_no_worker(app):
    run = app.start(seq(SIGNAL, ["publish", 1], ["publish", {"step": 2}], SIGNAL)).waiting_for()
    assert ask(app, "view", run.id) is None
    run.signal()
    assert eventually(lambda: ask(app, "view", run.id)) == {"step": 2}
    app.kill_workers()
    assert json.loads(app.cluster.command("workflows", "view", "flows/script", run.id, "progress")) == {"step": 2}
    app.deploy("old")
    run.signal()
    run.output()
    assert "has ended" in refusal(app, "view", run.id)


def test_a_retry_without_end_outlasts_any_number_of_refusals(app, key):
    app.outside.answer("send", key, *["busy"] * 12, "sent")
    assert app.run(["insist", "bank/send", key]) == "sent"


@pytest.mark.parametrize("stop", [Run.signal, Run.cancel, lambda run: run.order("kill")], ids=["end", "cancel", "kill"])
def test_a_limited_workflow_waits_until_the_holder_is_gone(app, key, stop):
    holder = app.start(SIGNAL, workflow="flows/single").waiting_for()
    waiter = app.start(add(key), workflow="flows/single").waiting_for(TURN)
    eventually(lambda: [it for it in app.cluster.ask("/v1/limits")["limits"] if it["holding"] == it["waiting"] == 1])
    assert app.total(key) == 0
    stop(holder)
    assert waiter.output() == 1


def test_a_permit_is_for_one_key_and_is_given_back_after_its_block_or_a_timeout(app, key, other):
    holder = app.start(seq(["permit", key, SIGNAL], ["timeout", 50, ["permit", key, SIGNAL]], add(key), SIGNAL))
    holder.waiting_for()
    assert app.run(["permit", other, ["quote", "free"]]) == "free"
    assert app.run(["timeout", 50, ["permit", key, ["id"]]]) == "timed out"
    waiter = app.start(["permit", key, ["quote", "in"]]).waiting_for(TURN)
    app.deploy("old")
    holder.signal()
    assert waiter.output() == "in"
    eventually(lambda: app.total(key))
    assert app.run(["permit", key, ["quote", "free"]]) == "free"
    holder.cancel()


def test_an_effect_keeps_to_its_rate(app, key):
    app.outside.answer("send", key, lambda _: str(time.monotonic()))
    times = sorted(map(float, app.run(["all", *[call("bank/send-slowly", key, key)] * 5])))
    assert min(later - earlier for earlier, later in zip(times, times[2:], strict=False)) >= 0.19


def test_a_schedule_runs_each_time_once_through_a_crash(app, key):
    ask(app, "put-schedule", key, add(key), "* * * * * *", "UTC", "queue")
    eventually(lambda: app.total(key))
    app.cluster.crash()
    eventually(lambda: app.total(key) > 2)
    schedule = ask(app, "pause-schedule", key)
    assert (schedule["paused"], schedule["next_times"]) == (True, [])
    assert (
        eventually(lambda: app.total(key), lambda total: total >= schedule["runs_started"]) == schedule["runs_started"]
    )
    assert Run(app, schedule["recent_runs"][0]).output() == schedule["runs_started"]


def test_a_schedule_is_changed_listed_triggered_and_deleted(app, key):
    ask(app, "put-schedule", key, add(key), YEARLY, "UTC", "skip")
    ask(app, "pause-schedule", key)
    assert ask(app, "put-schedule", key, add(key, 5), YEARLY, "Asia/Tokyo", "skip")["paused"]
    assert ask(app, "resume-schedule", key)["next_times"][0].endswith("-12-31T15:00:00")
    assert key in ask(app, "schedules", key)
    assert "Asia/Tokyo" in app.cluster.command("schedules", "list")

    assert {ask(app, "trigger-schedule", key, "now") for _ in range(2)} == {f"{key}@now"}
    assert eventually(lambda: app.total(key)) == 5
    assert ask(app, "schedule", key)["recent_runs"] == [f"{key}@now"]
    for _ in range(2):
        ask(app, "delete-schedule", key)
    assert refusal(app, "schedule", key).startswith("NotFound")


def test_a_wrong_schedule_is_refused_and_changes_nothing(app, key):
    assert "not a cron expression" in refusal(app, "put-schedule", key, ["id"], "61 * * * *", "UTC", "skip")
    assert "not a time zone" in refusal(app, "put-schedule", key, ["id"], YEARLY, "Mars/Olympus", "skip")
    for request in ["schedule", key], ["pause-schedule", key], ["trigger-schedule", key, "now"]:
        assert refusal(app, *request).startswith("NotFound")
