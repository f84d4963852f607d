"""Serves tries_worker.py."""

import json
import os

import lab


def serve(cluster, bank):
    source = os.path.join(os.path.abspath(os.environ["TIDEWATER_SOURCE"]), "sdks/python/src")
    env = {**os.environ, "PYTHONPATH": source, "TIDEWATER_CLUSTER": cluster.dir, "BANK": bank.url}
    cluster.worker = lab.spawn([lab.python_with_httpx(), "-B", lab.HERE + "/tries_worker.py"], "worker.log", env=env)
    lab.until(lambda: '"shop"' in json.dumps(cluster.ask("GET", "/v1/workers")["workers"]), "the worker", 20)
    return cluster.settle()
