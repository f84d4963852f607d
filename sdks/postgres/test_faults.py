"""A step takes effect once, whatever dies on either side of its commit."""

import itertools
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import BIN
from harness.waiting import eventually
from tidewater import RunFailed, Signal

from conftest import SCRIPT, Site
from test_steps import DECLINE, GATE, enter, failing_first

UNANSWERED_COMMIT = "SET LOCAL synchronous_commit = on"


def harm(site: Site, victim: str, backend: int) -> None:
    if victim == "worker":
        site.kill_workers()
        site.start_worker()
    elif victim == "nodes":
        site.cluster.crash()
    elif victim == "database":
        site.database.crash()
        site.database.start()
    site.database.execute(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {backend}")


@pytest.mark.parametrize("victim", ["worker", "nodes", "database", "connection"])
def test_a_death_before_the_commit_has_the_step_run_again(own_site: Site, victim: str) -> None:
    site = own_site
    with site.holding_the_gate():
        site.start("before", ["endless", enter("first"), GATE, enter("second"), "SELECT pg_backend_pid()"])
        [backend] = site.waiting_for("advisory")
        harm(site, victim, backend)
    assert site.result("before") != [backend]
    assert (len(site.entries("first")), len(site.entries("second"))) == (1, 1)


@pytest.mark.parametrize("victim", ["worker", "nodes", "database", "connection"])
def test_a_death_after_the_commit_gives_the_first_result(own_site: Site, victim: str) -> None:
    site = own_site
    site.start("after", ["once", enter("after"), UNANSWERED_COMMIT])
    harm(site, victim, site.waiting_for("SyncRep")[0])
    assert (site.result("after"), site.entries("after")) == ([1], [1])


@pytest.mark.parametrize("ending", ["SELECT 7", DECLINE], ids=["commit", "refusal"])
def test_a_second_attempt_waits_for_a_frozen_one(own_site: Site, ending: str) -> None:
    site = own_site
    with site.holding_the_gate():
        site.start("frozen", ["endless", enter("frozen"), GATE, ending])
        site.waiting_for("advisory")
        site.workers[0].send_signal(signal.SIGSTOP)
    site.start_worker()
    site.waiting_for("transactionid")
    site.workers[0].send_signal(signal.SIGCONT)
    if ending == DECLINE:
        with pytest.raises(RunFailed, match="no funds"):
            site.result("frozen")
    else:
        assert site.result("frozen") == [7]
    assert len(site.entries("frozen")) == (ending != DECLINE)


def test_a_frozen_worker_does_not_keep_its_locks_for_ever(own_site: Site) -> None:
    show = ["once", "SHOW idle_in_transaction_session_timeout"]
    assert own_site.run("default", show) == ["30s"]
    own_site.database.execute("ALTER DATABASE postgres SET idle_in_transaction_session_timeout = '5min'")
    own_site.kill_workers()
    own_site.start_worker()
    assert own_site.run("chosen", show) == ["5min"]


def test_a_restored_cluster_repeats_no_listed_step(own_site: Site) -> None:
    site, backup, listed = own_site, own_site.folder / "backup", own_site.folder / "list"
    twice = ["once", enter("later")]
    later = [twice, ["tick"], ["endless", failing_first(site, "later"), enter("later")], twice]
    later.append(["undoable", enter("later")])
    site.start("sleeping", ["undoable", enter("sleeping")], ["wait"], ["undoable", enter("sleeping")])
    eventually(lambda: site.entries("sleeping"))
    site.cluster.command("backup", "--out", backup)
    site.client.signal(SCRIPT, Signal("go"), None, id="sleeping")
    results = site.result("sleeping"), site.run("later", *later)
    site.down()

    lines = site.database.rows("SELECT line::text FROM tidewater.restore_list")
    listed.write_text("\n".join(line for (line,) in lines))
    uncalled = [f"--uncalled=bank/{name}" for name in ("serial", "hurried", "reverse")]
    restore = "restore", "--from", backup, "--dir", site.folder / "restored", f"--in-doubt=bank/script={listed}"
    subprocess.run([BIN / "tidewater", *restore, *uncalled], check=True)
    site.up("restored")
    site.client.signal(SCRIPT, Signal("go"), None, id="sleeping")
    assert (site.result("sleeping"), site.run("later", *later)) == results
    assert [len(site.entries(name)) for name in ("sleeping", "later", "tick")] == [2, 4, 1]


def test_every_step_counts_once_under_load_while_all_die_in_turn(own_site: Site) -> None:
    site, numbers, is_over = own_site, itertools.count(), threading.Event()
    results: list[int] = []
    step = ["endless", enter("load")]

    def load() -> None:
        while not is_over.is_set():
            results.extend(site.run(f"load-{next(numbers)}", step, step))

    def goes_on() -> None:
        goal = len(results) + 60
        eventually(lambda: len(results) >= goal)

    with ThreadPoolExecutor(20) as pool:
        clients = [pool.submit(load) for _ in range(20)]
        try:
            for victim in "worker", "database", "nodes", "worker":
                goes_on()
                harm(site, victim, 0)
            goes_on()
        finally:
            is_over.set()
    for client in clients:
        client.result()
    assert sorted(results) == site.entries("load")
