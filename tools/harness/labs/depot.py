"""A cluster of the program $DEPOT, with one `up` for each machine, on a file system of its own."""

from __future__ import annotations

import glob
import os
import random
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn, Self

from .. import cases, launch, waiting, web
from ..cases import FOLDER, Verdict
from ..disks import tmpfs, used_mb
from ..processes import Process, end
from ..waiting import need


def run(case: Callable[[], Verdict], build: Callable[[], str], prepare: Callable[[], dict[str, str]] = dict) -> NoReturn:
    """`build` gives the program, unless $DEPOT names one. `prepare` gives more of the case's environment."""
    if not cases.IS_INSIDE:
        # Only the true root may mount ext4.
        cases.enter(maps_root=os.geteuid() != 0, DEPOT=os.environ.get("DEPOT") or build(), **prepare())
    tmpfs(FOLDER, 3000)
    cases.judge(case)


def each(items: Iterable[Any], act: Callable[[Any], Any], at_once: int = 16) -> list[Any]:
    return waiting.each(act, items, at_once)


class Depot:
    """Machine N has node N. A subclass names the `service` that has the workflows."""

    service: str

    def __init__(self, machines: int = 3, shards: int = 1, *flags: str, zones: Sequence[str] | None = None) -> None:
        self.program, self.flags, self.all = os.environ["DEPOT"], list(flags), list(range(machines))
        self.root, self.file = FOLDER, f"{FOLDER}/cluster.toml"
        self.ups: dict[int, Process] = {}
        places = [f"{zones[n] + '/' if zones else ''}127.0.0.{n + 2}" for n in self.all]
        launch.write_cluster_file(self.program, places, self.file, "--shards", shards)

    def address(self, n: int) -> str:
        return f"127.0.0.{n + 2}:7001"

    def dir(self, n: int) -> str:
        return f"{FOLDER}/m{n}"

    def data(self, n: int) -> str:
        return f"{FOLDER}/m{n}/nodes/node-{n}"

    def log(self, n: int) -> str:
        return Path(f"{FOLDER}/m{n}/logs/node-{n}.log").read_text(errors="replace")

    def begin(self) -> Self:
        self.start(*self.all)
        need("`init`", lambda: os.path.exists(f"{self.dir(0)}/plan.json") and self.operate("init").returncode == 0)
        self.token = launch.await_listing(self.dir(0))["token"]
        need("the new cluster to be well", self.is_well)
        return self

    def start(self, *machines: int, flags: Sequence[str] = ()) -> None:
        for n in machines:
            command = [*launch.machine_command(self.program, self.dir(n), self.file, f"m{n}"), *self.flags, *flags]
            self.ups[n] = Process(f"{FOLDER}/m{n}.out", command, {"TIDEWATER_FAULT_FOLDER": FOLDER})

    def kill(self, *machines: int) -> None:
        end(*[self.ups.pop(n) for n in machines])

    def stop(self, *machines: int) -> None:
        for n in machines:
            self.ups[n].terminate()
        for n in machines:
            self.ups[n].wait(30)
        self.kill(*machines)

    def operate(self, *words: str, timeout: float = 100) -> subprocess.CompletedProcess[str]:
        command = [self.program, *words, "--dir", self.dir(min(self.ups))]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout, check=False)

    def ask(self, method: str, path: str, body: Any = None, at: int | None = None, timeout: float = 8) -> web.Answer:
        address = self.address(random.choice(list(self.ups) or [0]) if at is None else at)
        return web.ask(method, address, path, ... if method == "GET" else body, token=self.token, headers=web.JSON, timeout=timeout, read=web.read_json)

    def insist(self, *request: Any, seconds: float = 30) -> web.Answer:
        return web.insist(lambda: self.ask(*request), seconds, (202, *web.UNCLEAR))

    def flow(self, name: str, id: str, input: Any, seconds: float = 30) -> web.Answer:
        return self.insist("PUT", f"/v1/workflows/{self.service}/{name}/{id}", input, seconds=seconds)

    def output(self, name: str, id: str, input: Any) -> Any:
        status, reply = self.flow(name, id, input)
        assert status == 200 and reply["status"] == "succeeded", (status, reply)
        return reply["output"]

    def save(self, keys: Iterable[int], version: int = 1, rows: int = 10, size: int = 10_000, at_once: int = 8) -> None:
        each(keys, lambda key: self.output("save", f"k{key}-{version}", [f"k{key}", version, rows, size]), at_once)

    def query(self, name: str, key: str, seconds: float = 30) -> web.Answer:
        return self.insist("GET", f"/v1/queries/store/{name}/{key}", seconds=seconds)

    def shards(self) -> list[launch.Shard]:
        return launch.shards_in(self.ask("GET", "/v1/cluster", at=min(self.ups), timeout=3))

    def is_well(self) -> bool:
        return launch.are_well(shards := self.shards()) and not any(it.get("unchecked") for it in shards)

    def largest_shard(self) -> str:
        return os.path.basename(max(glob.glob(f"{self.data(0)}/settled-store/*"), key=used_mb))
