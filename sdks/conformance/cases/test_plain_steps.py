"""An ordinary function as a step, and failures that keep their class."""

import pytest

from harness.app import App
from harness.programs import COMMANDS
from harness.scripts import SIGNAL, call, seq
from harness.waiting import eventually


def post(name: str, amount: int = 5, which: str = "post") -> list[object]:
    return ["function", which, name, amount]


def keys_of(app: App, name: str) -> list[str]:
    return [key for _, key in app.outside.requests("post", name)]


def test_a_function_gets_its_arguments_and_each_call_has_its_own_key(app: App, key: str) -> None:
    app.outside.answer("post", key, lambda detail: detail[0] * 2)
    assert app.start(seq(post(key, 1), ["all", post(key, 2), post(key, 2)])).output() == [2, [4, 4]]
    assert len(set(keys_of(app, key))) == 3


def test_an_exception_is_retried_under_the_same_key(app: App, key: str) -> None:
    app.outside.answer("post", key, *["broken"] * 12, "done")
    assert app.start(post(key)).output() == "done"
    assert (len(keys_of(app, key)), len(set(keys_of(app, key)))) == (13, 1)


def test_the_last_exception_fails_a_step_whose_attempts_are_used_up(app: App, key: str) -> None:
    app.outside.answer("post", key, "broken")
    assert "a bug" in app.run(["catch", post(key, which="post-thrice")])["reason"]
    assert (len(keys_of(app, key)), app.outside.requests("unpost", key)) == (3, [])


def test_a_deploy_of_the_fix_lets_a_run_go_on_without_repeating_its_earlier_steps(
    app: App, key: str, other: str
) -> None:
    app.outside.answer("post", key, "charged")
    app.outside.answer("post", other, "needs the new build")
    run = app.start(seq(post(key), post(other)))
    app.outside.wait_for("post", other, 3)
    app.deploy("new")
    assert run.output() == ["charged", "needs the new build"]
    assert (len(keys_of(app, key)), len(set(keys_of(app, other)))) == (1, 1)


def test_a_cancellation_ends_the_backoff_and_runs_the_undos_with_their_arguments(
    app: App, key: str, other: str
) -> None:
    app.outside.answer("post", key, "done")
    app.outside.answer("unpost", key, None)
    app.outside.answer("post", other, "broken")
    run = app.start(seq(post(key, 7, "post-thrice"), post(other, which="post-patiently")))
    eventually(run.history, lambda history: any("a bug" in str(step) for step in history.steps))
    run.cancel()
    assert run.ended().state == "cancelled"
    assert (app.outside.requests("unpost", key), len(keys_of(app, other))) == ([7], 1)


def test_a_timeout_ends_the_retries_of_a_step_that_keeps_failing(app: App, key: str, other: str) -> None:
    app.outside.answer("post", key, "broken")
    app.outside.answer("post", other, "fallback")
    status = app.start(seq(["timeout", 200, post(key)], post(other))).ended()
    assert (status.state, status.output) == ("succeeded", ["timed out", "fallback"])


def test_the_loser_of_a_race_is_undone(app: App, key: str) -> None:
    app.outside.answer("unpost", key, None)
    run = app.start(seq(["race", post(key, 3, "post-thrice"), SIGNAL], ["label", "status", "raced"]))
    app.outside.wait_for("post", key)
    run.signal("first")
    eventually(run.history, lambda history: history.labels == {"status": "raced"})
    app.outside.answer("post", key, "done")
    assert (run.output(), app.outside.requests("unpost", key)) == (["first", None], [3])


def test_a_loser_is_undone_though_the_same_function_has_won_with_other_arguments(
    app: App, key: str, other: str
) -> None:
    app.outside.answer("unpost", key, None)
    race = ["race", post(key, 3, "post-thrice"), post(other, 3, "post-thrice")]
    run = app.start(seq(race, ["label", "status", "raced"]))
    app.outside.wait_for("post", key)
    app.outside.answer("post", other, "won")
    eventually(run.history, lambda history: history.labels == {"status": "raced"})
    app.deploy("new")
    app.outside.answer("post", key, "done")
    assert (run.output(), app.outside.requests("unpost", key)) == (["won", None], [3])
    assert app.outside.requests("unpost", other) == []


def test_a_shielded_step_runs_after_a_cancellation(app: App, key: str) -> None:
    app.outside.answer("post", key, "cleaned up")
    run = app.start(seq(["catch", SIGNAL], ["shielded", ["step", "post", key, 1]])).waiting_for()
    run.cancel()
    assert run.ended().output[1] == "cleaned up"


def test_a_failure_keeps_its_class_through_a_child_a_replay_and_the_client(app: App, key: str) -> None:
    app.outside.answer("post", key, "declined")
    run = app.start(seq(["unless-declined", ["child", None, post(key, 51)]], SIGNAL)).waiting_for()
    app.deploy("new")
    run.signal()
    assert run.output() == [{"declined": 51}, None]
    failure_class = app.start(post(key, 52)).ended().failure_class
    assert ("Declined" in failure_class["names"], failure_class["data"]) == (True, {"code": 52})
    assert len(keys_of(app, key)) == 2


@pytest.mark.parametrize("callee", COMMANDS)
def test_arguments_and_a_failures_class_cross_languages(app: App, key: str, other: str, callee: str) -> None:
    app.deploy("old", ["flows"])
    app.start_worker("old", ["store", "bank"], language=callee)
    app.outside.answer("post", key, lambda detail: detail[0] + 1)
    app.outside.answer("post", other, "declined")
    declines = post(other, 2**53 + 1), call("store/act", key, ["decline", 54])
    script = seq(post(key, 1), *(["unless-declined", it] for it in declines))
    assert app.run(script) == [2, {"declined": 2**53 + 1}, {"declined": 54}]


def test_a_call_is_made_again_under_its_key_after_everything_has_died(app: App, key: str) -> None:
    """It comes last, since leaders may still move after it, and a call is then made again."""
    run = app.start(post(key, which="post-thrice"))
    app.outside.wait_for("post", key)
    with app.cluster.killed(*app.cluster.nodes):
        app.worker.kill()
    app.start_worker()
    app.outside.answer("post", key, "done")
    assert run.output() == "done"
    assert len(keys_of(app, key)) > len(set(keys_of(app, key))) == 1
