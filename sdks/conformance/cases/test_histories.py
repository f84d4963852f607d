"""What an operator can find and read of runs."""

from harness.outside import HANG_UP
from harness.scripts import SIGNAL, add, charge, seq


def test_a_history_has_each_step_with_its_attempts_and_errors(app, key):
    app.outside.answer("charge", key, HANG_UP)
    app.outside.answer("resolve", key, "declined")
    script = seq(add(key), ["catch", charge(key)], ["compensate"], ["label", "status", "declined at payment"])
    run = app.start(script)
    output, history = run.output(), run.history()
    assert (history.status, history.input, history.output) == ("declined at payment", script, output)
    added, (*charged, cause), undone = history.steps
    assert [added, undone] == [[name, "succeeded", 1, None, None] for name in ("store/add", "store/subtract")]
    assert charged == ["bank/charge", "failed", 2, "declined"]
    assert cause


def test_runs_are_found_by_their_labels_newest_first_and_a_successor_keeps_them(app, key, other):
    value = f"{key} é&=:+%"
    waiting = app.start(seq(["label", "who", value], ["continue-as", SIGNAL])).waiting_for()
    ended = app.start(seq(["label", "who", other], ["sleep", 1], ["label", "who", value]))
    ended.output()

    def found(value):
        return app.client.request("runs", "flows/script", value, "who")

    assert (found(value), found(other)) == ([ended.id, waiting.id], [])
    app.cluster.command("workflows", "signal", "flows/script", waiting.id, "note", '"go"', "--signal-id", "a")
    assert (waiting.output(), found(value)) == ("go", [waiting.id, ended.id])


def test_a_long_label_is_cut_between_characters_and_a_bad_name_pauses_the_run(app):
    run = app.start(["label", "long", "x" + "é" * 200])
    run.output()
    assert run.history().labels == {"long": "x" + "é" * 98 + "…"}
    app.start(["label", "a:b", "c"]).paused_for("label")
