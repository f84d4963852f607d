"""Workers come, go and change, on nodes that stay up."""

import json
import signal
import subprocess

from harness.load import Load
from harness.programs import COMMANDS
from harness.scripts import SIGNAL, add, call, charge, send, seq
from harness.waiting import PATIENCE_SECONDS, eventually


def by_build(**scripts):
    return ["by-build", scripts]


def test_each_services_workers_are_replaced_under_load_with_no_failed_checkout(app):
    app.kill_workers()
    old = {service: app.start_worker("old", [service]) for service in ("flows", "store", "bank")}
    with Load(app) as load:
        for service, worker in old.items():
            app.start_worker("new", [service])
            worker.drain()
            assert worker.exit_code() == 0
            load.goes_on()
    assert load.closed == []


def test_a_worker_that_is_told_to_stop_first_finishes_its_steps_and_calls(app, key):
    run = app.start(["all", charge(key), call("store/ask", key)])
    app.outside.wait_for("charge", key)
    app.outside.wait_for("ask", key)
    app.worker.drain()
    app.start_worker("new")
    app.outside.approve(key)
    app.outside.answer("ask", key, 1)
    assert (run.output(), app.worker.exit_code()) == (["approved", 1], 0)
    assert app.outside.requests("resolve", key) == []


def test_every_answer_is_right_while_workers_are_killed_under_load(app):
    with Load(app) as load:
        worker = app.worker
        for _ in range(2):
            victim, worker = worker, app.start_worker()
            victim.kill()
            load.goes_on()


def test_a_killed_workers_step_is_repeated_its_charge_resolved_and_its_idempotent_call_resent(app, key):
    run = app.start(["all", call("store/ask", key), charge(key), send(key)])
    for verb in "ask", "charge", "send":
        app.outside.wait_for(verb, key)
    app.deploy("old")
    for verb, answer in ("ask", 1), ("resolve", "approved"), ("send", "sent"):
        app.outside.answer(verb, key, answer)
    assert run.output() == [1, "approved", "sent"]
    first, second = app.outside.requests("send", key)
    assert (first, len(app.outside.requests("charge", key))) == (second, 1)


def test_a_paused_workers_step_goes_on_elsewhere_and_counts_once(app, key):
    run = app.start(call("store/ask", key))
    app.outside.wait_for("ask", key)
    second = app.start_worker()
    app.worker.send(signal.SIGSTOP)
    app.outside.wait_for("ask", key, 2)
    app.outside.answer("ask", key, 1)
    assert run.output() == 1
    app.worker.send(signal.SIGCONT)
    second.kill()
    assert app.run(add(key)) == 2


def test_a_replay_sees_the_same_time_random_numbers_and_winner_and_repeats_no_step(app, key, other):
    app.outside.answer("ask", other, 0)
    chance = seq(["now"], ["random"], ["random"], ["race", ["sleep", 1], ["child", key, ["id"]]], add(key))
    run = app.start(seq(["tell", other, chance], SIGNAL, ["sleep", 1])).waiting_for()
    app.deploy("old")
    run.signal()
    # The node compares the input of `tell` with its journal, and would pause the run.
    assert (run.ended().state, app.total(key)) == ("succeeded", 1)
    [[_, first, second, *_]] = app.outside.requests("ask", other)
    assert first != second


def test_a_run_whose_worker_is_missing_waits_and_says_so(app, key):
    app.outside.approve(key)
    app.kill_workers()
    run = app.start(seq(add(key), charge(key)))
    for service in "flows", "store", "bank":
        eventually(run.shown, lambda shown, it=service: all(word in str(shown) for word in ("worker", f"`{it}")))
        assert service in {it["service"] for it in app.cluster.ask("/v1/workers")["unserved"]}
        assert run.status().state == "running"
        app.start_worker("old", [service])
    assert run.output() == [1, "approved"]


def test_a_new_service_joins_under_load_and_a_run_that_needed_it_goes_on(app, key):
    run = app.start(call("late/add", key, 3))
    run.paused_for("late")
    with Load(app) as load:
        app.start_worker("old", ["late"])
        assert run.output() == 3
        load.goes_on()
    assert load.closed == []


def test_a_run_that_new_code_does_not_fit_pauses_and_finishes_on_code_that_does(app):
    changes = {
        "step": lambda key: call("store/subtract", key, 1),
        "key": lambda key: add(f"{key}!"),
        "input": lambda key: add(key, 2),
        "kind": lambda key: ["sleep", 1],
        "more": lambda key: ["all", add(key), add(key)],
        "fewer": lambda key: ["id"],
    }
    keys = {name: app.name() for name in changes}
    runs = [app.start(seq(by_build(old=add(key), new=changes[it](key)), SIGNAL)) for it, key in keys.items()]
    for run in runs:
        run.waiting_for()
    app.deploy("new")
    for run in runs:
        run.signal()
        run.paused_for("journal")
    app.start_worker("old")
    assert [run.output() for run in runs] == [[1, None]] * len(runs)
    assert [app.total(key) for key in keys.values()] == [1] * len(runs)


def test_a_patch_changes_only_new_runs_and_can_be_retired_or_taken_back(app):
    def start():
        old, new = add(key := app.name(), 1), add(key, 2)
        code = by_build(old=old, new=["patched", new, old], back=["was-patched", new, old], last=["retire-patch", new])
        return app.start(seq(code, SIGNAL)).waiting_for()

    def sides(*runs):
        for run in runs:
            run.signal()
        return [run.output()[0] for run in runs]

    before = start()
    app.deploy("new")
    taken_back, retired = start(), start()
    assert sides(before, start()) == [1, 2]
    app.deploy("back")
    assert sides(taken_back, start()) == [2, 1]
    app.deploy("last")
    assert sides(retired, start()) == [2, 2]


def test_a_worker_whose_token_does_not_name_its_service_is_told_so_and_ends(app, tmp_path):
    token = app.cluster.command("worker-token", "store").strip()
    (tmp_path / "team.json").write_text(json.dumps(app.cluster.listed | {"worker_token": token}))
    ended = subprocess.run(
        [*COMMANDS[app.language], "worker", "--longest-block", "15", "store", "bank"],
        env=app.environment | {"TIDEWATER_CLUSTER": str(tmp_path / "team.json")},
        capture_output=True,
        text=True,
        timeout=PATIENCE_SECONDS,
    )
    assert ended.returncode == 1
    assert "does not cover the service `bank`" in ended.stderr
