"""Starts workers with the Python SDK of the release 6fd6bd7e, which it takes from the checkout's history."""

import os
import subprocess
from unittest import mock


def restart_worker(it, *flags):
    archive = ["git", "-c", "safe.directory=*", "-C", os.environ["TIDEWATER_SOURCE"], "archive", "6fd6bd7e", "sdks/python/src"]
    subprocess.run(["tar", "-x", "-C", it.scratch], input=subprocess.check_output(archive), check=True)
    with mock.patch.dict(os.environ, PYTHONPATH=str(it.scratch / "sdks/python/src")):
        it.restart_worker(*flags)
