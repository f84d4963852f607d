"""A `tidewater` cluster, and TypeScript workers as processes of their own."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections.abc import Callable
from typing import Any, NoReturn

from .. import builds, cases, launch, network, waiting, web
from ..processes import Process, stop
from .scripted import Scripted

PRELUDE = """
import { serve, service, signal, view, elsewhere, retiring, Client, Failure, TimedOut, Cancelled } from "tidewater";
import { z } from "zod";
const BUILD = process.env.BUILD, CONTROL = process.env.CONTROL === "1";
"""


def within(seconds: float, look: Callable[[], Any]) -> Any:
    return waiting.within(seconds, look, Lab.pause)


def need(seconds: float, look: Callable[[], Any], what: str) -> Any:
    return waiting.need(what, look, seconds, Lab.pause)


class Lab(Scripted):
    pause, prelude = 0.05, PRELUDE

    def __init__(self) -> None:
        super().__init__()
        self.link_typescript(os.environ["WORKERS_SDK"])

    def up(self, machines: int = 0) -> None:
        """Three nodes under one `up`, or so many machines that each have an address and an `up` of their own."""
        self.folder = f"{self.root}/m0"
        if machines:
            self.addresses, file = [f"127.0.0.{it + 2}" for it in range(machines)], f"{self.root}/cluster.toml"
            launch.write_cluster_file(self.program, self.addresses, file)
            names = [f"m{number}" for number in range(machines)]
            self.machines = [self.spawn(it, launch.machine_command(self.program, f"{self.root}/{it}", file, it)) for it in names]
            need(30, lambda: all("no cluster has been found" in it.output() for it in self.machines), "the machines")
            self.operate("init")
        else:
            self.machines = [self.spawn("m0", [self.program, "up", "--dir", self.folder])]
        self.cluster = launch.await_listing(self.folder, pause=self.pause)

    def worker(self, code: str, build: str = "1", wait: bool = True, **environment: str) -> Process:
        process = self.start_script(["node"], "mjs", self.prelude + code, {"TIDEWATER_BUILD": f"build-{build}", "BUILD": build, **environment})
        if wait:
            need(30, lambda: f'"build-{build}"' in json.dumps(self.ask("GET", "/v1/workers")), f"a worker of {build}")
            need(30, self.has_leaders, "leaders")
            time.sleep(1.5)
        return process

    def has_leaders(self) -> bool:
        status, view = self.ask("GET", "/v1/cluster")
        return status == 200 and all(it["leader"] for it in view["shards"])

    def stop(self, worker: Process) -> None:
        stop(worker, 40)

    def ask(self, method: str, path: str, body: Any = None, ingress: int = 0, timeout: float = 10) -> web.Answer:
        status, reply = self.request(method, path, body, ingress, {}, timeout=timeout, read=web.read_json)
        return status, reply if status else {"error": reply}

    def operate(self, *words: str) -> str:
        done = subprocess.run([self.program, *words, "--dir", self.folder], capture_output=True, text=True, timeout=60, check=False)
        return (done.stdout + done.stderr).strip()

    def show(self, workflow: str, name: str) -> str:
        return self.operate("workflows", "show", workflow, name)

    def cut(self, *rules: str) -> Callable[[], None]:
        """Drops the packets that match any rule. Returns the mend."""
        return network.add_rules((f"{it} drop" for it in rules), "inet cut")


def main(case: Callable[[Any], cases.Verdict], lab: type[Lab] = Lab) -> NoReturn:
    if not cases.IS_INSIDE:
        cases.enter(WORKERS_LAB="1", WORKERS_SDK=builds.typescript_sdk())
    cases.judge(lambda: case(lab()))
