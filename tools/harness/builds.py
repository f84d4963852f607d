"""Where the product is, and what tests build or install beside it. Tests that run at once share each thing, under a lock."""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

HTTPX = "httpx"
PINS = Path(__file__).with_name("constraints.txt")
SERDE = 'serde = { version = "1", features = ["derive"] }\nserde_json = "1"\n'
TOKIO = 'tokio = { version = "1", features = ["time"] }\n'


def source(path: str = "") -> Path:
    return Path(os.path.abspath(os.environ.get("TIDEWATER_SOURCE", Path(__file__).resolve().parents[2])), path)


def target(path: str = "") -> Path:
    return Path(os.path.abspath(os.environ.get("CARGO_TARGET_DIR", source("target"))), path)


def program(name: str = "", old: bool = False) -> Path:
    """An `old` program is of the release 6f4629af."""
    folder = os.environ["TIDEWATER_OLD_BIN"] if old else os.environ.get("TIDEWATER_BIN", source("target/release"))
    return Path(os.path.abspath(folder), name)


def digest(files: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(it.read_bytes() for it in sorted(files))).hexdigest()[:12]


@contextlib.contextmanager
def locked(name: str) -> Iterator[str]:
    folder = target(name)
    folder.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        folder.mkdir(exist_ok=True)
        yield str(folder)


def made_once(name: str, make: Callable[[str], object]) -> str:
    """The folder of this name, which `make` creates unless it has done so before."""
    with locked(name) as folder:
        if not Path(folder, "ready").exists():
            shutil.rmtree(folder)
            make(folder)
            Path(folder, "ready").touch()
    return folder


def python_with(name: str, *requirements: str | Path) -> str:
    """The interpreter of a virtual environment. The requirements are arguments of `pip install`, at the pinned versions."""

    def make(folder: str) -> None:
        subprocess.run([sys.executable, "-m", "venv", folder], check=True)
        subprocess.run([f"{folder}/bin/pip", "install", "--quiet", "--constraint", PINS, *requirements], check=True)

    return made_once(name, make) + "/bin/python"


def from_conda_forge(name: str, package: str) -> str:
    """The folder of the package's programs."""
    command = ["micromamba", "create", "--quiet", "--yes", "--channel", "conda-forge", package, "--prefix"]
    return made_once(name, lambda folder: subprocess.run([*command, folder], check=True)) + "/bin"


def python_sdk() -> dict[str, str]:
    """The environment of a process that imports the Python SDK."""
    return {"PYTHONPATH": str(source("sdks/python/src"))}


def typescript_sdk() -> str:
    """The compiled package. Its dependencies are in `../node_modules`."""
    sdk = source("sdks/typescript")

    def copy(folder: str, *names: str) -> None:
        os.makedirs(folder, exist_ok=True)
        for name in names:
            shutil.copy(sdk / name, folder)

    def install(folder: str) -> None:
        copy(folder, "package.json", "package-lock.json")
        subprocess.run(["npm", "ci", "--no-audit", "--no-fund", "--ignore-scripts"], cwd=folder, check=True)

    def build(folder: str) -> None:
        copy(folder, "package.json", "tsconfig.json")
        shutil.copytree(sdk / "src", f"{folder}/src")
        subprocess.run([f"{tools}/node_modules/.bin/tsc"], cwd=folder, check=True)

    tools = made_once(f"typescript-{digest([sdk / 'package-lock.json'])}", install)
    return made_once(f"{tools}/sdk-{digest([*sdk.glob('src/**/*.ts'), *sdk.glob('*.json')])}", build)


def rust_programs(package: str, mains: dict[str, Path], dependencies: str = "", product: Path | None = None) -> None:
    """Builds each file as `release/NAME` under the target, with the crate `tidewater` of this source or of the `product`."""
    product = product or source()
    manifest = f'[package]\nname = "{package}"\nversion = "0.0.0"\nedition = "2024"\n'
    manifest += "".join(f'[[bin]]\nname = "{name}"\npath = "{main}"\n' for name, main in mains.items())
    manifest += f'[dependencies]\ntidewater = {{ path = "{product}/crates/tidewater" }}\n{dependencies}[workspace]\n'
    with locked(package) as folder:
        Path(folder, "Cargo.toml").write_text(manifest)
        shutil.copyfile(product / "Cargo.lock", f"{folder}/Cargo.lock")
        subprocess.run(["cargo", "build", "--quiet", "--release"], cwd=folder, env={**os.environ, "CARGO_TARGET_DIR": str(target())}, check=True)


def rust_program(name: str, main: Path, dependencies: str = "", product: Path | None = None) -> str:
    rust_programs(name, {name: main}, dependencies, product)
    return str(target(f"release/{name}"))
