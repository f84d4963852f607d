"""A step's writes stand exactly if its run was given its result."""

import subprocess

import pytest
from harness.cluster import BIN
from harness.waiting import eventually
from tidewater import RunFailed

from conftest import SCRIPT, Site

GATE = "SELECT 0 FROM pg_advisory_xact_lock_shared(1)"
DECLINE = "SELECT 'decline'"


def enter(name: str) -> str:
    return f"INSERT INTO entries (name) VALUES ('{name}') RETURNING number"


def failure_of(site: Site, id: str, *steps: list[str]) -> RunFailed:
    with pytest.raises(RunFailed) as raised:
        site.run(id, *steps)
    return raised.value


def failing_first(site: Site, name: str, times: int = 1) -> str:
    site.database.execute(f"CREATE SEQUENCE {name}")
    return f"SELECT 1 / (nextval('{name}') > {times})::int"


def test_equal_steps_of_one_run_and_of_two_each_take_effect(site: Site) -> None:
    step = ["once", enter("equal")]
    assert site.run("equal-1", step, step) + site.run("equal-2", step) == site.entries("equal")
    assert len(site.entries("equal")) == 3


def test_a_refusal_rolls_back_and_keeps_its_class(site: Site) -> None:
    failed = failure_of(site, "refused", ["endless", enter("refused"), DECLINE])
    assert (failed.failure.class_names[0], vars(failed.failure)["code"], failed.in_doubt) == ("Declined", 51, False)
    assert site.entries("refused") == []


def test_an_error_rolls_back_and_is_tried_again(site: Site) -> None:
    result = site.run("retried", ["endless", enter("retried"), failing_first(site, "retried", 3), enter("last")])
    assert (len(site.entries("retried")), site.entries("last")) == (1, result)


@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("SELECT 1 / 0", "division by zero"),
        ("unstorable", "bank/once"),
        ("nest", "only a workflow can call"),
        ("SELECT repeat('x', 3000000)", "bytes"),
    ],
    ids=["error", "unstorable", "nested", "large"],
)
def test_a_step_that_has_used_up_its_attempts_has_written_nothing(site: Site, mistake: str, words: str) -> None:
    name = f"mistake-{len(mistake)}"
    failed = failure_of(site, name, ["once", enter(name), mistake])
    assert (words in str(failed), failed.in_doubt, site.entries(name)) == (True, False, []), failed


@pytest.mark.parametrize(("ending", "count"), [("COMMIT", 1), ("ROLLBACK", 0)])
def test_a_function_that_ends_its_own_transaction_fails_in_doubt(site: Site, ending: str, count: int) -> None:
    failed = failure_of(site, ending, ["endless", enter(ending), ending])
    assert ("by itself" in str(failed), failed.in_doubt, len(site.entries(ending))) == (True, True, count)


def test_a_serialization_failure_uses_up_no_attempt(site: Site) -> None:
    site.database.execute("CREATE TABLE total AS SELECT 0 AS count")
    step = ["serial", "SELECT count FROM total", GATE, "UPDATE total SET count = count + 1 RETURNING count"]
    with site.holding_the_gate():
        for number in range(3):
            site.start(f"serial-{number}", step)
        eventually(lambda: len(site.waiting_for("advisory")) == 3)
    assert sorted(site.result(f"serial-{number}") for number in range(3)) == [[1], [2], [3]]


def test_an_undo_is_a_transaction_too(site: Site) -> None:
    failure_of(site, "undone", ["undoable", enter("undone")], ["once", DECLINE])
    assert (len(site.entries("undone")), len(site.entries("undo undone"))) == (1, 1)
    assert site.database.rows("SELECT count(*) FROM tidewater.steps WHERE run = 'undone'") == [(3,)]


def test_an_attempt_past_its_time_limit_is_rolled_back(site: Site) -> None:
    site.database.execute("CREATE SEQUENCE hurried")
    stall = "SELECT 0 FROM pg_sleep(3 * (nextval('hurried') = 1)::int)"
    assert site.run("hurried", ["hurried", enter("early"), stall, enter("hurried")]) == site.entries("hurried")
    assert len(site.entries("early")) == 1
    assert site.database.rows("SELECT last_value > 1 FROM hurried") == [(True,)]


def test_a_cancellation_rolls_an_open_transaction_back(site: Site) -> None:
    with site.holding_the_gate():
        site.start("cancelled", ["endless", "SET LOCAL client_connection_check_interval = 50", enter("gone"), GATE])
        site.waiting_for("advisory")
        site.client.cancel(SCRIPT, id="cancelled")
        eventually(lambda: not site.database.rows("SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL"))
    with pytest.raises(RunFailed):
        site.result("cancelled")
    assert site.entries("gone") == []


def test_a_fork_keeps_what_has_committed_and_runs_the_failed_step_again(site: Site) -> None:
    failure_of(site, "forked", ["once", enter("forked")], ["once", failing_first(site, "forked"), enter("forked")])
    site.cluster.command("workflows", "fork", "bank/script", "forked")
    assert site.result("forked.fork1") == site.entries("forked")


def test_a_fork_runs_a_step_again_that_had_refused(site: Site) -> None:
    site.database.execute("CREATE TABLE verdict AS SELECT 'decline' AS word")
    failure_of(site, "declined", ["once", "SELECT word FROM verdict", enter("declined")])
    site.database.execute("UPDATE verdict SET word = 'accept'")
    site.cluster.command("workflows", "fork", "bank/script", "declined")
    assert site.result("declined.fork1") == site.entries("declined")


def test_a_fork_runs_a_step_again_that_was_undone(site: Site) -> None:
    failure_of(site, "redone", ["undoable", enter("redone")], ["once", failing_first(site, "redone")])
    site.cluster.command("workflows", "fork", "bank/script", "redone")
    assert [site.result("redone.fork1")[0]] == site.entries("redone")[1:]


def test_only_old_records_are_forgotten(site: Site) -> None:
    site.run("old", ["once", enter("old")])
    site.run("new", ["once", enter("new")])
    site.database.execute(
        """UPDATE tidewater.steps SET written_at = now() - interval '31 days' WHERE run = 'old';
           INSERT INTO tidewater.steps SELECT n, run, step, input, outcome, written_at
           FROM tidewater.steps, generate_series(1, 10000) AS n WHERE run = 'old'"""
    )
    assert subprocess.check_output([*site.command, "forget", "30"], env=site.environment, timeout=60) == b"10001\n"
    assert site.database.rows("SELECT run FROM tidewater.steps WHERE run IN ('old', 'new')") == [("new",)]
    refused = subprocess.run([*site.command, "forget", "0"], env=site.environment, capture_output=True, timeout=60)
    assert b"a day at the very least" in refused.stderr


def test_a_step_writes_as_a_function_and_in_each_simulation_unless_it_is_mocked(site: Site) -> None:
    before = len(site.entries("tick"))
    subprocess.run([*site.command, "test", str(BIN / "tidewater")], env=site.environment, check=True, timeout=120)
    assert len(site.entries("tick")) == before + 3
