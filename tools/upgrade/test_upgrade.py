"""The steps of "Upgrading" in CHANGELOG.md lose no run, in any language."""

import subprocess
import time
from typing import Any

import pytest
from harness.load import Load
from harness.programs import COMMANDS
from harness.waiting import eventually

import in_flight

CHECKPOINT_SECONDS = 6
"""Long enough for every shard to save a checkpoint. Runs that begin later are only in the log."""


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_released_cluster_under_load_is_upgraded_with_one_stop_and_finishes_its_runs(site, ending):
    app = site.app
    for_the_first_start, for_the_second_start = in_flight.begin(app), in_flight.begin(app)
    time.sleep(CHECKPOINT_SECONDS)
    with Load(app) as load:
        app.cluster.command("backup", "--out", site.folder / "backup")
        for_the_first_start += in_flight.begin(app)
        for_the_second_start += in_flight.begin(app)
        getattr(site, ending)()

        site.install("current")
        site.start()
        load.goes_on()
        assert "flows/script" not in app.cluster.command("workflows", "list", "--state", "paused")
        in_flight.finish(for_the_first_start)

        # This start reads what the current build has written beside the release's records.
        for_the_second_start += in_flight.begin(app)
        app.cluster.crash()
        load.goes_on()
        in_flight.finish(for_the_second_start)


def test_a_released_backup_is_restored_and_finishes_its_runs(site):
    app, backup = site.app, site.folder / "backup"
    runs = in_flight.begin(app)
    app.cluster.command("backup", "--out", backup)
    site.stop()

    restore = site.install("current"), "restore", "--from", backup, "--dir", site.folder / "restored"
    subprocess.run([*restore, "--nothing-in-doubt"], check=True)
    site.start("restored")
    app.cluster, app.client = site.app.cluster, site.app.client
    in_flight.finish(runs)


@pytest.mark.parametrize("language", ["linked"])
def test_a_node_that_was_not_upgraded_is_refused_with_the_reason_and_catches_up_once_it_is(site):
    cluster, runs = site.app.cluster, in_flight.begin(site.app)
    *upgraded, forgotten = cluster.nodes
    for name in upgraded:
        cluster.replace(name, site.program("current"))
    eventually(lambda: any("stop every machine and upgrade them together" in cluster.log(it) for it in upgraded))
    eventually(lambda: "has runtime version" in cluster.log(forgotten))

    cluster.replace(forgotten, site.program("current"))
    cluster.wait_until_healthy()
    in_flight.finish(runs)


@pytest.mark.parametrize("language", ["python", "typescript", "rust"])
def test_a_worker_that_was_not_upgraded_is_told_so_and_ends(site: Any) -> None:
    site.stop()
    site.install("current")
    site.start()
    worker = [*COMMANDS[f"released {site.language}"], "worker", "--longest-block", "15", "store"]
    ended = subprocess.run(worker, env=site.app.environment, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1
    assert "give the worker the SDK of the node's release" in ended.stderr


@pytest.mark.parametrize("language", ["linked"])
def test_the_release_refuses_a_folder_that_this_build_has_opened_and_leaves_it_whole(site):
    runs = in_flight.begin(site.app)
    site.stop()
    site.install("current")
    site.start()
    node = next(iter(site.app.cluster.nodes.values()))
    site.stop()

    refused = subprocess.run([site.program("released"), *node["command"][1:]], capture_output=True, timeout=60)
    assert refused.returncode != 0
    assert b"format" in refused.stderr, refused

    site.start()
    in_flight.finish(runs)
