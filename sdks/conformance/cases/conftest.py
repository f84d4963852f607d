"""Runs every case in every language. The cases of one file and language share a cluster, and run in order."""

import contextlib
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness.app import App  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.programs import COMMANDS  # noqa: E402

# With a long election timeout, a busy host does not add faults of its own.
FLAGS = {"--threads": "1", "--flush-ms": "2", "--election-ms": "5000"}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        item.add_marker(pytest.mark.xdist_group(f"{item.path.stem}-{item.callspec.params['deployed']}"))


@pytest.fixture(scope="module", params=COMMANDS)
def deployed(request):
    flags = [word for flag in (FLAGS | getattr(request.module, "FLAGS", {})).items() for word in flag if word]
    with (
        tempfile.TemporaryDirectory(prefix="conformance-") as folder,
        contextlib.closing(Cluster(Path(folder), *flags)) as cluster,
        contextlib.closing(App(request.param, cluster)) as app,
    ):
        yield app


@pytest.fixture
def app(deployed):
    deployed.reset()
    yield deployed
    # pytest shows this only for a case that has failed.
    for log in sorted(deployed.cluster.folder.glob("logs/*.log")):
        print(log.name, *log.read_text().splitlines()[-15:], sep="\n")


@pytest.fixture
def key(app):
    return app.name()


@pytest.fixture
def other(app):
    return app.name()
