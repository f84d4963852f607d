"""The two ways to run a cluster. A node is spoken of by its place in the list of nodes."""

import os
import signal
import subprocess
from pathlib import Path

from . import launch, web
from .builds import program
from .processes import end, last_words
from .programs import Gateway
from .waiting import NotSetUp, need, within
from .world import ask, spawn


class Cluster:
    """What a client and an operator can do. A subclass knows the nodes' `names`, and each one's `ingress` and `folder`."""

    token = ""

    def ask(self, method, path, body=None, via=0, headers=None, timeout=8):
        return ask(method, self.ingress(via), path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})}, timeout)

    def insist(self, *request, seconds=20, **options):
        """Asks until the answer is something other than silence or a refusal that may pass."""
        return web.insist(lambda: self.ask(*request, **options), seconds)

    def command(self, *words, via=0, must=True):
        done = subprocess.run([self.program, *words, "--dir", self.folder(via)], capture_output=True, text=True, check=False)
        print(*words, "->", last_words(done))
        if must and done.returncode != 0:
            raise NotSetUp(f"`{words[0]}` gave {last_words(done)}")
        return done

    def shards(self, via=0):
        return {it["name"]: it for it in launch.shards_in(self.ask("GET", "/v1/cluster", via=via))}

    def leaderless(self, via=0):
        return [name for name, it in need("a report", lambda: self.shards(via)).items() if not it["leader"]]

    def leader(self, shard):
        return self.names.index(need(f"a leader of {shard}", lambda: self.shards().get(shard, {}).get("leader")))

    def replicas(self, shard):
        return [self.names.index(it) for it in need("a report", self.shards)[shard]["replicas"]]

    def is_well(self, via=0):
        return launch.are_well(self.shards(via).values())

    def holds_replicas(self, node, via=0):
        return any(self.names[node] in it["replicas"] for it in need("a report", lambda: self.shards(via)).values())

    def await_replacement(self, node, via=0):
        need(f"{self.names[node]} to be replaced", lambda: not self.holds_replicas(node, via) and self.is_well(via))

    def pid(self, node):
        return int((self.folder(node) / f"run/{self.names[node]}.pid").read_text())

    def data(self, node):
        return self.folder(node) / "nodes" / self.names[node]

    def log(self, node):
        paths = [self.folder(node) / f"logs/{self.names[node]}.log", Path(f"{self.name}-node-{node}.out")]
        return "".join(it.read_text(errors="replace") for it in paths if it.exists())

    def megabytes(self, node):
        return int(Path(f"/proc/{self.pid(node)}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

    def slow_syncs(self, node, milliseconds):
        Path(os.environ["TIDEWATER_FAULT_FOLDER"], self.names[node]).write_text(f"sync_ms={milliseconds}")


class OneHost(Cluster):
    """A cluster under one `up`, which is started at once. `limits` are options of `prlimit`, for each of its processes."""

    def __init__(self, program_name, *flags, name="cluster", limits=()):
        # Left to itself `up` would choose the first two by the cores, and the story would differ from host to host.
        for flag, usual in (("--shards", "1"), ("--threads", "1"), ("--flush-ms", "8")):
            flags += () if flag in flags else (flag, usual)
        self.program, self.name, self.flags, self.limits, self.by_hand = program(program_name), name, flags, limits, {}
        self.resume()

    def folder(self, node=0):
        return Path(self.name).absolute()

    def ingress(self, node):
        return self.info["ingress"][node]

    def start_up(self):
        self.up = spawn(self.name, "prlimit", *self.limits, self.program, "up", "--dir", self.folder(), *self.flags)

    def resume(self):
        self.start_up()
        self.info = launch.await_listing(self.folder())
        self.token, self.names = self.info["token"], [it["name"] for it in self.info["nodes"]]
        need("every shard to catch up", self.is_well)

    def stop(self):
        self.up.terminate()
        self.up.wait()

    def pid(self, node):
        return self.by_hand[node].pid if node in self.by_hand else super().pid(node)

    def send(self, signal_number, *nodes):
        for pid in [self.pid(it) for it in nodes]:
            os.kill(pid, signal_number)

    def kill(self, *nodes):
        """They stay dead if `up` has --no-restart, or has been stopped."""
        pids = [self.pid(it) for it in nodes]
        self.send(signal.SIGSTOP, *nodes)
        self.send(signal.SIGKILL, *nodes)
        end(*[self.by_hand.pop(it) for it in nodes if it in self.by_hand])
        need("killed nodes to end", lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))

    def start(self, *nodes, **environment):
        for it in nodes:
            self.by_hand[it] = spawn(f"{self.name}-node-{it}", *self.info["nodes"][it]["command"], **environment)

    def ask_any(self, *request, **options):
        """Tries each ingress once, until one gives an answer that is no refusal."""
        for via in range(len(self.info["ingress"])):
            if (answer := self.ask(*request, via=via, **options))[0] not in web.UNCLEAR:
                break
        return answer


class Machines(Cluster):
    """Skylark from a cluster file. Machine N is named mN, and has node N, a folder, an `up` and an address. None runs yet."""

    def __init__(self, count, name="shop", shards=1, flush_ms=0, threads=1, settings="", path=None):
        self.program, self.name, self.file, self.ups = path or program("skylark"), name, Path(f"{name}.toml").absolute(), {}
        self.hosts, self.names = [f"127.0.0.{2 + it}" for it in range(16)], [f"node-{it}" for it in range(16)]
        launch.write_cluster_file(self.program, self.hosts[:count], self.file, "--shards", shards)
        self.has_init = False
        self.edit("flush_ms = 0", f"flush_ms = {flush_ms}\nthreads = {threads}\n{settings}")

    def folder(self, node):
        return Path(f"{self.name}-m{node}").absolute()

    def ingress(self, node):
        return f"{self.hosts[node]}:7001"

    def edit(self, old, new):
        text = self.file.read_text()
        if old not in text:
            raise NotSetUp(f"the cluster file has no {old!r}")
        self.file.write_text(text.replace(old, new))

    def add_growth(self, machines=(), more="", file=None):
        listed = ", ".join(f'{{ name = "m{it}", host = "{self.hosts[it]}" }}' for it in machines)
        with open(file or self.file, "a") as opened:
            opened.write(f"\n[[growth]]\nmachines = [{listed}]\n{more}\n")

    def grow(self, *flags, **options):
        return self.command("grow", "--config", self.file, *flags, **options)

    def start(self, *machines, file=None, flags=(), **environment):
        for it in machines:
            command = launch.machine_command(self.program, self.folder(it), file or self.file, f"m{it}")
            self.ups[it] = spawn(f"{self.name}-m{it}", *command, "--gateway", Gateway.URL, *flags, **environment)
        return self

    def init(self):
        """Runs `init` beside the first machine that is up, and does not wait for it. Only the first call does anything."""
        if not self.has_init:
            spawn(f"{self.name}-init", self.program, "init", "--dir", self.folder(next(iter(self.ups))))
        self.has_init = True
        return self

    def becomes_ready(self):
        """Whether every `up` that was started says so within a minute, and every shard then catches up within another."""
        self.init()
        paths = [self.folder(it) / "cluster.json" for it in self.ups]
        if not within(60, paths[0].exists):
            return False
        self.token = launch.listing(paths[0].parent)["token"]
        return within(60, lambda: self.is_well() and all(it.exists() for it in paths))

    def ready(self):
        need("the cluster to start", self.becomes_ready, seconds=0)
        return self

    def kill(self, *machines):
        """These lose their power, or all if none is named."""
        end(*[self.ups.pop(it) for it in machines or list(self.ups)])
