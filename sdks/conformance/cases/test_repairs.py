"""A defect pauses its run, and an operator retries, settles and forks runs."""

import subprocess

import pytest

from harness.outside import HANG_UP
from harness.programs import ClientError
from harness.scripts import SIGNAL, act, add, call, chain, charge, send, seq
from harness.waiting import eventually


def mended_in_new(key):
    return act(key, ["set", "a", 1], ["by-build", {"old": ["throw"], "new": ["get", "a"]}])


def ask(key):
    """The external system decides whether it fails."""
    return call("store/ask", key)


def stuck_at(run, name):
    return eventually(lambda: [it["position"] for it in run.shown().get("stuck_steps", []) if it["name"] == name])[0]


def repair_all(app, label, repair):
    return app.client.request("repair-all", "flows/script", label, repair)


def test_a_defect_after_a_charge_pauses_the_run_until_its_fix_is_deployed(app, key):
    app.outside.approve(key)
    run = app.start(seq(charge(key), ["catch", mended_in_new(key)]))
    assert "a bug" in run.paused_for("`store/act` has a defect")
    assert app.run(act(key, ["get", "a"])) == [None]
    assert run.repair("retry") == "done"
    app.cluster.crash()
    run.paused_for("has a defect")
    app.deploy("new")
    assert run.output() == ["approved", [None, 1]]
    assert (len(app.outside.requests("charge", key)), run.repair("retry")) == (1, "ended")


def test_a_step_with_a_defect_is_settled_with_a_result_of_its_type(app, key):
    run = app.start(seq(call("store/swap", key, "no person"), SIGNAL))
    position = stuck_at(run, "store/swap")
    with pytest.raises(ClientError, match="step 0 `store/swap`"):
        run.repair("settle", {"step": "store/add", "result": 1})
    person = {"name": "ada", "serial": 2**53 + 1}
    assert run.repair("settle", {"step": position, "result": person}) == "done"
    assert run.repair("settle", {"step": "store/swap", "result": person}) == "done"
    with pytest.raises(ClientError, match="settled otherwise"):
        run.repair("settle", {"step": position, "failure": "no"})
    app.cluster.crash()
    run.signal("go")
    assert run.output() == [person, "go"]
    assert run.shown()["history"]["steps"][0]["settled"]
    assert "settled" in run.history().events


def test_a_result_that_the_steps_type_rules_out_is_refused(app, key):
    run = app.start(call("store/swap", key, "no person"))
    position = stuck_at(run, "store/swap")
    if app.language != "rust":  # A Rust worker declares the types of exposed code only.
        with pytest.raises(ClientError, match="no result of `store/swap`"):
            run.repair("settle", {"step": position, "result": {"name": 7}})
    run.repair("settle", {"step": position, "failure": "given up", "in_doubt": True})
    assert (run.ended().reason, run.ended().in_doubt) == ("given up", True)


def test_a_stuck_call_is_failed_by_hand_so_that_its_cancelled_run_undoes_its_steps(app, key):
    app.outside.answer("charge", key, HANG_UP)
    app.outside.answer("resolve", key, HANG_UP)
    run = app.start(seq(add(key), charge(key)))
    stuck_at(run, "bank/charge")
    run.cancel()
    app.cluster.command("workflows", "settle", "flows/script", run.id, "--step", "bank/charge", "--fail", "not taken")
    assert (run.ended().reason, app.total(key)) == ("not taken", 0)
    assert len(app.outside.requests("charge", key)) == 1


def test_a_settled_call_hands_its_result_down_its_chain_and_its_late_answer_changes_nothing(app, key):
    run = app.start(seq(chain(key, ("bank/charge", key), ("store/add", key)), SIGNAL))
    run.repair("settle", {"step": stuck_at(run, "bank/charge"), "result": 5})
    run.waiting_for()
    app.outside.approve(key)
    run.signal("go")
    assert (run.output(), app.receipt(key), len(app.outside.requests("charge", key))) == ([5, "go"], None, 1)


def test_a_plain_step_that_is_retried_without_end_is_settled_between_two_tries(app, key):
    app.outside.answer("post", key, "broken")
    run = app.start(seq(["function", "post", key, 5], SIGNAL))
    app.outside.wait_for("post", key, 3)
    name = run.shown()["history"]["steps"][0]["name"]
    run.repair("settle", {"step": name, "result": "by hand"})
    app.cluster.crash()
    run.waiting_for()
    run.repair("settle", {"step": name, "result": "by hand"})
    run.signal("go")
    assert run.output() == ["by hand", "go"]


def test_a_fork_keeps_what_stands_and_does_again_what_was_undone(app, key, other):
    app.outside.approve(key)
    app.outside.answer("ask", other, "declined", 7)
    app.outside.answer("ask", key, 1)
    run = app.start(seq(["id"], SIGNAL, add(key), ["tell", key, ["random"]], charge(key), ask(other)))
    run.signal("go")
    ended = run.ended()
    assert (ended.state, app.total(key)) == ("failed", 1)
    fork = run.fork()
    assert fork.id == f"{run.id}.fork1" == run.fork().id
    app.cluster.crash()
    assert fork.output() == [run.id, "go", 2, 2, "approved", 7]
    assert [len(app.outside.requests(verb, key)) for verb in ("charge", "ask")] == [1, 1]
    assert [it.get("reused", False) for it in fork.shown()["history"]["steps"]] == [False, True, True, False]
    assert (run.ended(), fork.history().events[0]) == (ended, "forked")
    with pytest.raises(ClientError, match="a run has one fork"):
        run.fork(from_step=0)
    with pytest.raises(ClientError, match="--keep-values"):
        fork.fork()


def test_a_fork_from_the_first_step_does_all_again_but_the_at_most_once_call(app, key, other):
    app.outside.approve(key)
    app.outside.answer("send", key, "sent")
    app.outside.answer("ask", other, "declined", 7)
    run = app.start(seq(send(key), charge(key), ask(other)))
    run.ended()
    assert run.fork(from_step=0).output() == ["sent", "approved", 7]
    assert [len(app.outside.requests(verb, key)) for verb in ("send", "charge")] == [2, 1]


def test_a_fork_waits_at_an_at_most_once_call_that_failed_and_so_does_its_own_fork(app, key):
    app.outside.answer("charge", key, "declined")
    run = app.start(seq(charge(key), add(key)))
    run.ended()
    fork = run.fork()
    fork.paused_for("`bank/charge` is not sent")
    with pytest.raises(ClientError, match="has not ended"):
        fork.fork()
    fork.order("kill")
    fork.ended()
    second = fork.fork()
    second.paused_for("`bank/charge` is not sent")
    second.repair("settle", {"step": "bank/charge", "result": "paid by hand"})
    assert (second.id, second.output()) == (f"{run.id}.fork2", ["paid by hand", 1])
    assert len(app.outside.requests("charge", key)) == 1


def test_a_fork_does_not_send_a_call_whose_input_has_changed(app, key, other):
    for name in key, other:
        app.outside.approve(name)
    run = app.start(seq(["by-build", {"old": charge(key), "new": charge(other)}], ["fail", "no"]))
    run.ended()
    app.deploy("new")
    run.fork().paused_for("another key or input")
    assert app.outside.requests("charge", other) == []


def test_a_fork_repeats_an_idempotent_call_in_doubt_under_its_key(app, key):
    app.outside.answer("send", key, HANG_UP, HANG_UP, HANG_UP, "sent")
    run = app.start(send(key))
    assert run.ended().in_doubt
    assert run.fork().output() == "sent"
    keys = app.outside.requests("send", key)
    assert (len(keys), len(set(keys))) == (4, 1)


def test_a_fork_asks_which_steps_a_named_undo_has_undone(app, key, other):
    app.outside.answer("ask", other, "declined", 7)
    run = app.start(seq(["undo", "store/subtract", key, 1], call("store/add", key, 1), ask(other)))
    run.ended()
    with pytest.raises(ClientError, match="--undone"):
        run.fork()
    assert (run.fork(undone=[0]).output(), app.total(key)) == ([None, 1, 7], 1)


def test_a_history_shows_the_values_of_a_run_that_is_live_or_has_failed(app, key):
    run = app.start(seq(add(key, 3), chain(2, ("store/add", key), ("store/add", key)), SIGNAL, ["fail", "no"]))
    values = [[key, 3, 3], [key, 2, None], [key, None, 10]]
    assert run.waiting_for().values() == values
    run.signal()
    run.ended()
    assert run.values() == [*values, [key, 3, None]]
    assert "input" not in run.shown()["history"]["steps"][0]
    assert "10" in app.cluster.command("workflows", "show", "flows/script", run.id, "--values").rpartition("result")[2]


def test_runs_are_settled_and_forked_in_bulk_by_their_label(app, key):
    def start(label, name):
        return app.start(seq(["label", "batch", label], mended_in_new(name)))

    runs, bystander = [start(key, app.name()) for _ in range(3)], start("another", app.name())
    for run in *runs, bystander:
        stuck_at(run, "store/act")
    assert repair_all(app, key, ["retry"]) == [[run.id, "done", None] for run in reversed(runs)]
    repair_all(app, key, ["settle", {"step": "store/act", "failure": "later"}])
    assert [run.ended().reason for run in runs] == ["later"] * 3
    assert bystander.shown()["state"] == "paused"
    with pytest.raises(subprocess.CalledProcessError):
        app.cluster.command("workflows", "fork")
    app.deploy("new")
    forks = repair_all(app, key, ["fork", {}])
    assert sorted(forks) == sorted([run.id, "done", f"{run.id}.fork1"] for run in runs)
    assert [app.run_named(id).output() for *_, id in forks] == [[None, [None, 1]]] * 3
    printed = app.cluster.command("workflows", "fork", "--label", f"batch:{key}", "--state", "failed")
    assert printed.count("Its fork is") == 3
