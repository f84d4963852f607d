"""Makes `lab` use the application in `twins.rs`."""

import fcntl
import hashlib
import os
import shutil
import subprocess
from pathlib import Path

import lab


def program(source):
    return lab.TARGET / "release" / f"twins-{hashlib.sha1(str(source).encode()).hexdigest()[:8]}"


def build(source=lab.SOURCE):
    name = program(source).name
    folder = lab.TARGET / name
    folder.mkdir(parents=True, exist_ok=True)
    with open(lab.TARGET / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (folder / "Cargo.toml").write_text(
            f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n'
            f'[[bin]]\nname = "{name}"\npath = "{Path(__file__).resolve().parent}/twins.rs"\n'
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
