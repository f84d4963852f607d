"""Clusters of several machines, each with its own folder, for the cases about restores."""

import os
import re
from pathlib import Path

import lab


class Fleet:
    def __init__(self, name, binary="tidewater", release=False):
        self.name, self.file, self.machines, self.flags = name, lab.path(name + ".toml"), {}, ["--threads", "1"]
        self.program = os.path.join(os.environ["TIDEWATER_RELEASE"], "bin", binary) if release else lab.program(binary)

    def new_file(self, hosts, *flags):
        lab.run(self.program, "init-cluster", hosts, "--out", self.file, *flags)
        return self

    @property
    def text(self):
        return Path(self.file).read_text()

    def write(self, text):
        Path(self.file).write_text(text)
        return self

    @property
    def names(self):
        return re.findall(r'name = "(\w+)"', re.sub("#.*", "", self.text))

    def __getitem__(self, name):
        machine = self.machines.setdefault(name, lab.Cluster(f"{self.name}-{name}"))
        machine.program = self.program
        return machine

    def start(self, *names):
        for name in names or self.names:
            self[name].start("--config", self.file, "--machine", name, *self.flags)
        return self

    def init(self, **options):
        first = self[self.names[0]]
        lab.until(lambda: os.path.exists(first.dir + "/plan.json") or first.process.poll() is not None, "`up`")
        return first.command("init", **{"timeout": 40, **options})

    def begin(self):
        self.start().init()
        return self[self.names[0]].ready()

    def stop(self):
        running = [it for it in self.machines.values() if hasattr(it, "process")]
        [it.process.terminate() for it in running]
        [it.stop() for it in running]

    def restore(self, lists, *flags, on=None, **options):
        def on_machine(name, **more):
            return self[name].restore(lists, *flags, "--config", self.file, "--machine", name, **options, **more)

        words = on_machine(self.names[0], check=False)[1]
        lab.need(mark := re.search("`id` with `([^`]*)`", words), words)
        self.write(re.sub(r'(?m)^id = "(.*)"', lambda it: f'id = "{it[1]}{mark[1]}"', self.text))
        [on_machine(name) for name in on or self.names]
        return self


def serve(cluster, bank, source="TIDEWATER_SOURCE"):
    """Starts backups_worker.py, on the SDK of the checkout that this variable names."""
    sdk = os.path.abspath(os.environ[source]) + "/sdks/python/src"
    env = {**os.environ, "PYTHONPATH": sdk, "TIDEWATER_CLUSTER": cluster.dir, "BANK": bank.url}
    cluster.worker = lab.spawn([lab.python_with_httpx(), "-B", lab.HERE + "/backups_worker.py"], "worker.log", env=env)
    lab.until(lambda: cluster.ask("GET", "/v1/workers")["workers"] or cluster.worker.poll(), "the worker")
    lab.need(cluster.worker.poll() is None, Path(lab.path("worker.log")).read_text()[-250:])
    return cluster.settle()
