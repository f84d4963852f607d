"""Idempotent calls with a deadline, under a planned change of leader. Each run should succeed.

--stop:  the deadline is 6 s, and the bank answers in 2 s. The whole cluster is stopped with SIGTERM under a light load, and is
         started again 7 s later. The control stops nothing.
--clock: the deadline is 10 minutes, and the bank answers in 6 s. Two nodes' wall clocks are 15 minutes ahead. The third is stopped
         with SIGTERM a second into the calls. The control has true clocks.
--slow:  the deadline is 2 s, and the bank answers in 7 s, which is heard since a deadline cuts no attempt short. The leader's node is
         stopped with SIGTERM in the meantime. The control stops nothing.
"""

import glob
import json
import os
import shlex
import signal
import sys
import time
from pathlib import Path

import lab

CODE = """
const shop = service("shop", { shards: 1 });
const charge = shop.idempotent("charge", { call: (it) => bank("/charge", it), deadlineMs: Number(process.env.DEADLINE) });
shop.workflow("pay", { expose: true }, (flow, ms) => flow.call(charge, { id: flow.id, ms }, { key: flow.id }));
await serve(shop);
"""


def up(it):
    it.folder = f"{it.root}/m0"
    Path(f"{it.folder}/cluster.json").unlink(missing_ok=True)
    process = it.spawn("m0", [it.program, "up", "--dir", it.folder, "--no-restart"])
    lab.need(30, lambda: os.path.exists(f"{it.folder}/cluster.json"), "cluster.json")
    it.cluster = json.loads(Path(f"{it.folder}/cluster.json").read_text())
    return process


def shards(it):
    return it.insist("GET", "/v1/cluster")[1]["shards"]


def leader(it):
    return next(shard["leader"] for shard in shards(it) if shard["name"] == "shop/0")


def stop_during_calls(it, node, ms, after):
    names = [f"card-{number}" for number in range(8)]
    for name in names:
        it.start("shop/pay", name, ms)
    lab.need(3, lambda: len(it.bank.got("/charge")) >= len(names), "the calls")
    time.sleep(after)
    if node:
        index = [each["name"] for each in it.cluster["nodes"]].index(node)
        os.kill(it.cluster["nodes"][index]["pid"], signal.SIGTERM)
        del it.cluster["ingress"][index]
    return names


def slow(it):
    up(it)
    it.worker(CODE, DEADLINE="2000")
    return stop_during_calls(it, None if lab.CONTROL else leader(it), 7000, 2)


def clock(it):
    up(it)
    it.worker(CODE, DEADLINE="600000")
    first, library = leader(it), glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    faked = {"LD_PRELOAD": library, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    for node in (node for node in it.cluster["nodes"] if node["name"] != first):
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        command = node["command"] if isinstance(node["command"], list) else shlex.split(node["command"])
        it.spawn(node["name"], command, FAKETIME="+0" if lab.CONTROL else "+15m", **faked)
        time.sleep(2)
        lab.need(20, lambda: all(shard["caught_up"] for shard in shards(it)), "the node")
    lab.need(20, lambda: leader(it) == first, "the first leader")
    return stop_during_calls(it, first, 6000, 0.5)


def stop(it):
    process, names = up(it), []
    it.worker(CODE, DEADLINE="6000")
    for number in range(16):
        if number == 8 and not lab.CONTROL:
            process.send_signal(signal.SIGTERM)
        if it.ask("PUT", f"/v1/workflows/shop/pay/card-{number}?wait=false", 2000, timeout=1)[0] == 202:
            names.append(f"card-{number}")
        time.sleep(0.25)
    if not lab.CONTROL:
        process.wait(30)
        time.sleep(7)
        up(it)
    return names


def case(it):
    names = next(way for way in (stop, clock, slow) if f"--{way.__name__}" in sys.argv)(it)
    results = [it.result("shop/pay", name, 20) for name in names]
    wrong = [result for result in results if not result or result["status"] != "succeeded"]
    return not wrong, f"{len(names)} runs succeed", f"{len(wrong)} do not, after {len(it.bank.got('/charge'))} calls: {wrong[:1]}"


lab.main(case)
