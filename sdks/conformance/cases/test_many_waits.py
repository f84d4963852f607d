"""A client sends most of its waits in batches. The ids of these runs have a character at which Python splits lines."""

from harness.scripts import seq

COUNT = 300


def outputs(prefix, count):
    return [[None, f"{prefix}\u2028{number}"] for number in range(count)]


def test_each_of_many_runs_that_outlast_a_request_gives_its_own_output(app, key):
    script = seq(["sleep", 8000], ["id"])
    assert app.client.request("run-all", "flows/script", key, COUNT, script) == outputs(key, COUNT)


def test_among_many_waits_only_those_for_unknown_ids_fail(app, key):
    app.client.request("run-all", "flows/script", key, 40, seq(["sleep", 1], ["id"]))
    outcomes = app.client.request("await-all", "flows/script", key, COUNT, None)
    assert outcomes == outputs(key, 40) + ["NotFound"] * (COUNT - 40)
