"""Makes `lab` use the application in `upgrade.rs`."""

import subprocess
import time

import lab

_upgrade = lab.Application("upgrade")
program, build, release, build_both = _upgrade.program, _upgrade.build, _upgrade.release, _upgrade.build_both
lab.APP, lab.build = program(lab.SOURCE), build_both


def server(source):
    if not lab.IN_WORKER:
        return program(source)
    return (lab.BIN if source == lab.SOURCE else source / "bin") / "tidewater"


def begin(it, source):
    it.start_cluster(server(source))
    lab.APP = program(source)
    it.worker = lab.IN_WORKER and it.start_worker()
    it.wait_until_ready()
    lab.need("the routes", lambda: it.once("GET", "/v1/queries/hotel/holder/none")[0] == 200)


def restart_nodes(it, source):
    it.restart_together(server(source))


def finish(it):
    subprocess.run([server(lab.SOURCE), "finish-upgrade", "--dir", it.dir], check=True)
    time.sleep(2)


def roll_worker(it, source):
    lab.APP = program(source)
    it.deploy("2")


def wait_for_go(run):
    lab.need("the wait for `go`", lambda: "`go`" in str(run.history()["waiting_for"]))
    time.sleep(1)


def end_or_pause(it, run):
    """Sends `go`, and gives the run's state and its reason."""
    lab.need("an answer", lambda: it.once("PUT", f"/v1/workflows/{run.name}/signals/go/0", 0)[0] not in (0, 503))
    lab.need("the end or a pause", lambda: run.ended() or run.is_paused())
    history = run.history()
    return history["state"], history["reason"]
