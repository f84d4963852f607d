"""`tidewater check` replays the live runs on a build that gets no work."""

import json
import subprocess

from harness.app import SERVICES
from harness.cluster import BIN
from harness.programs import COMMANDS
from harness.scripts import SIGNAL, add, charge, seq
from harness.waiting import eventually


def check(app, build, services=SERVICES):
    """Its exit code, the reasons by the ids of the runs that do not fit, and its whole report."""
    worker = [*COMMANDS[app.language], "worker", "--longest-block", "15", *services]
    command = [BIN / "tidewater", "check", "--dir", app.cluster.folder, "--json", "--", *worker]
    done = subprocess.run(
        command, env=app.environment | {"TIDEWATER_BUILD": build}, stdout=subprocess.PIPE, check=False
    )
    report = json.loads(done.stdout)
    return done.returncode, {it["id"]: it["reason"] for it in report["misfits"]}, report


def by_build(old, new):
    return seq(["by-build", {"old": old, "new": new}], SIGNAL)


def test_a_check_names_the_runs_that_would_not_fit_and_changes_nothing(app, key, other):
    changed = app.start(by_build(add(key), add(key, 2))).waiting_for()
    patched = app.start(by_build(add(other), ["patched", add(other, 2), add(other)])).waiting_for()
    fatal = app.start(by_build(["quote", 1], ["exit"])).waiting_for()
    sooner = app.start(seq(["by-build", {"old": ["sleep", 3_600_000], "new": ["sleep", 1]}], add(key)))
    calling = app.start(charge(key))
    app.outside.wait_for("charge", key)
    eventually(lambda: sooner.shown().get("sleeping"))
    app.cluster.crash()
    app.outside.wait_for("resolve", key)
    runs = changed, patched, fatal, sooner
    before, workers = [run.history() for run in runs], {it["id"] for it in app.connected()}
    services = app.cluster.ask("/v1/services")

    code, misfits, report = check(app, "new")
    assert (code, misfits.keys(), report["fit"]) == (1, {changed.id, fatal.id}, 3)
    assert "another key, input or undo" in misfits[changed.id]
    assert "ended the worker" in misfits[fatal.id]
    assert check(app, "old")[:2] == (0, {})
    assert check(app, "new", ["store", "late"])[2]["of_other_services"] == 5

    assert [run.history() for run in runs] == before
    assert ({it["id"] for it in app.connected()}, app.cluster.ask("/v1/services")) == (workers, services)
    assert [app.total(key), app.total(other), len(app.outside.requests("charge", key))] == [1, 1, 1]
    for run in changed, patched, fatal:
        run.signal()
        run.output()
    app.outside.approve(key)
    calling.ended()
