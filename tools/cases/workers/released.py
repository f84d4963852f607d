"""Starts workers with the TypeScript SDK of the release 6fd6bd7e, which it takes from the checkout's history."""

import os
import subprocess
import sys
import tempfile
from unittest import mock

import lab


def build_sdk() -> str:
    archive = ["git", "-c", "safe.directory=*", "-C", os.environ["TIDEWATER_SOURCE"], "archive", "6fd6bd7e", "sdks/typescript"]
    with tempfile.TemporaryDirectory() as folder, mock.patch.dict(os.environ, TIDEWATER_SOURCE=folder):
        subprocess.run(["tar", "-x", "-C", folder], input=subprocess.check_output(archive), check=True)
        return lab.built_sdk()


def worker(it: lab.Lab, code: str, build: str, *, is_released: bool) -> subprocess.Popen:
    os.remove(f"{it.root}/node_modules/tidewater")
    os.symlink(os.environ["RELEASED_SDK" if is_released else "WORKERS_SDK"], f"{it.root}/node_modules/tidewater")
    return it.worker(code, build)


def prepare() -> None:
    """Is called before `lab.main`, since the case itself runs with no network."""
    if "WORKERS_LAB" not in os.environ:
        try:
            os.environ["RELEASED_SDK"] = build_sdk()
        except Exception as error:  # noqa: BLE001
            print(f"could not be set up: {error!r}")
            sys.exit(2)
