"""A workflow whose runs for one key go one at a time, in the order of their starts."""

from harness.app import App, Run
from harness.scripts import SIGNAL, add, seq
from harness.waiting import eventually

FLAGS = {"--election-ms": "1000"}


def in_order(app: App, account: str | None, script: object) -> Run:
    return app.start({"account": account, "script": script}, workflow="flows/serial")


def test_runs_that_start_while_the_worker_is_away_begin_in_order_after_every_node_has_died(app: App, key: str) -> None:
    app.kill_workers()
    runs = [in_order(app, key, add(key)) for _ in range(12)]
    app.cluster.crash()
    app.start_worker()
    assert [run.output() for run in runs] == list(range(1, 13))


def test_a_run_holds_up_only_its_own_key_until_its_undos_are_over(app: App, key: str, other: str) -> None:
    first = in_order(app, key, seq(add(key, 100), SIGNAL, ["fail", "no"]))
    second = in_order(app, key, add(key)).waiting_for("flows/serial#account")
    assert in_order(app, other, add(other)).output() == 1
    first.signal()
    assert (first.ended().reason, second.output()) == ("no", 1)


def test_a_paused_run_keeps_its_turn_until_a_deploy_mends_it(app: App, key: str) -> None:
    first = in_order(app, key, ["by-build", {"old": ["throw"], "new": add(key)}])
    second = in_order(app, key, add(key))
    first.paused_for("a bug")
    app.deploy("new")
    assert (first.output(), second.output()) == (1, 2)


def test_a_kill_passes_the_turn_on_and_a_cancelled_run_leaves_the_queue(app: App, key: str) -> None:
    first, second, third = (in_order(app, key, script) for script in (seq(add(key), SIGNAL), add(key, 10), add(key)))
    eventually(lambda: app.total(key) == 1)
    second.cancel()
    assert second.ended().state == "cancelled"
    first.order("kill")
    assert third.output() == 2


def test_a_run_with_no_key_fails_before_its_code(app: App, key: str) -> None:
    run = in_order(app, None, add(key))
    assert "is serial by `account`" in run.ended().reason
    assert app.total(key) == 0
