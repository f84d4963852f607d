"""A PostgreSQL server of the tests' own, the model server, and a cluster."""

import importlib
import os
import threading
from pathlib import Path

import pytest
from postgres_server import running
from tidewater.testing import TemporaryCluster

from model_server import ModelServer


@pytest.fixture(scope="session")
def postgres():
    with running() as server:
        server.execute(Path(__file__).with_name("schema.sql").read_text())
        yield server


@pytest.fixture(scope="session")
def model():
    with ModelServer(port=0, seconds=0.2) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="session")
def app(postgres, model):
    os.environ.update(DATABASE_URL=postgres.url, MODEL_URL=f"http://127.0.0.1:{model.server_port}")
    return importlib.import_module("reviews")


@pytest.fixture(scope="session")
def cluster(app):
    with TemporaryCluster(app.reviews, flush_ms=20) as cluster:
        yield cluster
