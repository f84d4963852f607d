"""Makes `lab` use the application in `upgrade.rs`."""

import fcntl
import hashlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import lab


def program(source):
    return lab.TARGET / "release" / f"upgrade-{hashlib.sha1(str(source).encode()).hexdigest()[:8]}"


def build(source=lab.SOURCE):
    name = program(source).name
    folder = lab.TARGET / name
    folder.mkdir(parents=True, exist_ok=True)
    with open(lab.TARGET / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (folder / "Cargo.toml").write_text(
            f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n'
            f'[[bin]]\nname = "{name}"\npath = "{Path(__file__).resolve().parent}/upgrade.rs"\n'
            f'[dependencies]\ntidewater = {{ path = "{source}/crates/tidewater" }}\n'
            'serde = { version = "1", features = ["derive"] }\nserde_json = "1"\ntokio = { version = "1", features = ["time"] }\n'
            "[workspace]\n"
        )
        shutil.copyfile(source / "Cargo.lock", folder / "Cargo.lock")
        subprocess.run(["cargo", "build", "-q", "--release"], cwd=folder, env={**os.environ, "CARGO_TARGET_DIR": str(lab.TARGET)}, check=True)


lab.APP, lab.build = program(lab.SOURCE), build


def release():
    """The source of 6fd6bd7e, with its programs in `bin`."""
    source = Path(os.environ["TIDEWATER_RELEASE"])
    if "LAB_FOLDER" not in os.environ:
        build(source)
    return source


def build_both():
    build()
    release()


lab.build = build_both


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


def roll_nodes(it, source):
    for name, node in it.nodes.items():
        node["command"][0] = server(source)
        it.restart_node(name, "1")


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
