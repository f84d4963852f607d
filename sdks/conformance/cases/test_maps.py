"""One step or child for each of many items."""

from harness.app import App
from harness.scripts import SIGNAL, add, call, seq
from harness.waiting import eventually


def map_of(what: str, items: object, concurrency: int = 2) -> list[object]:
    """Gives the index and the reason of each failure, and the `code` of one whose class is `Declined`."""
    return ["map", what, items, concurrency]


def test_a_handler_runs_for_more_items_than_a_run_may_have_steps(app: App, key: str) -> None:
    assert app.start(["count", key, 10_500, 100]).output() == []
    assert [app.total(f"{key}-{number}") for number in range(3)] == [3_500] * 3


def test_a_plain_step_is_retried_and_its_failures_keep_their_class(app: App, key: str) -> None:
    names = [f"{key}-{number}" for number in range(4)]
    for name, answers in zip(names, (["done"], ["declined"], ["broken", "done"], ["declined"]), strict=True):
        app.outside.answer("post", name, *answers)
    assert app.start(map_of("step", names)).output() == [[1, "declined", 1], [3, "declined", 1]]
    assert [len(app.outside.requests("post", name)) for name in names] == [1, 1, 2, 1]


def test_children_that_fail_are_named_and_undo_their_own_steps(app: App, key: str) -> None:
    items = [add(key, 1), seq(add(key, 10), ["fail", "no"]), add(key, 100)]
    assert app.start(map_of("children", items)).output() == [[1, "no", None]]
    assert app.total(key) == 101


def test_no_more_items_run_at_once_than_the_bound_and_a_slow_one_holds_up_no_other(app: App, key: str) -> None:
    names = [f"{key}-{number}" for number in range(4)]
    run = app.start(map_of("step", names))
    for name in names[:2]:
        app.outside.wait_for("post", name)
    assert app.outside.requests("post", names[2]) == []
    app.outside.answer("post", names[1], "done")
    app.outside.wait_for("post", names[2])
    assert app.outside.requests("post", names[3]) == []
    for name in names:
        app.outside.answer("post", name, "done")
    assert run.output() == []


def test_a_deploy_in_the_middle_may_change_the_bound_and_repeats_no_item(app: App, key: str, other: str) -> None:
    items = [add(key), call("store/ask", other), add(key)]
    run = app.start(
        seq(["by-build", {"old": map_of("children", items, 1), "new": map_of("children", items, 9)}], SIGNAL)
    )
    app.outside.wait_for("ask", other)
    app.deploy("new")
    app.outside.answer("ask", other, 1)
    run.signal()
    assert (run.output(), app.total(key)) == ([[], None], 2)


def test_a_build_with_other_items_pauses_the_run(app: App, key: str) -> None:
    builds = {"old": map_of("children", [add(key)]), "new": map_of("children", [add(key, 2)])}
    run = app.start(seq(["by-build", builds], SIGNAL)).waiting_for()
    app.deploy("new")
    run.signal()
    run.paused_for("a map of `flows/script` over 1 items")
    run.order("kill")


def test_a_cancellation_reaches_the_items_under_way_and_begins_no_other(app: App, key: str, other: str) -> None:
    run = app.start(map_of("children", [seq(add(key), SIGNAL), add(other)], 1))
    eventually(lambda: app.total(key) == 1)
    run.cancel()
    assert (run.ended().state, app.total(key), app.total(other)) == ("cancelled", 0, 0)


def test_a_map_that_times_out_is_cancelled(app: App, key: str, other: str) -> None:
    assert app.run(["timeout", 200, map_of("children", [seq(add(key), SIGNAL), add(other)], 1)]) == "timed out"
    assert (app.total(key), app.total(other)) == (0, 0)
