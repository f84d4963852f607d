"""Nodes are killed and paused. The cluster uses TLS, for workers and clients alike."""

import contextlib

import pytest

from harness.load import Load
from harness.programs import Client, ClientError
from harness.scripts import SIGNAL, act, add, call, charge, seq

FLAGS = {"--election-ms": "1000", "--flush-ms": "8", "--tls": None}


def test_a_client_leaves_an_ingress_that_falls_silent_while_it_waits(app, key):
    with contextlib.closing(Client(app.language, app.environment)) as client:
        client.send("run", "flows/script", key, seq(add(key), call("store/ask", key)))
        app.outside.wait_for("ask", key)
        with app.cluster.paused("node-0"):
            app.outside.answer("ask", key, 10)
            assert client.receive() == [1, 11]


def test_every_answer_is_right_while_each_node_in_turn_is_killed_under_load(app):
    with Load(app) as load:
        for node in app.cluster.nodes:
            with app.cluster.killed(node):
                load.goes_on()


def test_state_timers_signals_children_and_an_open_charge_outlast_the_death_of_everything(app, key, other):
    app.run(act(key, ["set", "a", 1], ["take", 2, 9], ["take-these", [3]]))
    work = ["all", seq(SIGNAL, SIGNAL), ["child", other, seq(add(key), charge(key))], ["sleep", 1000]]
    run = app.start(work)
    run.signal("before")
    app.outside.wait_for("charge", key)
    impatient = Client(app.language, app.environment, patience=1)
    with contextlib.closing(impatient), app.cluster.killed(*app.cluster.nodes):
        app.worker.kill()
        with pytest.raises(ClientError, match="Unavailable"):
            impatient.request("status", "flows/script", run.id)
    app.start_worker()
    app.outside.answer("resolve", key, "approved")
    run.signal("after")
    assert run.output() == [["before", "after"], [1, "approved"], None]
    assert len(app.outside.requests("charge", key)) == 1
    assert app.run(act(key, ["get", "a"], ["used"], ["taken"])) == [1, 2, 1]
