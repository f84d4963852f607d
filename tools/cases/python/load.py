"""Not a find: two Python workers under load, while nodes and workers are killed, paused and cut off. It checks the record."""

import asyncio
import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

import lab
from tidewater import Client, Failure, Flow, Service, Signal, State, Unavailable

SECONDS, SEATS = int(os.environ.get("LOAD_SECONDS", "90")), 150
shop, note = Service("shop", shards=2), Signal("note", int)
count, twin, rooms, seats = shop.value("count", int), shop.table("twin", int), shop.counter("rooms"), shop.pool("seats")


@shop.handler
async def add(state: State, mode: int) -> list:
    """Adds one to `count`, and perhaps to `twin`, which has no hints. Mode 0 refuses, and 1 refuses but keeps its writes."""
    number, other = (await state.get(count) or 0) + 1, None
    state.set(count, number)
    if mode % 2:
        state.set(twin["t"], other := (await state.get(twin["t"]) or 0) + 1)
    found = [number, other, await state.take(rooms, of=SEATS), await state.take_any(seats, of=SEATS)]
    if mode < 2:
        raise Failure(json.dumps(found), keep_writes=mode == 1)
    return found


@shop.handler(query=True)
async def totals(state: State) -> list:
    return list(await asyncio.gather(state.get(count), state.get(twin["t"]), state.used(rooms), state.taken(seats)))


def settle(name, answer):
    with contextlib.suppress(FileExistsError):
        os.symlink(answer, f"bank/{name}")
    return os.readlink(f"bank/{name}")


def send(name: str) -> str:
    with open("calls", "a") as calls:
        calls.write(name + "\n")
    return settle(name, "approved")


def close(name: str) -> str:
    return settle(name, "closed")


charge = shop.at_most_once("charge", call=send, resolve=close)


@shop.workflow(expose=True, signals=[note])
async def order(flow: Flow, parts: list[tuple[str, int]]) -> list:
    async def one(key, mode):
        try:
            return await flow.call(add, mode, key=key)
        except Failure as failure:
            return json.loads(failure.reason) if mode else None

    name = flow.uuid().hex
    async with asyncio.TaskGroup() as group:
        paid = group.create_task(flow.call(charge, name, key=flow.id))
        found = await asyncio.gather(*(one(*part) for part in parts))
    notes = []
    while not notes:
        with contextlib.suppress(TimeoutError):
            notes = await asyncio.wait_for(asyncio.gather(flow.signal(note), flow.signal(note)), 0.02 + flow.random() / 5)
    return [found, name, paid.result(), notes]


def again(request, *arguments, **options):
    while True:
        with contextlib.suppress(Unavailable):
            return request(*arguments, **options)


def fault(it):
    kind = random.choice(["kill node", "pause node", "cut node", "kill all", "kill worker", "pause worker", "stop worker"])
    nodes = [node["pid"] for node in json.loads((it.folder / "cluster.json").read_text())["nodes"] if node["pid"]]
    with contextlib.suppress(ProcessLookupError, IndexError):
        if kind.startswith("pause"):
            os.kill(pid := random.choice(nodes) if kind == "pause node" else it.workers[0].pid, signal.SIGSTOP)
            time.sleep(random.choice([0.15, 0.5, 2]))
            os.kill(pid, signal.SIGCONT)
        elif kind == "cut node":
            host = random.choice(it.listed["worker_addresses"]).partition(":")[0]
            rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; ip saddr {host} drop; ip daddr {host} drop; }}; }}"
            subprocess.run(["nft", rules], check=True)
            time.sleep(2)
            subprocess.run(["nft", "delete table ip cut"], check=True)
        elif kind.endswith("worker"):
            it.workers.pop(0).send_signal(signal.SIGKILL if kind == "kill worker" else signal.SIGTERM)
            it.start_worker()
        else:
            for pid in nodes if kind == "kill all" else [random.choice(nodes)]:
                os.kill(pid, signal.SIGKILL)
        return kind


def case(it):
    end, record, broken = time.monotonic() + SECONDS, [], []

    def client(number):
        with Client(it.folder) as own:
            while time.monotonic() < end:
                id, era = f"{number}-{time.monotonic_ns()}", int(time.monotonic() / 10)
                parts = [(f"{era}-{random.randrange(3)}", random.randrange(6)) for _ in range(6)]
                try:
                    for value in 1, 2:
                        again(own.signal_with_start, order, parts, note, value, id=id, signal_id=str(value))
                    record.append((parts, again(own.result, order, id=id), again(own.status, order, id=id)))
                except Exception as error:  # noqa: BLE001
                    broken.append(f"{id}: {error!r}")

    clients = [threading.Thread(target=client, args=[number], daemon=True) for number in range(16)]
    it.start_worker()
    [one.start() for one in clients]
    faults = collections.Counter()
    while time.monotonic() < end:
        time.sleep(random.uniform(1, 3))
        faults[fault(it)] += 1
    lab.until(lambda: not any(one.is_alive() for one in clients) or time.monotonic() > end + 60, "the clients", 90)
    broken += ["a client hangs" for one in clients if one.is_alive()]
    by_key = collections.defaultdict(list)
    for parts, (found, name, answer, notes), status in record:
        if notes != [1, 2] or status.leftovers or status.unread_signals or os.readlink(it.scratch / "bank" / name) != answer:
            broken.append(str(status))
        for (key, _), one in zip(parts, found):
            by_key[key] += [one] if one else []
    for key, found in by_key.items():
        numbers, others = sorted(one[0] for one in found), sorted(one[1] for one in found if one[1])
        taken, fits = [one[3][0] for one in found if one[3]], min(len(found), SEATS)
        holds = numbers == list(range(1, len(found) + 1)) and others == list(range(1, len(others) + 1))
        holds &= len(set(taken)) == len(taken) == fits == sum(one[2] for one in found)
        if not holds or again(it.client.query, totals, key=key) != [len(found) or None, len(others) or None, fits, fits]:
            broken.append(f"key {key}")
    calls = (it.scratch / "calls").read_text().split()
    if len(calls) != len(set(calls)) or set(calls) - {output[1] for _, output, _ in record}:
        broken.append("a call was made twice, or by no run")
    return not broken, "nothing broken", f"{broken[:3]} in {len(record)} runs, with {dict(faults)}"


if lab.flag("worker"):
    Path("bank").mkdir(exist_ok=True)
lab.main(case, shop)
