"""State, chains, undos, timers, signals, children, cancellation, `continue_as` and queries, with no faults."""

import time

import pytest

from harness.app import Run
from harness.outside import HANG_UP
from harness.programs import ClientError
from harness.scripts import SIGNAL, act, add, call, chain, seq
from harness.waiting import eventually

HOUR = 3_600_000


def failure(reason, kind="terminal"):
    return {"kind": kind, "reason": reason, "in_doubt": False}


def test_state_outlasts_a_run_and_belongs_to_its_key(app, key, other):
    assert [app.run(add(it, 2)) for it in (key, key, other)] == [2, 4, 2]


def test_a_step_reads_its_own_writes_and_deletions(app, key, other):
    steps = ["key"], ["get", "a"], ["set", "a", 1], ["set", "b", 2], ["get", "a"], ["delete", "a"], ["get", "a"]
    assert app.run(act(key, *steps)) == [key, None, None, None, 1, None, None]
    assert app.run(seq(act(key, ["get", "a"], ["get", "b"]), act(other, ["get", "b"]))) == [[None, 2], [None]]


def test_a_row_is_deleted_after_its_tables_lifetime_and_no_other_is(app, key):
    began = time.monotonic()
    assert app.run(act(key, ["set-fleeting", 7], ["set", "a", 1], ["get-fleeting"])) == [None, None, 7]
    assert eventually(lambda: app.run(act(key, ["get-fleeting"])), lambda found: found != [7]) == [None]
    assert time.monotonic() - began >= 2
    assert app.run(act(key, ["get", "a"])) == [1]


def test_concurrent_steps_on_one_row_each_count_once(app, key):
    assert sorted(app.run(["all", *[add(key)] * 100])) == list(range(1, 101))


def test_a_counter_never_gives_more_than_its_limit(app, key):
    assert sorted(app.run(["all", *[act(key, ["take", 2, 11])] * 20])) == [[False]] * 15 + [[True]] * 5
    assert app.run(act(key, ["used"], ["give-back", 3], ["take", 4, 11], ["used"])) == [10, None, True, 11]


def test_a_pool_gives_each_item_to_one_taker(app, key):
    taken = [items for [items] in app.run(["all", *[act(key, ["take-any", 2, 10])] * 20]) if items]
    assert sorted(item for items in taken for item in items) == list(range(1, 11))
    steps = ["put-back", [3, 4]], ["take-these", [4, 5]], ["take-these", [4]], ["take-any", 1, 10], ["taken"]
    assert app.run(act(key, *steps)) == [None, False, True, [3], 10]


@pytest.mark.parametrize(("how", "kept"), [("fail", [None, 0, 0]), ("fail-keeping-writes", [1, 1, 1])])
def test_a_refusal_drops_its_writes_unless_it_keeps_them(app, key, how, kept):
    refused = act(key, ["set", "a", 1], ["take", 1, 5], ["take-any", 1, 5], [how, "no"])
    assert app.run(seq(["catch", refused], act(key, ["get", "a"], ["used"], ["taken"]))) == [failure("no"), kept]


def test_a_handler_that_reads_outside_is_tried_until_it_succeeds(app, key):
    app.outside.answer("ask", key, HANG_UP, HANG_UP, 7)
    assert app.run(call("store/ask", key)) == 7


def test_a_slow_handler_holds_up_no_other_step_of_its_key_and_loses_no_update(app, key):
    slow = app.start(call("store/ask", key))
    app.outside.wait_for("ask", key)
    assert app.run(add(key, 1)) == 1
    app.outside.answer("ask", key, 10)
    assert slow.output() == 11


def test_a_query_sees_every_acknowledged_write_and_its_own_are_dropped(app, key):
    app.run(add(key, 5))
    assert [app.total(key), app.total(key)] == [5, 5]


def test_a_chain_hands_each_result_to_the_next_step(app, key, other):
    assert app.run(chain(3, ("store/add", key), ("store/add", key), ("store/add", other))) == 6
    assert [app.total(key), app.total(other)] == [6, 6]


def test_a_refusal_stops_a_chain_and_undoes_only_the_steps_before_it(app, key, other):
    app.outside.answer("ask", refuser := app.name(), "declined")
    steps = ("store/add", key), ("store/ask", refuser), ("store/add", other)
    status = app.start(chain(3, *[(*step, "store/subtract") for step in steps])).ended()
    assert (status.state, status.reason, status.in_doubt) == ("failed", "declined", False)
    assert [app.total(it) for it in (key, refuser, other)] == [0, 0, 0]


def test_a_retry_goes_on_from_the_refused_step_and_repeats_no_other(app, key, other):
    app.outside.answer("ask", other, "busy", "busy", 9)
    assert app.run(chain(1, ("store/add", key), ("store/ask", other), attempts=5)) == 9
    assert app.total(key) == 1


@pytest.mark.parametrize(("answer", "tries"), [("busy", 3), ("declined", 1)])
def test_a_retry_ends_at_its_last_attempt_or_at_a_terminal_failure(app, key, answer, tries):
    app.outside.answer("ask", key, answer)
    assert app.start(chain(None, ("store/ask", key), attempts=3)).ended().reason == answer
    assert len(app.outside.requests("ask", key)) == tries


def test_undos_run_once_though_the_run_compensates_and_then_fails(app, key, other):
    run = app.start(seq(add(key), ["undo", "store/add", other, 5], ["compensate"], SIGNAL, ["fail", "no"]))
    run.waiting_for()
    assert [app.total(key), app.total(other)] == [0, 5]
    run.signal()
    assert (run.ended().reason, app.total(key), app.total(other)) == ("no", 0, 5)


def test_a_run_that_succeeds_runs_no_undo(app, key):
    app.run(seq(["undo", "store/add", key, 5], add(key)))
    assert app.total(key) == 1


def test_a_timer_is_never_early(app):
    began = time.time()
    before, _, after = app.run(seq(["now"], ["sleep", 200], ["now"]))
    assert began * 1000 - 1 <= before <= after - 200 <= time.time() * 1000 - 199


def test_many_timers_at_once_all_fire(app):
    assert app.run(["all", *[["sleep", span] for span in range(100)]]) == [None] * 100


def test_concurrent_results_keep_the_order_of_asking(app, key):
    run = app.start(["all", SIGNAL, add(key), ["id"]])
    run.signal("last")
    assert run.output() == ["last", 1, run.id]


def test_signals_wait_in_order_and_each_id_counts_once(app):
    run = app.start(seq(SIGNAL, SIGNAL, SIGNAL))
    assert [run.signal(value, id=value) for value in "aab"] == ["durable"] * 3
    with pytest.raises(ClientError, match="Conflict"):
        run.signal("changed", id="a")
    run.signal("c")
    assert run.output() == ["a", "b", "c"]
    assert run.signal("late") == "ended"


def test_an_ending_lists_the_signals_that_were_never_taken(app, key):
    run = app.start(call("store/ask", key))
    run.signal(id="unread")
    app.outside.answer("ask", key, 0)
    assert run.ended().unread_signals == [["note", "unread"]]


def test_a_signal_beats_a_timeout(app):
    run = app.start(["timeout", HOUR, SIGNAL])
    run.signal("in time")
    assert run.output() == "in time"


@pytest.mark.parametrize("lost", [["timeout", 1, SIGNAL], ["race", SIGNAL, ["sleep", 1]]], ids=["timeout", "race"])
def test_a_wait_that_has_lost_takes_no_signal(app, key, lost):
    run = app.start(seq(lost, call("store/ask", key), SIGNAL))
    app.outside.wait_for("ask", key)
    run.signal("kept")
    app.outside.answer("ask", key, 0)
    assert run.output()[2] == "kept"


def test_a_step_that_loses_a_race_is_undone_though_the_run_succeeds(app, key, other):
    app.outside.answer("ask", other, 0)
    run = app.start(["tell", other, ["race", chain(4, ("store/ask", key, "store/subtract")), SIGNAL]])
    app.outside.wait_for("ask", key)
    run.signal("won")
    assert app.outside.wait_for("ask", other)[0] == "won"
    app.outside.answer("ask", key, 5)
    run.output()
    assert app.total(key) == 5 - 4


def test_a_parent_gets_its_childs_output_or_failure(app, key, other):
    script = seq(["child", key, ["id"]], ["catch", ["child", other, ["fail", "no"]]])
    assert app.run(script) == [key, failure("no")]


def test_a_child_is_joined_by_its_id_and_input(app, key):
    assert [app.run(["join-child", key, add(key)]) for _ in range(2)] == [1, 1]
    assert app.run(["catch", ["join-child", key, add(key, 2)]])["kind"] == "terminal"
    assert app.total(key) == 1


def test_a_spawned_child_outlives_its_parent(app, key):
    app.run(["spawn", key, SIGNAL])
    Run(app, key).signal("alive")
    assert Run(app, key).output() == "alive"


@pytest.mark.parametrize("wait", [SIGNAL, ["sleep", HOUR], ["timeout", HOUR, SIGNAL]], ids=lambda wait: wait[0])
def test_cancelling_ends_a_wait_and_runs_the_undos(app, key, wait):
    run = app.start(seq(add(key), wait)).waiting_for("timer" if wait[0] == "sleep" else "signal")
    assert (app.total(key), run.cancel()) == (1, "durable")
    assert (run.ended().state, app.total(key), run.cancel()) == ("cancelled", 0, "ended")


def test_cancelling_reaches_every_awaited_descendant(app, key, other):
    app.outside.answer("ask", key, 0)
    run = app.start(["child", key, ["child", other, seq(add(other), call("store/ask", key), SIGNAL)]])
    app.outside.wait_for("ask", key)
    run.cancel()
    assert [it.ended().state for it in (run, Run(app, key), Run(app, other))] == ["cancelled"] * 3
    assert app.total(other) == 0


def test_only_shielded_steps_run_after_a_cancellation(app, key):
    run = app.start(seq(["catch", SIGNAL], ["catch", add(key, 10)], ["shielded", seq(["sleep", 1], add(key))]))
    run.waiting_for().cancel()
    assert run.output() == [failure("cancelled", "cancelled")] * 2 + [[None, 1]]


def test_a_kill_runs_no_undo_and_says_so(app, key):
    run = app.start(seq(add(key), SIGNAL)).waiting_for()
    run.order("kill")
    status = run.ended()
    assert (status.in_doubt, app.total(key)) == (True, 1)
    assert "Undos not run (1): `store/subtract`" in status.reason


def test_continuing_keeps_the_id_and_the_unread_signals_and_forgets_the_undos(app, key, other):
    successor = seq(["tell", other, seq(["id"], SIGNAL)], ["fail", "no"])
    run = app.start(seq(add(key), call("store/ask", other), ["continue-as", successor]))
    run.signal("carried")
    app.outside.answer("ask", other, 0)
    status = run.ended()
    assert (status.reason, status.in_doubt, app.total(key)) == ("no", False, 1)
    assert app.outside.requests("ask", other)[-1] == [run.id, "carried"]


def test_a_repeated_start_joins_its_run_and_another_input_is_a_conflict(app, key):
    assert [app.run(add(key), id=key) for _ in range(2)] == [1, 1]
    with pytest.raises(ClientError, match="Conflict"):
        app.run(add(key, 2), id=key)


@pytest.mark.parametrize("asked", [("status", "flows/script"), ("status", "flows/unknown"), ("query", "store/add")])
def test_an_unknown_run_or_an_unexposed_name_is_not_found(app, key, asked):
    with pytest.raises(ClientError, match="NotFound"):
        app.client.request(*asked, key)
