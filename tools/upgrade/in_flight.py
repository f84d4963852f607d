"""Runs that one build takes as far as their `yield`, and another finishes."""

from harness.app import Run
from harness.scripts import SIGNAL, add, call, chain, charge, seq
from harness.waiting import eventually

HOUR = 3_600_000


def owes_undos(app, key, other):
    run = app.start(seq(add(key), ["undo", "store/add", other, 5], SIGNAL, ["fail", "no"])).waiting_for()
    yield
    run.signal()
    assert (run.ended().reason, app.total(key), app.total(other)) == ("no", 0, 5)


def has_compensated(app, key, _):
    run = app.start(seq(add(key), ["compensate"], add(key, 2), SIGNAL)).waiting_for()
    yield
    run.signal()
    assert (run.output(), app.total(key)) == ([1, None, 2, None], 2)


def has_undone_a_loser(app, key, other):
    loser = chain(3, ("store/add", key, "store/subtract"), ("store/add", other, "store/subtract"))
    run = app.start(seq(["race", loser, ["quote", "won"]], ["sleep", 1], add(key), SIGNAL, add(key))).waiting_for()
    yield
    run.signal()
    assert (run.output(), app.total(key), app.total(other)) == (["won", None, 1, None, 2], 2, 0)


def has_lost_waits(app, *_):
    run = app.start(seq(["timeout", 1, SIGNAL], ["race", SIGNAL, ["sleep", 1]], ["publish", 1], SIGNAL))
    eventually(lambda: app.client.request("view", "flows/script", run.id))
    yield
    run.signal("kept")
    assert run.output() == ["timed out", None, None, "kept"]


def has_a_failed_join(app, key, _):
    failing = call("store/act", key, ["fail", "no"])
    run = app.start(seq(["catch", ["all", add(key), failing]], SIGNAL, ["fail", "no"])).waiting_for()
    yield
    run.signal()
    assert (run.ended().reason, app.total(key)) == ("no", 0)


def is_in_a_race_after_a_charge(app, key, _):
    app.outside.approve(key)
    run = app.start(["race", seq(charge(key), ["sleep", HOUR]), SIGNAL]).waiting_for("timer")
    yield
    run.signal()
    assert "bank/charge" in run.ended().leftovers
    assert len(app.outside.requests("charge", key)) == 1


def is_in_a_join_with_a_child(app, key, other):
    run = app.start(["timeout", HOUR, ["all", seq(SIGNAL, SIGNAL), ["child", other, seq(add(key), SIGNAL)]]])
    run.signal("before")
    eventually(lambda: app.total(key))
    yield
    run.signal("after")
    Run(app, other).signal("child")
    assert run.output() == [["before", "after"], [1, "child"]]


def will_be_cancelled(app, key, other):
    run = app.start(["child", other, seq(add(key), ["sleep", HOUR])])
    eventually(lambda: app.total(key))
    yield
    run.cancel()
    assert (run.ended().state, app.total(key)) == ("cancelled", 0)


def has_continued(app, key, _):
    run = app.start(seq(add(key), ["continue-as", seq(SIGNAL, add(key))])).waiting_for()
    yield
    run.signal("carried")
    assert run.output() == ["carried", 2]


def has_retried_and_kept_to_a_rate(app, key, other):
    app.outside.answer("send", key, "busy", "sent")
    app.outside.answer("send", other, "sent")
    slowly = ["all", *[call("bank/send-slowly", other, other)] * 3]
    run = app.start(seq(chain(key, ("bank/send", key), attempts=2), slowly, SIGNAL, slowly)).waiting_for()
    yield
    run.signal()
    assert run.output() == ["sent", ["sent"] * 3, None, ["sent"] * 3]
    assert [len(app.outside.requests("send", it)) for it in (key, other)] == [2, 6]


def waits_for_a_permit(app, key, _):
    holder = app.start(["permit", key, SIGNAL]).waiting_for()
    waiter = app.start(["permit", key, add(key)]).waiting_for("its turn under the limit")
    yield
    assert app.total(key) == 0
    holder.signal("done")
    assert (holder.output(), waiter.output()) == ("done", 1)


def is_scheduled(app, key, _):
    app.client.request("put-schedule", "flows/script", key, add(key), "* * * * * *", "UTC", "queue")
    eventually(lambda: app.total(key))
    yield
    before = app.total(key)
    eventually(lambda: app.total(key) > before)
    started = app.client.request("pause-schedule", "flows/script", key)["runs_started"]
    assert eventually(lambda: app.total(key), lambda total: total >= started) == started


KINDS = [
    owes_undos,
    has_compensated,
    has_undone_a_loser,
    has_lost_waits,
    has_a_failed_join,
    is_in_a_race_after_a_charge,
    is_in_a_join_with_a_child,
    will_be_cancelled,
    has_continued,
    has_retried_and_kept_to_a_rate,
    waits_for_a_permit,
    is_scheduled,
]


def begin(app):
    runs = [kind(app, app.name(), app.name()) for kind in KINDS]
    for run in runs:
        next(run)
    return runs


def finish(runs):
    for run in runs:
        next(run, None)
