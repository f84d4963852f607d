"""Clients ask running workflows, which reply or refuse."""

import contextlib
from collections.abc import Iterator

import pytest

from harness.app import App, Run
from harness.programs import Client, ClientError
from harness.scripts import SIGNAL, add, call, seq

FLAGS = {"--election-ms": "1000"}

ANSWER = ["answer"]
"""Takes a question, whose value is a script, and replies with its result. A failure is a refusal."""


def ask(run: Run, id: str, script: object) -> list[object]:
    return run.request("ask", id, script)


@contextlib.contextmanager
def asking(app: App, run: Run, id: str, script: object) -> Iterator[Client]:
    """A second client, which waits for this question's answer."""
    with contextlib.closing(Client(app.language, app.environment)) as client:
        client.send("ask", "flows/script", run.id, id, script)
        yield client


def test_a_question_runs_steps_once_and_its_id_keeps_its_answer_after_the_end(app: App, key: str) -> None:
    run = app.start(seq(ANSWER, ANSWER, ANSWER))
    answers = [(add(key, 5), ["replied", 5]), (["fail", "no"], ["refused", "no"]), (add(key, 2), ["replied", 7])]
    for asked in range(1, 4):
        for id, (script, answer) in enumerate(answers[:asked]):
            assert ask(run, str(id), script) == answer
    assert (run.output(), app.total(key)) == ([None] * 3, 7)
    assert [ask(run, str(id), script) for id, (script, _) in enumerate(answers)] == [it for _, it in answers]
    assert ask(run, "late", add(key)) == ["ended", None]
    with pytest.raises(ClientError, match="Conflict"):
        ask(run, "0", add(key, 6))
    with pytest.raises(ClientError, match="NotFound"):
        ask(Run(app, app.name()), "0", add(key))
    assert app.total(key) == 7


def test_a_reply_keeps_large_integers_and_null(app: App) -> None:
    run = app.start(seq(ANSWER, ANSWER))
    for id, value in enumerate([2**62 + 1, None]):
        assert ask(run, str(id), ["quote", value]) == ["replied", value]


def test_a_wait_that_loses_a_race_takes_no_question(app: App) -> None:
    run = app.start(seq(["timeout", 1, ANSWER], ["race", ANSWER, SIGNAL], SIGNAL, ANSWER))
    run.waiting_for("signal `note`").signal("first")
    with asking(app, run, "q", ["quote", 1]) as client:
        run.signal("second")
        assert client.receive() == ["replied", 1]
    assert run.output() == ["timed out", "first", "second", None]


def test_a_question_is_answered_while_an_earlier_one_waits(app: App, key: str) -> None:
    run = app.start(["all", ANSWER, ANSWER])
    with asking(app, run, "slow", call("store/ask", key)) as client:
        app.outside.wait_for("ask", key)
        assert ask(run, "quick", ["quote", 1]) == ["replied", 1]
        app.outside.answer("ask", key, 2)
        assert client.receive() == ["replied", 2]


def test_a_taken_question_is_unanswered_if_its_run_is_cancelled_or_killed(app: App) -> None:
    for stop in Run.cancel, lambda run: run.order("kill"):
        run = app.start(ANSWER)
        with asking(app, run, "q", SIGNAL) as client:
            stop(run.waiting_for("signal `note`"))
            assert client.receive()[0] == "unanswered"
        assert ask(run, "q", SIGNAL)[0] == "unanswered"


def test_answers_pass_through_continue_as_and_a_taken_question_does_not(app: App, key: str) -> None:
    run = app.start(seq(ANSWER, ANSWER))
    assert ask(run, "a", add(key)) == ["replied", 1]
    assert ask(run, "b", ["continue-as", seq(ANSWER, SIGNAL)])[0] == "unanswered"
    assert [ask(run, "a", add(key)), ask(run, "c", add(key))] == [["replied", 1], ["replied", 2]]


def test_a_value_that_the_schema_or_the_type_rules_out_leaves_the_run_waiting(app: App) -> None:
    run = app.start(["block-host"])
    with pytest.raises(ClientError, match=r"Rejected.*malformed"):
        run.request("ask-to-block", "a", 5)
    state, reason = run.request("ask-to-block", "b", {"address": "nobody"})
    assert (state, "malformed" in reason) == ("refused", True)
    app.deploy("old")
    assert run.request("ask-to-block", "c", {"address": "192.0.2.1"}) == ["replied", "192.0.2.1"]


def test_a_new_build_repeats_the_old_reply_and_pauses_if_it_would_have_refused(app: App) -> None:
    changed, refused = ({"old": ["quote", "old"], "new": new} for new in (["quote", "new"], ["fail", "no"]))
    runs = [(app.start(seq(ANSWER, SIGNAL, ANSWER)), ["by-build", it]) for it in (changed, refused)]
    assert [ask(run, "a", script) for run, script in runs] == [["replied", "old"]] * 2
    app.deploy("new")
    for run, _ in runs:
        run.signal()
    assert ask(runs[0][0], "b", runs[0][1]) == ["replied", "new"]
    runs[1][0].paused_for("the reply to question 1")
    assert [ask(run, "a", script) for run, script in runs] == [["replied", "old"]] * 2


def test_a_client_gets_its_answer_though_every_node_and_the_worker_die_meanwhile(app: App, key: str) -> None:
    run = app.start(seq(ANSWER, ANSWER))
    assert ask(run, "a", add(key)) == ["replied", 1]
    with asking(app, run, "b", seq(add(key), SIGNAL)) as client:
        run.waiting_for("signal `note`")
        with app.cluster.killed(*app.cluster.nodes):
            app.worker.kill()
        app.start_worker()
        run.signal("go")
        assert client.receive() == ["replied", [2, "go"]]
    assert (ask(run, "a", add(key)), app.total(key)) == (["replied", 1], 2)
