"""Serves tries_worker.py."""

import json

import lab


def serve(cluster, bank):
    cluster.worker = cluster.start_python_worker(lab.python_with_httpx(), lab.HERE + "/tries_worker.py", BANK=bank.url)
    lab.until(lambda: '"shop"' in json.dumps(cluster.ask("GET", "/v1/workers")["workers"]), "the worker", 20)
    return cluster.settle()
