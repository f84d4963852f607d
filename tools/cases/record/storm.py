#!/usr/bin/env python3
"""Loads a real cluster, harms its nodes and workers, records every exchange and outside call, and checks the record.

    storm.py app|bank|desk|shapes|skylark|topic [--replicas 5] [--faults none|KIND,KIND] [--seconds 45] [--seed N] [--keep DIR]

`storm_check.py DIR/record.json` judges a kept record again, and `storm_doctor.py` shows that the checker can fail.
It exits with 0 if all held, 1 if not, and 2 if it could not run. It needs `unshare`, `ip`, `ss` and `nft`.
"""

import argparse
import asyncio
import gc
import glob
import json
import os
import random
import shutil
import signal
import sys
from collections.abc import Callable

sys.dont_write_bytecode = True
import lab
from lab import Cluster, Machine, now, run, say
import storm_check
from bank_load import Bank
from desk_load import Desk
from shapes_load import Shapes
from storm_loads import App, Shop
from topic_load import Topic

OF_NODES = ["kill"] * 4 + ["pause"] * 3 + ["cut", "cut", "deafen", "mute", "cut-link", "reset", "lossy", "terminate", "kill-two", "kill-all"]
OF_NODES += ["copy", "slow-disk", "slow-links", "cut-and-kill", "cut-and-kill", "split", "strand", "strand"]
OF_NODES += ["power-cut", "hold", "hold-and-restart", "pause-all"]
OF_DISKS = ["empty", "age", "age", "kill-all-and-empty", "kill-all-and-age"]
OF_WORKERS = ["kill-worker"] * 3 + ["pause-worker", "pause-worker", "cut-worker", "terminate-worker", "kill-all-workers", "unstaff"]
# `all` leaves these out. They want one lane, and the last wants `bank` or `shapes`.
BY_NAME = ["wake-alone", "wake-all-but-one", "wake-all-but-one-emptied", "restore-all"]


class Storm:
    def __init__(self, options, cluster, load):
        self.options, self.cluster, self.load, self.dice = options, cluster, load, random.Random(options.seed)
        self.busy, self.copies, self.faults, self.failures = set(), {}, [], []
        self.kinds = OF_NODES + OF_DISKS + OF_WORKERS * bool(cluster.workers) if options.faults == "all" else options.faults.split(",")
        # A bad disk counts until all have caught up, and only one is promised to be safe.
        self.has_bad_disk = False

    async def lane(self, end):
        while now() < end:
            await asyncio.sleep(self.dice.uniform(0, self.options.gap))
            kind, span = self.dice.choice(self.kinds), self.dice.choice(self.options.spans)
            free = [it for it in (self.cluster.workers if "worker" in kind else self.cluster.machines) if it not in self.busy]
            if not free or kind == "none" or kind in OF_DISKS and self.has_bad_disk:
                continue
            self.dice.shuffle(free)
            if "age" in kind:
                free.sort(key=lambda machine: machine not in self.copies)
                kind = kind if free[0] in self.copies else "copy"
            victims = free if "all" in kind else free[:2] if kind in ("kill-two", "split") else free[:1]
            self.faults.append(fault := {"at": now(), "kind": kind, "of": [it.name for it in victims]})
            say(f"{kind} for {span} s: {' '.join(fault['of'])}")
            self.busy.update(victims)
            for _ in range(min(self.options.burst, self.load.most_at_once - len(self.load.tasks))):
                self.load.launch(self.load.story())
            await asyncio.sleep(self.dice.uniform(0, 0.15) if self.options.burst else 0)
            await self.harm(kind, victims, span, fault)
            self.busy.difference_update(victims)

    async def reshape(self, end):
        """Splits shards, and moves replicas and leaders. A command may fail while nodes do, and is then run again."""
        cluster, shards = self.cluster, self.options.shards
        services = {it["name"].split("/")[0] for it in await cluster.view()} - {"coordinator"}

        async def command(*words):
            say(f"{words[0]} {words[-1] if 'drain' in words[0] else shards}")
            while now() < end + 60:
                code, output = await run(cluster.program, *words, "--dir", self.dice.choice(cluster.machines).folder, timeout=30)
                if code == 0:
                    return
                await asyncio.sleep(0.5)
            self.failures.append(f"{words[0]} did not succeed: {output[-500:]}")

        while now() < end and self.options.reshape:
            await asyncio.sleep(self.dice.uniform(0, 3))
            if shards < 8 and self.dice.random() < 0.7:
                shards += 1
                with open(cluster.file, "a") as file:  # noqa: ASYNC230
                    file.write("\n[[growth]]\nshards = { %s }\n" % ", ".join(f"{service} = {shards}" for service in sorted(services)))  # noqa: UP031
                await command("grow", "--config", cluster.file)
            elif len(cluster.machines) in (4, 6) and self.dice.random() < 0.7:
                name = self.dice.choice(cluster.machines).name
                await command("drain", name), await command("undrain", name)
            else:
                await command("rebalance")

    async def jog_clocks(self, end):
        while now() < end and self.options.clocks:
            self.cluster.set_clock(self.dice.choice(self.cluster.machines), self.dice.choice([-100, -5, -1, 0, 1, 5]))
            await asyncio.sleep(self.dice.uniform(0, 3))
        for machine in self.cluster.machines:
            self.cluster.set_clock(machine, 0)

    async def harm(self, kind, victims, span, fault):
        cluster, first = self.cluster, victims[0]
        others = [machine for machine in cluster.machines if machine not in victims]
        if kind.startswith("wake"):
            mend = await self.wake_deposed(first, victims[1:], is_emptied="emptied" in kind)
        elif kind == "restore-all":
            await self.restore()
            mend = lambda: None
        elif kind.startswith("pause"):
            for victim in victims:
                victim.signal(signal.SIGSTOP)
            mend = lambda: [it.signal(signal.SIGCONT) for it in victims]
        elif kind == "power-cut":
            # Nobody is told that its connections are gone.
            rejoin = cluster.filter(f"ip {side}addr {first.address} drop" for side in "sd")
            await cluster.kill(first)
            await run("ss", "-tK", "src", first.address)
            mend = lambda: (rejoin(), cluster.start(first))
        elif kind.startswith("hold"):
            # What it has written to its open links arrives late, after what it sends on new ones.
            mend = cluster.filter(f"ip saddr {first.address} tcp sport {ours} tcp dport {theirs} drop" for ours, theirs in first.links())
            if kind == "hold-and-restart":
                await asyncio.sleep(0.1)
                await cluster.kill(first)
                cluster.start(first)
        elif kind.startswith("slow"):
            cluster.slow(first, f"{'sync' if kind == 'slow-disk' else 'send'}_ms={self.dice.choice([50, 300, 1000])}")
            mend = lambda: cluster.slow(first, "")
        elif kind in ("cut", "deafen", "mute", "cut-link", "split"):
            others = [self.dice.choice(others)] if kind == "cut-link" else others
            pairs = [(victim, it) for victim in victims for it in others]
            mend = cluster.cut(pairs * (kind != "deafen") + [pair[::-1] for pair in pairs] * (kind != "mute"))
        elif kind == "strand":
            # A leader loses its followers alone. With spare machines, its unsaved results still get out.
            led = [it["replicas"] for it in await cluster.view(first.ingress) if it["leader"] == first.node]
            followers = self.dice.choice(led or [[]])
            mend = cluster.cut([(first, it) for it in others if it.node in followers])
        elif kind in ("reset", "lossy"):
            mend = cluster.isolate(first, "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset" if kind == "reset" else "numgen random mod 10 < 2 drop")
        elif kind == "unstaff":
            mend = cluster.filter([f"ip saddr 127.0.0.1 ip daddr {first.address} tcp dport 7000 drop", f"ip daddr 127.0.0.1 ip saddr {first.address} tcp sport 7000 drop"])
        elif kind == "cut-worker":
            mend = cluster.filter(f"ip {a}addr 127.0.0.1 tcp {a}port {port} tcp {b}port 7000 drop" for port in first.ports() for a, b in ("sd", "ds"))
        elif "worker" in kind:
            await (cluster.terminate(first) if kind == "terminate-worker" else cluster.kill(*victims))
            mend = lambda: [it.start() for it in victims]
        else:
            self.has_bad_disk |= kind in OF_DISKS
            if kind == "cut-and-kill":
                # It hears no acknowledgement, but its results still get out.
                rejoin = cluster.cut([(it, first) for it in others])
                await asyncio.sleep(self.dice.choice([0.03, 0.1, 0.3]))
            await (cluster.terminate(first) if kind == "terminate" else cluster.kill(*victims))
            if kind == "cut-and-kill":
                rejoin()
            await self.tamper(first, kind)
            mend = lambda: cluster.start(*victims)
        await asyncio.sleep(span)
        mend()
        fault["until"] = now()
        if kind in OF_DISKS:
            self.watcher = asyncio.ensure_future(self.await_good_disks())
        # Time for a new process to take over SIGTERM.
        await asyncio.sleep(1 if "worker" in kind else 0.2)
        if self.options.gentle or self.options.heals:
            await cluster.heal()

    async def wake_deposed(self, leader: Machine, others: list[Machine], is_emptied: bool) -> Callable[[], None]:
        """It sleeps while others take over, and wakes to hear only its clients, and any first other, which has just restarted."""
        cluster, witness = self.cluster, others[:1]
        leader.signal(signal.SIGSTOP)
        rejoin = cluster.isolate(leader)
        await asyncio.sleep(self.dice.choice([0.5, 1, 2.5]))
        if witness:
            await cluster.kill(*witness)
            if is_emptied and not self.has_bad_disk:
                self.has_bad_disk = True
                await self.tamper(witness[0], "empty")
                self.watcher = asyncio.ensure_future(self.await_good_disks())
            near = [leader, *witness]
            reunite, rejoin = rejoin, cluster.cut(pair for a in near for b in cluster.machines if b not in near for pair in ((a, b), (b, a)))
            reunite()
            cluster.start(*witness)
            await asyncio.sleep(self.dice.choice([0, 0.5, 1]))
        leader.signal(signal.SIGCONT)
        return rejoin

    async def restore(self) -> None:
        """Backs up under load, and goes on with a new cluster. What was answered or called since the backup began no longer binds."""
        cluster, began = self.cluster, now()
        backup = f"{cluster.root}/backup"
        shutil.rmtree(backup, ignore_errors=True)
        if (await run(cluster.program, "backup", "--dir", cluster.machines[0].folder, "--out", backup))[0]:
            say("    the backup has failed, so nothing is restored")
            return
        await cluster.kill(*cluster.machines, *cluster.workers)
        await asyncio.sleep(0.5)
        for e in cluster.client.record:
            e.status = 0 if e.got > began else e.status
        for call in self.load.calls:
            call["is_void"] = call.get("is_void") or call["at"] > began
        await cluster.begin_from(backup)

    async def tamper(self, machine, kind):
        copy = f"{machine.folder}.copy"
        self.cluster.keep_log(machine)
        if kind == "copy" and not self.has_bad_disk and os.path.exists(f"{machine.folder}/nodes"):
            shutil.rmtree(copy, ignore_errors=True)
            await run("cp", "-a", machine.folder, copy)
            self.copies[machine] = copy
        elif kind in OF_DISKS:
            # The node's data alone, or the whole folder with the plan.
            part = self.dice.choice(["/nodes", ""])
            say(f"    {machine.name}{part} is {'emptied' if 'empty' in kind else 'put back'}")
            shutil.rmtree(machine.folder + part, ignore_errors=True)
            if "age" in kind:
                await run("cp", "-a", copy + part, machine.folder + part)

    async def await_good_disks(self):
        if not await self.cluster.heal(patience=600):
            self.has_bad_disk = False


async def play(root):
    gc.disable()
    say(" ".join(sys.argv[1:]) + f" (seed {options.seed})")
    load = {"app": App, "bank": Bank, "desk": Desk, "shapes": Shapes, "skylark": Shop, "topic": Topic}[options.load](0 if options.gentle else options.mishaps)
    flags = ["--flush-ms", str(options.flush_ms), "--threads", str(options.threads), *load.flags, *options.up.split()]
    cluster = Cluster(load.program, root, options.machines or options.replicas, options.replicas, options.shards, flags)
    cluster.has_fake_clocks, os.environ["STORM_BALLAST"] = options.clocks, str(options.ballast)
    try:
        await cluster.begin(load.workers, load.app)
        await load.prepare(cluster.client)
        storm, driving = Storm(options, cluster, load), asyncio.ensure_future(load.drive(options.rate or (60 if load.workers else 300)))
        await asyncio.sleep(2)
        end = now() + options.seconds
        await asyncio.gather(storm.reshape(end), storm.jog_clocks(end), *(storm.lane(end) for _ in range(options.lanes)))
        say("all is mended")
        mended, cluster.client.deadline = now(), now() + 60
        ailing = await cluster.heal()
        load.is_stopped = True
        await driving
        await load.wind_down()
        say("the clients are done")
        await load.audit()
        record = {
            "load": options.load, "is_gentle": options.gentle, "heals": options.heals and options.lanes == 1, "replicas": options.replicas, "clocks": options.clocks, "reshape": options.reshape,
            "wall": lab.WALL, "mended": mended, "quiet": load.quiet, "ailing": ailing,
            "faults": storm.faults, "calls": load.calls, "readings": load.readings, "improper": cluster.client.improper, "exchanges": [e.fields() for e in cluster.client.record],
            "alarms": [*storm.failures, *cluster.alarms(), *(f"{it.name} has exited" for it in cluster.machines + cluster.workers if it.process.poll() is not None)],
        }
        with open(f"{root}/record.json", "w") as file:  # noqa: ASYNC230
            file.write(json.dumps(record))
    finally:
        await cluster.kill(*(it for it in cluster.machines + cluster.workers if it.process))
        if options.keep:
            os.makedirs(options.keep, exist_ok=True)
            list(cluster.alarms())
            for path in (path for pattern in ("record.json", "*.log", "*.out") for path in glob.glob(f"{root}/{pattern}")):
                shutil.copy(path, options.keep)
    return storm_check.report(storm_check.check(record))


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("load", choices=["app", "bank", "desk", "shapes", "skylark", "topic"])
parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the faults, but not their timing")
for name, default in {"seconds": 45, "rate": 0, "replicas": 3, "machines": 0, "shards": 2, "threads": 2, "flush-ms": 8}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--faults", default="all", help=f"`all`, `none`, or some of {', '.join(dict.fromkeys(OF_NODES + OF_DISKS + OF_WORKERS + BY_NAME))}")
parser.add_argument("--spans", type=json.loads, default=[0, 0.05, 0.2, 0.5, 1, 2, 3, 7], help="how long a fault lasts, in seconds")
parser.add_argument("--gap", type=float, default=3, help="the longest pause between faults, in seconds")
parser.add_argument("--lanes", type=int, default=2, help="how many faults may be in force at once")
parser.add_argument("--mishaps", type=float, default=0.02, help="the share of outside calls that are slow or get no answer")
parser.add_argument("--gentle", action="store_true", help="for planned stops: heal after each, and allow no rollback and no closed call")
parser.add_argument("--heals", action="store_true", help="heal after each fault. With one lane and spans over 20 s, runs must end meanwhile")
parser.add_argument("--reshape", action="store_true", help="split shards, drain and rebalance meanwhile")
parser.add_argument("--clocks", action="store_true", help="make the nodes' wall clocks jump, with libfaketime")
parser.add_argument("--ballast", type=int, default=0, help="bytes that each ledger step stores besides")
parser.add_argument("--burst", type=int, default=0, help="runs to start just before each fault")
parser.add_argument("--up", default="", help="more flags for `up`")
parser.add_argument("--keep", help="where the record and the logs go")
options = parser.parse_args()
lab.main(play)
