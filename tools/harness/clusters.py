"""The two ways to run a cluster. A node is spoken of by its place in the list of nodes."""

from __future__ import annotations

import os
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from . import launch, web
from .builds import program
from .processes import Process, end, last_words
from .programs import Gateway
from .waiting import NotSetUp, need, within
from .world import ask, spawn


class Cluster:
    """What a client and an operator can do."""

    token = ""
    name: str
    program: str | Path
    names: list[str]
    ingress: Callable[[int], str]
    folder: Callable[[int], Path]

    def ask(self, method: str, path: str, body: Any = None, via: int = 0, headers: dict[str, str] | None = None, timeout: float = 8) -> web.Answer:
        return ask(method, self.ingress(via), path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})}, timeout)

    def insist(self, *request: Any, seconds: float = 20, **options: Any) -> web.Answer:
        """Asks until the answer is something other than silence or a refusal that may pass."""
        return web.insist(lambda: self.ask(*request, **options), seconds)

    def command(self, *words: str | Path, via: int = 0, must: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.program, *words, "--dir", self.folder(via)], capture_output=True, text=True, check=False)
        print(*words, "->", last_words(done))
        if must and done.returncode != 0:
            raise NotSetUp(f"`{words[0]}` gave {last_words(done)}")
        return done

    def shards(self, via: int = 0) -> dict[str, launch.Shard]:
        return {it["name"]: it for it in launch.shards_in(self.ask("GET", "/v1/cluster", via=via))}

    def leaderless(self, via: int = 0) -> list[str]:
        return [name for name, it in need("a report", lambda: self.shards(via)).items() if not it["leader"]]

    def leader(self, shard: str) -> int:
        return self.names.index(need(f"a leader of {shard}", lambda: self.shards().get(shard, {}).get("leader")))

    def replicas(self, shard: str) -> list[int]:
        return [self.names.index(it) for it in need("a report", self.shards)[shard]["replicas"]]

    def is_well(self, via: int = 0) -> bool:
        return launch.are_well(self.shards(via).values())

    def holds_replicas(self, node: int, via: int = 0) -> bool:
        return any(self.names[node] in it["replicas"] for it in need("a report", lambda: self.shards(via)).values())

    def await_replacement(self, node: int, via: int = 0) -> None:
        need(f"{self.names[node]} to be replaced", lambda: not self.holds_replicas(node, via) and self.is_well(via))

    def pid(self, node: int) -> int:
        return int((self.folder(node) / f"run/{self.names[node]}.pid").read_text())

    def data(self, node: int) -> Path:
        return self.folder(node) / "nodes" / self.names[node]

    def log(self, node: int) -> str:
        paths = [self.folder(node) / f"logs/{self.names[node]}.log", Path(f"{self.name}-node-{node}.out")]
        return "".join(it.read_text(errors="replace") for it in paths if it.exists())

    def megabytes(self, node: int) -> int:
        return int(Path(f"/proc/{self.pid(node)}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

    def slow_syncs(self, node: int, milliseconds: int) -> None:
        Path(os.environ["TIDEWATER_FAULT_FOLDER"], self.names[node]).write_text(f"sync_ms={milliseconds}")


class OneHost(Cluster):
    """A cluster under one `up`, which is started at once. `limits` are options of `prlimit`, for each of its processes."""

    def __init__(self, program_name: str, *flags: str, name: str = "cluster", limits: Sequence[str] = ()) -> None:
        # Left to itself `up` would choose the first two by the cores, and the story would differ from host to host.
        for flag, usual in (("--shards", "1"), ("--threads", "1"), ("--flush-ms", "8")):
            flags += () if flag in flags else (flag, usual)
        self.program, self.name, self.flags, self.limits = program(program_name), name, flags, limits
        self.by_hand: dict[int, Process] = {}
        self.resume()

    def folder(self, node: int = 0) -> Path:
        return Path(self.name).absolute()

    def ingress(self, node: int) -> str:
        return self.info["ingress"][node]

    def start_up(self) -> None:
        self.up = spawn(self.name, "prlimit", *self.limits, self.program, "up", "--dir", self.folder(), *self.flags)

    def resume(self) -> None:
        self.start_up()
        self.info = launch.await_listing(self.folder())
        self.token, self.names = self.info["token"], [it["name"] for it in self.info["nodes"]]
        need("every shard to catch up", self.is_well)

    def stop(self) -> None:
        self.up.terminate()
        self.up.wait()

    def pid(self, node: int) -> int:
        return self.by_hand[node].pid if node in self.by_hand else super().pid(node)

    def send(self, signal_number: int, *nodes: int) -> None:
        for pid in [self.pid(it) for it in nodes]:
            os.kill(pid, signal_number)

    def kill(self, *nodes: int) -> None:
        """They stay dead if `up` has --no-restart, or has been stopped."""
        pids = [self.pid(it) for it in nodes]
        self.send(signal.SIGSTOP, *nodes)
        self.send(signal.SIGKILL, *nodes)
        end(*[self.by_hand.pop(it) for it in nodes if it in self.by_hand])
        need("killed nodes to end", lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))

    def start(self, *nodes: int, **environment: str) -> None:
        for it in nodes:
            self.by_hand[it] = spawn(f"{self.name}-node-{it}", *self.info["nodes"][it]["command"], **environment)

    def ask_any(self, *request: Any, **options: Any) -> web.Answer:
        """Tries each ingress once, until one gives an answer that is no refusal."""
        for via in range(len(self.info["ingress"])):
            if (answer := self.ask(*request, via=via, **options))[0] not in web.UNCLEAR:  # type: ignore[misc]
                break
        return answer


class Machines(Cluster):
    """Skylark from a cluster file. Machine N is named mN, and has node N, a folder, an `up` and an address. None runs yet."""

    def __init__(
        self, count: int, name: str = "shop", shards: int = 1, flush_ms: int = 0, threads: int = 1, settings: str = "", path: str | Path | None = None
    ) -> None:
        self.program, self.name, self.file = path or program("skylark"), name, Path(f"{name}.toml").absolute()
        self.ups: dict[int, Process] = {}
        self.hosts, self.names = [f"127.0.0.{2 + it}" for it in range(16)], [f"node-{it}" for it in range(16)]
        launch.write_cluster_file(self.program, self.hosts[:count], self.file, "--shards", shards)
        self.has_init = False
        self.edit("flush_ms = 0", f"flush_ms = {flush_ms}\nthreads = {threads}\n{settings}")

    def folder(self, node: int) -> Path:
        return Path(f"{self.name}-m{node}").absolute()

    def ingress(self, node: int) -> str:
        return f"{self.hosts[node]}:7001"

    def edit(self, old: str, new: str) -> None:
        text = self.file.read_text()
        if old not in text:
            raise NotSetUp(f"the cluster file has no {old!r}")
        self.file.write_text(text.replace(old, new))

    def add_growth(self, machines: Iterable[int] = (), more: str = "", file: str | Path | None = None) -> None:
        listed = ", ".join(f'{{ name = "m{it}", host = "{self.hosts[it]}" }}' for it in machines)
        with open(file or self.file, "a") as opened:
            opened.write(f"\n[[growth]]\nmachines = [{listed}]\n{more}\n")

    def grow(self, *flags: str, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.command("grow", "--config", self.file, *flags, **options)

    def start(self, *machines: int, file: str | Path | None = None, flags: Sequence[str] = (), **environment: str) -> Machines:
        for it in machines:
            command = launch.machine_command(self.program, self.folder(it), file or self.file, f"m{it}")
            self.ups[it] = spawn(f"{self.name}-m{it}", *command, "--gateway", Gateway.URL, *flags, **environment)
        return self

    def init(self) -> Machines:
        """Runs `init` beside the first machine that is up, and does not wait for it. Only the first call does anything."""
        if not self.has_init:
            spawn(f"{self.name}-init", self.program, "init", "--dir", self.folder(next(iter(self.ups))))
        self.has_init = True
        return self

    def becomes_ready(self) -> bool:
        """Whether every `up` that was started says so within a minute, and every shard then catches up within another."""
        self.init()
        paths = [self.folder(it) / "cluster.json" for it in self.ups]
        if not within(60, paths[0].exists):
            return False
        self.token = launch.listing(paths[0].parent)["token"]
        return within(60, lambda: self.is_well() and all(it.exists() for it in paths))

    def ready(self) -> Machines:
        need("the cluster to start", self.becomes_ready, seconds=0)
        return self

    def kill(self, *machines: int) -> None:
        """These lose their power, or all if none is named."""
        end(*[self.ups.pop(it) for it in machines or list(self.ups)])
