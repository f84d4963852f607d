"""Load under crashes, cuts, pauses and splits, with long flushes: `storm.py SEED [SECONDS] [FLUSH_MS]`.

Every write appends a token to a list, and gives a *sighting*: the list's name, length and digest. Sightings leave the cluster in results,
queries, views, labels and outside calls, and each must be a prefix of its final list. A token has a random part that a rollback
changes, so work that survives its rollback shows too.
"""

import asyncio
import collections
import hashlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from lab import CONTROL, SetUpFailed, main, meanwhile, note

SEED, SECONDS, FLUSH = [int(it) for it in sys.argv[1:] if it.isdigit()] + [1, 45, 100][sum(it.isdigit() for it in sys.argv[1:]) :]
SIDES, KEYS, ACTORS = ("front", "back"), 12, 24


def sighting(name, tokens):
    return f"{name}|{len(tokens)}|{hashlib.md5(','.join(tokens).encode()).hexdigest()[:10]}"


def application(tw, *services):
    item, seen = tw.Signal("item", str), tw.View("seen", str)
    parts = {}

    def define(service):
        side, tokens, seats = service.name, service.value("tokens", list[str]), service.pool("seats")
        other = lambda: parts[SIDES[side == "front"]]

        async def add(state, token):
            longer = [*(await state.get(tokens) or []), token]
            state.set(tokens, longer)
            await state.take_any(seats, 1, of=100_000)
            return sighting(f"{side}/{state.key}", longer)

        @service.handler
        async def append(state: tw.State, token: str) -> str:
            return await add(state, token)

        @service.handler(query=True)
        async def peek(state: tw.State) -> str:
            return sighting(f"{side}/{state.key}", await state.get(tokens) or [])

        @service.handler(query=True)
        async def dump(state: tw.State) -> tuple[list[str], int]:
            return await state.get(tokens) or [], await state.taken(seats)

        def settle(key, fate):
            path = Path(os.environ["LAB_FOLDER"], "gateway-" + hashlib.md5(key.encode()).hexdigest())
            try:
                path.symlink_to(fate)
            except FileExistsError:
                pass
            return os.readlink(path)

        async def call(order: list[str]) -> str:
            note("call", token=order[0], sightings=order[1:])
            return settle(order[0], "paid")

        async def resolve(order: list[str]) -> str:
            note("resolve", token=order[0], sightings=order[1:])
            return settle(order[0], "closed")

        async def record(state: tw.State, order: list[str], answer: str) -> str:
            return await add(state, order[0])

        charge = service.at_most_once("charge", call=call, resolve=resolve, record=record)
        gates = service.limiter("gates", tw.Limit(concurrency=2))

        @service.workflow(expose=True, signals=[item], views=[seen])
        async def actor(flow: tw.Flow, had: list[str]) -> list[str]:
            for _ in range(3):
                flow.publish(seen, sighting(f"{side}/{flow.id}", had))
                if (token := await flow.signal(item)) == "stop":
                    return had
                had = [*had, token]
            await flow.continue_as(had)

        @service.workflow
        async def part(flow: tw.Flow, token: str) -> str:
            if flow.random() < 0.3:
                await asyncio.sleep(3)
            return await flow.call(other()["append"], token, key=f"k{int(flow.random() * KEYS)}")

        @service.workflow(expose=True)
        async def order(flow: tw.Flow, _: None) -> tuple[list[str], list[str]]:
            mark, made, sightings = f"{flow.id}~{str(flow.uuid())[:6]}", [], []
            for place in range(3):
                kind, token = int(flow.random() * 7), f"{mark}~{place}"
                where, key = parts[SIDES[flow.random() < 0.5]], f"k{int(flow.random() * KEYS)}"
                made.append(token)
                if kind <= 1:
                    await flow.send_signal(where["actor"], item, token, id=f"a{int(flow.random() * ACTORS)}")
                    continue
                elif kind == 2:
                    sightings.append(await flow.child(where["part"], token, id=token))
                elif kind == 3:
                    sightings.append(await flow.call(where["charge"], [token, *sightings], key=key))
                elif kind == 4:
                    async with flow.acquire(where["gates"], key=key):
                        sightings.append(await flow.call(where["append"], token, key=key))
                else:
                    sightings.append(await flow.call(where["append"], token, key=key))
                    await asyncio.sleep(2.5 if kind == 5 and place == 1 else 0)
                flow.label("seen", sightings[-1])
            return made, sightings

        parts[side] = {"append": append, "charge": charge, "gates": gates, "actor": actor, "part": part}

    for service in services:
        define(service)


def case(lab):
    dice, end = random.Random(SEED), time.monotonic() + SECONDS
    sightings, sent, acknowledged, stopped, signalled, faults, wrong = [], [], set(), set(), [], [], []
    actors = [f"{side}/actor/a{n}" for side in SIDES for n in range(ACTORS)]
    each = lambda work, items: [it.result() for it in [meanwhile(work, item) for item in items]]
    each(lambda actor: lab.start(actor, []), actors)
    lab.ask("PUT", "/v1/schedules/back/order/tick", {"cron": "* * * * * *", "input": None, "overlap": "allow"})

    def client(number):
        dice = random.Random(SEED * 100 + number)
        while (began := time.monotonic()) < end:
            side, host = dice.choice(SIDES), dice.choice(lab.hosts)
            once = lambda method, path, body=...: lab.once(method, path, body, timeout=2, host=host)  # noqa: B023
            if number < 12:
                sent.append(run := f"{side}/order/{number}-{len(sent)}")
                if once("PUT", f"/v1/workflows/{run}?wait=false", None)[0] in (200, 202):
                    acknowledged.add(run)
                if dice.random() < 0.1:
                    stopped.add(run)
                    once("POST", dice.choice([f"/v1/workflows/{run}/cancel", f"/v1/runs/{run}/kill"]))
            elif number < 15:
                if (answer := once("GET", f"/v1/queries/{side}/peek/k{dice.randrange(KEYS)}"))[0] == 200:
                    sightings.append(("query", answer[1], began, time.monotonic()))
            elif number < 16:
                if (answer := once("GET", f"/v1/workflows/{dice.choice(actors[::3])}/views/seen"))[0] == 200 and answer[1]["published"]:
                    sightings.append(("view", answer[1]["value"], began, time.monotonic()))
            elif number < 18:
                is_repeat = signalled and dice.random() < 0.5
                actor, token = dice.choice(signalled) if is_repeat else (dice.choice(actors), f"client{number}-{began}")
                if once("PUT", f"/v1/workflows/{actor}/signals/item/{token}", token)[0] == 200:
                    signalled.append((actor, token))
            elif (answer := once("GET", f"/v1/runs?workflow={side}/order&limit=10"))[0] == 200:
                labels = [run["labels"]["seen"] for run in answer[1]["workflows"] if "seen" in run.get("labels", {})]
                sightings.extend(("label", it, None, time.monotonic()) for it in labels)
            time.sleep(max(0, began + 0.15 - time.monotonic()))

    def cut(one, others):
        address = lambda name: lab.nodes[name]["listen"].split(":")[0]
        pairs = [pair for other in others for pair in ((one, other), (other, one))]
        rules = "".join(f"ip saddr {address(a)} ip daddr {address(b)} drop; " for a, b in pairs)
        subprocess.run(["nft", f"table inet cut {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"], check=True)

    def grow():
        for count in (3, 4, 6):
            time.sleep(3)
            if time.monotonic() < end:
                faults.append(f"grow:{lab.command('grow', '--shards', f'front={count - 1},back={count}').wait()}")

    work, names = [meanwhile(client, number) for number in range(19)] + [meanwhile(grow)], sorted(lab.nodes)
    while time.monotonic() < end - 3 and not CONTROL:
        time.sleep(dice.uniform(0.3, 3.5))
        trio = dice.choice([names[:3], names[3:]])
        one, fault = dice.choice(trio), dice.choice(["trio", "trio", "kill", "isolate", "links", "pause", "worker"])
        faults.append(fault)
        if fault in ("trio", "kill"):
            lab.kill(*(victims := trio if fault == "trio" else [one]))
            time.sleep(dice.uniform(0.1, 1.5))
            lab.restart(*victims)
        elif fault == "pause":
            lab.send(signal.SIGSTOP, one)
            time.sleep(dice.uniform(0.3, 2))
            lab.send(signal.SIGCONT, one)
        elif fault == "worker":
            old, lab.worker = lab.worker, lab.start_worker()
            time.sleep(0.5)
            old.kill()
        else:
            cut(one, set(names if fault == "isolate" else trio) - {one})
            time.sleep(dice.uniform(0.3, 2))
            subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    [it.result() for it in work]

    lab.ask("DELETE", "/v1/schedules/back/order/tick")
    deadline = time.monotonic() + 70
    while unfinished := [run for side in SIDES for name in ("order", "part") for run in lab.runs(f"workflow={side}/{name}&ended=false")]:
        if time.monotonic() > deadline:
            wrong += [f"never ends: {json.dumps(run)}" for run in unfinished]
            break
        time.sleep(1)
    listed = [f"{side}/order/{run['id']}" for side in SIDES for run in lab.runs(f"workflow={side}/order&state=any")]
    runs = sorted({*sent, *listed})
    results = dict(zip(runs, each(lambda run: lab.insist("GET", f"/v1/workflows/{run}"), runs)))
    each(lambda actor: lab.ask("PUT", f"/v1/workflows/{actor}/signals/item/stop", "stop"), actors)
    lists = {actor.replace("/actor", ""): it["output"] for actor, it in zip(actors, each(lab.result, actors))}
    for name in [f"{side}/k{n}" for side in SIDES for n in range(KEYS)]:
        lists[name], seats = lab.ask("GET", f"/v1/queries/{name.replace('/', '/dump/')}")
        wrong += [f"{name} has {seats} seats for {len(lists[name])} tokens"] * (seats != len(lists[name]))

    kept = collections.Counter(token for tokens in lists.values() for token in tokens)
    called = collections.Counter(it["token"] for it in lab.notes("call"))
    wrong += [f"done twice: {token}" for counts in (kept, called) for token, count in counts.items() if count > 1]
    wrong += [f"called, and not recorded: {token}" for token in called if token not in kept]
    wrong += [f"lost signal: {token}" for _, token in signalled if token not in kept]
    of_run = collections.defaultdict(set)
    for token in kept:
        of_run[token.split("~")[0]].add(token)
    for run, (status, result) in results.items():
        tokens = of_run[run.split("/")[2]]
        if (status != 404) != (listed.count(run) == 1):
            wrong.append(f"{run} is {status}, and listed {listed.count(run)} times")
        if status == 404:
            wrong += [f"{run} is gone, and left {tokens}"] * bool(tokens or run in acknowledged)
        elif result["status"] == "succeeded":
            wrong += [f"{run} made {result}, and left {tokens}"] * (tokens != set(result["output"][0]))
            sightings.extend(("result", it, None, None) for it in result["output"][1])
        elif run not in stopped or len({token.split("~")[1] for token in tokens}) > 1:
            wrong.append(f"{run} is {result}, and left {tokens}")
    sightings.extend(("call", one, None, it["at"]) for it in lab.notes("call", "resolve") for one in it["sightings"])
    exposed = collections.defaultdict(list)
    for how, one, _, at in sightings:
        name, length, _ = one.split("|")
        wrong += [f"a {how} showed {one}, which was undone"] * (one != sighting(name, lists[name][: int(length)]))
        exposed[name] += [(at, int(length))] * bool(at)
    for how, one, began, _ in sightings:
        name, length, _ = one.split("|")
        wrong += [f"a stale {how}: {one}"] * bool(began and any(at < began and more > int(length) for at, more in exposed[name]))
    wrong += [f"{log.name} has a panic" for log in lab.folder.rglob("*.log") if log.is_file() and b"panicked" in log.read_bytes()]
    if len(acknowledged) < 50:
        raise SetUpFailed("too little load got in")
    print("\n".join(wrong[:15]))
    rollbacks = sum(result.get("rollbacks", 0) for _, result in results.values())
    load = f"{len(acknowledged)} runs, {rollbacks} rollbacks, {len(sightings)} sightings, {len(called)} calls, {dict(collections.Counter(faults))}"
    return not wrong, f"expected no breach; got {len(wrong)} in {load}"


main(application, case, FLUSH)
