"""What a case holds: one language's workers and client on a cluster, and the runs that it starts."""

import itertools
import os
from types import SimpleNamespace

from .outside import Outside
from .programs import COMMANDS, Client, ClientError, Worker
from .waiting import eventually

SERVICES = "flows", "store", "bank"


class App:
    def __init__(self, language, cluster):
        self.language, self.cluster, self.outside = language, cluster, Outside()
        self.environment = os.environ | {
            "TIDEWATER_CLUSTER": str(cluster.folder),
            "OUTSIDE_PORT": str(self.outside.port),
        }
        self.client = Client(language, self.environment)
        self.worker = None
        self._workers = []
        self._numbers = itertools.count()

    def close(self):
        for worker in self._workers:
            worker.kill()
        self.client.close()
        self.outside.close()

    def reset(self):
        """Leaves one `worker`, of the build `old`, whatever the last case did."""
        if self.client.is_waiting:
            self.client.close()
            self.client = Client(self.language, self.environment)
        if [it for it in self._workers if it.is_wanted] != [self.worker] or self.worker.deaths:
            self.worker = self.deploy("old")

    def name(self):
        """An id or a key that nothing has used."""
        return f"n{next(self._numbers)}"

    def start_worker(self, build="old", services=SERVICES, *, language=None, longest_block=15):
        """Returns once the worker has reached every node that has a replica of its services."""
        known = {it["id"] for it in self.connected()}
        command = [*COMMANDS[language or self.language], "worker", "--longest-block", str(longest_block), *services]
        self._workers.append(worker := Worker(command, self.environment | {"TIDEWATER_BUILD": build}))

        def is_serving():
            shards = self.cluster.shards(*services)
            nodes = {node for shard in shards for node in shard["replicas"]}
            new = [it for it in self.connected() if it["id"] not in known]
            reached = {endpoint.partition("/")[0] for it in new for endpoint in it["endpoints"]}
            has_all = {it["name"].partition("/")[0] for it in shards} == set(services)
            return has_all and all(it["leader"] for it in shards) and nodes <= reached

        eventually(is_serving)
        return worker

    def kill_workers(self):
        while self._workers:
            self._workers.pop().kill()
        eventually(lambda: not self.connected())

    def deploy(self, build, services=SERVICES, **options):
        """Kills every worker, and starts one of this build. All runs under way must then be replayed."""
        self.kill_workers()
        return self.start_worker(build, services, **options)

    def connected(self):
        return self.cluster.ask("/v1/workers")["workers"]

    def start(self, input, *, id=None, workflow="flows/script"):
        run = Run(self, id or self.name(), workflow)
        self.client.request("start", workflow, run.id, input)
        return run

    def run(self, script, *, id=None):
        """Runs a script that must succeed, and returns its output."""
        return self.client.request("run", "flows/script", id or self.name(), script)

    def run_named(self, id):
        return Run(self, id)

    def total(self, key):
        return self.client.request("query", "store/total", key)

    def receipt(self, key):
        return self.client.request("query", "bank/receipt", key)


class Run:
    def __init__(self, app, id, workflow="flows/script"):
        self._app, self.id, self._workflow = app, id, workflow

    def status(self):
        return SimpleNamespace(**self._request("status"))

    def ended(self):
        """Waits for any end, and returns the status."""
        try:
            self._request("result")
        except ClientError as error:
            if error.kind != "RunFailed":
                raise
            return SimpleNamespace(**error.detail)
        return self.status()

    def output(self):
        """Waits for a success that leaves nothing behind."""
        status = self.ended()
        assert (status.state, status.leftovers, status.unread_signals) == ("succeeded", "", []), status
        return status.output

    def signal(self, value=None, *, id=None):
        return self._request("signal", id or self._app.name(), value)

    def cancel(self):
        return self._request("cancel")

    def history(self):
        return SimpleNamespace(**self._request("history"))

    def values(self):
        """Each step's key, input and result."""
        return self._request("values")

    def repair(self, order, *details):
        """The outcome of an operator's `retry` or `settle`."""
        return self._request(order, *details)

    def fork(self, **options):
        return Run(self._app, self._request("fork", options), self._workflow)

    def order(self, order):
        """An operator's `kill` or `resume`."""
        return self._app.cluster.ask(f"/v1/runs/{self._workflow}/{self.id}/{order}", "POST")

    def shown(self):
        """What an operator sees."""
        return self._app.cluster.ask(f"/v1/runs/{self._workflow}/{self.id}")

    def waiting_for(self, words="signal"):
        eventually(self.shown, lambda shown: words in str(shown["waiting_for"]))
        return self

    def paused_for(self, words):
        """Waits until the run is paused with these words in its reason, and returns that."""
        return eventually(self.shown, lambda shown: shown["state"] == "paused" and words in shown["reason"])["reason"]

    def request(self, method: str, *rest: object) -> object:
        """Any of the client's requests about this run."""
        return self._request(method, *rest)

    def _request(self, method, *rest):
        return self._app.client.request(method, self._workflow, self.id, *rest)
