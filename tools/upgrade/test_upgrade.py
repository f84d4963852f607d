"""The last release and this build share a cluster, its workers and its runs."""

import subprocess

from harness.load import Load

import in_flight


def roll(site, build, load):
    site.install(build)
    for machine in "m0", "m1", "m2":
        site.app.cluster.command("restart", "--machine", machine)
        load.goes_on()
        if machine == "m1":
            in_flight.finish(in_flight.begin(site.app))


def test_a_released_cluster_upgrades_under_load_and_can_go_back_until_that_is_finished(site):
    app = site.app
    for_new_nodes, for_the_way_back, for_the_new_version, for_new_workers = (in_flight.begin(app) for _ in range(4))
    with Load(app) as load:
        roll(site, "current", load)
        in_flight.finish(for_new_nodes)
        for_the_way_back += in_flight.begin(app)
        for_the_new_version += in_flight.begin(app)

        roll(site, "released", load)
        in_flight.finish(for_the_way_back)

        roll(site, "current", load)
        app.cluster.command("finish-upgrade")
        load.goes_on()
        in_flight.finish(for_the_new_version)
        for_new_workers += in_flight.begin(app)

        site.deploy_workers("current")
        app.cluster.command("restart", "--rolling")
        load.goes_on()
        in_flight.finish(for_new_workers)


def test_a_released_backup_is_restored_and_finishes_its_runs(site):
    app, backup = site.app, site.folder / "backup"
    runs = in_flight.begin(app)
    app.cluster.command("backup", "--out", backup)
    site.stop()

    restore = site.install("current"), "restore", "--from", backup, "--dir", site.folder / "restored"
    subprocess.run([*restore, "--nothing-in-doubt"], check=True)
    restored = site.start("restored")
    site.deploy_workers("current")
    app.cluster, app.client = restored.cluster, restored.client
    in_flight.finish(runs)
