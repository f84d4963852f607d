"""This case waits out a worker's default grace, so it has a file, and with that a cluster, of its own."""

import time

from harness.scripts import charge


def test_a_drain_lasts_as_long_as_its_open_call_may(app, key):
    run = app.start(charge(key))
    app.outside.wait_for("charge", key)
    app.worker.drain()
    app.start_worker("new")
    time.sleep(33)
    app.outside.approve(key)
    assert (run.output(), app.worker.exit_code()) == ("approved", 0)
    assert app.outside.requests("resolve", key) == []
