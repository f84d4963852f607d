"""A plain step's call has a deadline, sends heartbeats, and is interrupted once its run no longer waits for it."""

import time

from harness.app import App
from harness.scripts import SIGNAL, seq

STILL_OPEN = "Still open when the code gave up waiting (1): step 0 `bank/{}`."


def watch(name: str, which: str = "watch") -> list[object]:
    return ["function", which, name, 0]


def test_a_run_whose_fallback_has_answered_replies_and_names_the_losers_call(app: App, key: str, other: str) -> None:
    app.outside.answer("post", other, "fallback")
    run = app.start(seq(["race", ["function", "post", key, 1], SIGNAL], ["function", "post", other, 1]))
    app.outside.wait_for("post", key)
    run.signal("too slow")
    status = run.ended()
    assert (status.output, status.leftovers) == (["too slow", "fallback"], STILL_OPEN.format("post"))
    app.outside.answer("post", key, "late")
    assert (run.status(), len(app.outside.requests("post", key))) == (status, 1)


def test_a_call_sees_that_its_run_is_cancelled(app: App, key: str) -> None:
    app.outside.answer("watch", key, "go on")
    run = app.start(watch(key))
    app.outside.wait_for("watch", key)
    run.cancel()
    assert run.ended().in_doubt
    app.outside.wait_for("stopped", key)
    app.outside.answer("stopped", key, None)


def test_a_deadline_ends_a_step_whatever_its_call_does(app: App, key: str) -> None:
    status = app.start(["unless-late", ["function", "post-soon", key, 1]]).ended()
    assert (status.output, status.leftovers) == ("late", STILL_OPEN.format("post-soon"))
    app.outside.answer("post", key, "late")


def test_heartbeats_keep_one_attempt_going_past_its_time_limit(app: App, key: str) -> None:
    """The limit is 3 s, and the node's own is a second longer."""
    app.outside.answer("watch", key, "go on")
    run = app.start(watch(key, "watch-briefly"))
    app.outside.wait_for("watch", key)
    time.sleep(5)
    app.outside.answer("watch", key, "done")
    assert run.output() == "done"
    assert (run.history().steps[0][2], app.outside.requests("stopped", key)) == (1, [])


def test_an_attempt_whose_heartbeats_end_is_cancelled_and_made_again(app: App, key: str) -> None:
    app.outside.answer("watch", key, "go on", "fall silent")
    run = app.start(watch(key, "watch-briefly"))
    app.outside.wait_for("stopped", key)
    app.outside.answer("watch", key, "done")
    app.outside.answer("stopped", key, None)
    assert run.output() == "done"


def test_a_loser_is_given_up_after_a_deploy_and_the_death_of_every_node(app: App, key: str) -> None:
    """It comes last, since leaders may still move after it, and a call is then made again."""
    run = app.start(["race", ["function", "post", key, 1], SIGNAL])
    app.outside.wait_for("post", key)
    with app.cluster.killed(*app.cluster.nodes):
        app.worker.kill()
    app.start_worker("new")
    run.signal("too slow")
    assert run.ended().leftovers == STILL_OPEN.format("post")
    app.outside.answer("post", key, "late")
