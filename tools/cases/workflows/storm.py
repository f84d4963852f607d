"""No find: limits, schedules, children, signals and `continue_as` under load, while nodes are killed and paused, shards are split
and runs are cancelled and killed. It checks the outside calls and the runs' results. `--seed=N` chooses the faults, and
`--slow-disks` makes a crash lose more."""

import asyncio
import collections
import contextlib
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, main, note, within

SEED = next((int(it[7:]) for it in sys.argv if it.startswith("--seed=")), 1)
SECONDS = 70


def application(tw, app):
    out = tw.Service("out")

    def effect(name, seconds, limit=None):
        async def send(run: str, call: tw.Call) -> str:
            note(name, run=run, key=call.idempotency_key)
            await asyncio.sleep(seconds)
            note(f"{name} done", run=run, key=call.idempotency_key)
            return run

        return out.idempotent(name, call=send, limit=limit)

    hold, release = effect("hold", 0.03, tw.Limit(concurrency=3)), effect("release", 0, tw.Limit(concurrency=2))
    mail, enter, leave = effect("mail", 0, tw.Limit(rate=15, per=1)), effect("enter", 0), effect("leave", 0)
    tenants, item = out.limiter("tenants", tw.Limit(concurrency=1)), tw.Signal("item", str)

    @app.workflow(expose=True, signals=[item], limit=tw.Limit(concurrency=4))
    async def box(flow: tw.Flow, items: list[str]) -> list[str]:
        for _ in range(3):
            if (value := await flow.signal(item)) == "end":
                return items
            items.append(value)
            flow.label("size", str(len(items)))
        await flow.continue_as(items)

    @app.workflow(expose=True, limit=tw.Limit(concurrency=8))
    async def part(flow: tw.Flow, tenant: str) -> None:
        async with flow.acquire(tenants, key=tenant):
            await flow.call(enter, f"{tenant} {flow.id}", key=tenant)
            await flow.shielded().call(leave, f"{tenant} {flow.id}", key=tenant)

    @app.workflow(expose=True, limit=tw.Limit(concurrency=25))
    async def order(flow: tw.Flow, number: int) -> None:
        flow.label("stage", "begun")
        await flow.chain(flow.id).step(hold, key=flow.id, undo=release).step(mail, key=flow.id)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.2 if number % 5 == 0 else 600):
                await flow.child(part, f"t#/{number % 4}", id=flow.id)
        if number % 4 == 0:
            raise tw.Failure("sold out")
        await flow.send_signal(box, item, f"order {number}", id=str(number % 3))
        flow.label("stage", "done")

    @app.workflow(expose=True)
    async def tick(flow: tw.Flow, name: str) -> None:
        await flow.call(enter, f"{name} {flow.id}", key=name)
        with contextlib.suppress(tw.Cancelled):
            await flow.sleep(flow.random() * 1.3)
        await flow.shielded().call(leave, f"{name} {flow.id}", key=name)

    return [app, out]


def harm(lab, dice, until):
    growth = None
    while time.monotonic() < until and not CONTROL:
        time.sleep(dice.uniform(3, 6))
        name, kind = dice.choice(list(lab.nodes)), dice.choice(["kill", "kill", "pause", "pause", "all"])
        if kind == "pause":
            os.kill(lab.nodes[name]["pid"], signal.SIGSTOP)
            time.sleep(dice.uniform(0.3, 3))
            os.kill(lab.nodes[name]["pid"], signal.SIGCONT)
        else:
            names = list(lab.nodes) if kind == "all" else [name]
            for name in names:
                lab.kill_node(name)
            time.sleep(dice.uniform(0.5, 2))
            for name in names:
                lab.start_node(name)
        if not growth and time.monotonic() > until - SECONDS * 0.7:
            growth = lab.spawn("grow", [lab.program, "grow", "--dir", lab.dir, "--shards", "app=6,out=6"], lab.env)


def case(lab):
    until, orders, killed, sent, wrong = time.monotonic() + SECONDS, [], set(), collections.defaultdict(list), []
    for name in "skip", "queue", "cancel":
        lab.ask("PUT", f"/v1/schedules/app/tick/{name}", {"cron": "* * * * * *", "overlap": name, "input": name})
    began = time.time()
    for box in "012":
        lab.start("box", box, [])

    def order_all():
        dice = random.Random(SEED)
        while time.monotonic() < until:
            lab.start("order", len(orders), len(orders))
            orders.append(str(len(orders)))
            time.sleep(0.05)
            latest = lab.notes("hold")[-3:] if len(orders) % 6 == 0 else []
            if victims := [it["run"] for it in latest] + orders[-1:] * bool(latest):
                victim, command = dice.choice(victims), dice.choice([lab.cancel, lab.kill])
                killed.update([victim] * (command == lab.kill))
                threading.Thread(target=lab.once, args=("POST", f"/v1/runs/app/order/{victim}/{command.__name__}")).start()

    def signal_all(box):
        while time.monotonic() < until:
            value = f"client {len(sent[box])}"
            for again in [value, *random.sample(sent[box], min(1, len(sent[box])))]:
                lab.signal("box", box, "item", again, again)
            sent[box].append(value)
            time.sleep(random.choice([0, 0, 0.1, 1.5]))

    with ThreadPoolExecutor(5) as pool:
        jobs = [pool.submit(order_all), pool.submit(harm, lab, random.Random(SEED), until), *(pool.submit(signal_all, box) for box in "012")]
        [job.result() for job in jobs]
    time.sleep(8)
    schedules = {name: (lab.ask("POST", f"/v1/schedules/app/tick/{name}/pause"), time.time() - began) for name in ("skip", "queue", "cancel")}
    if not within(100, lambda: not [it for it in lab.runs("ended=false") if it["workflow"] in ("app/order", "app/part", "app/tick")]):
        wrong.append(f"not ended: {lab.runs('ended=false')[-3:]} {lab.ask('GET', '/v1/limits')}")
    results, notes = {id: lab.look("order", id) for id in orders}, lab.notes()
    steps = collections.defaultdict(dict)
    for it in notes:
        steps[it["what"], it["run"]].setdefault(it["key"], it["at"])
    wrong += [f"twice: {name}" for name, keys in steps.items() if len(keys) > 1]
    boxes = []
    for box in "012":
        lab.signal("box", box, "item", "end", "end")
        items = (within(30, lambda: lab.ended("box", box)) or {}).get("output", [])  # noqa: B023
        boxes += items
        wrong += [f"signals of box {box}"] * ([it for it in items if it.startswith("client")] != sent[box])
    for id, result in results.items():
        has_succeeded, stands = result["status"] == "succeeded", len(steps["hold", id]) - len(steps["release", id])
        if "killed" in str(result):
            wrong += [f"kill of {id}: {result}"] * (id not in killed or (stands > 0 and "out/release" not in str(result)))
        elif (stands, boxes.count(f"order {id}")) != (has_succeeded, has_succeeded):
            wrong.append(f"order {id}: {result}, {stands} holds")
    found = sorted(it["id"] for it in lab.runs("label=stage:done&state=succeeded"))
    wrong += ["search by label"] * (found != sorted(id for id, it in results.items() if it["status"] == "succeeded"))
    wrong += ["search"] * (sorted(it["id"] for it in lab.runs("workflow=app/order&state=any")) != sorted(orders))
    mails = [it["at"] for it in notes if it["what"] == "mail"]
    wrong += [f"rate: 16 in {late - early:.3f} s" for early, late in zip(mails, mails[15:]) if late - early < 0.92]
    holds, inside, seen = set(), {}, set()
    for it in notes:
        if (it["what"], it["key"]) in seen:
            continue
        seen.add((it["what"], it["key"]))
        if it["what"].startswith("hold"):
            (holds.add if it["what"] == "hold" else holds.discard)(it["run"])
            wrong += [f"concurrency: {holds}"] * (len(holds) > 3)
        elif it["what"] in ("enter", "leave"):
            place, run = it["run"].split()
            wrong += [f"overlap: {run} and {inside.get(place)}"] * (it["what"] == "enter" and bool(inside.get(place)))
            inside[place] = it["what"] == "enter" and run
    ticks = [it["id"] for it in lab.runs("workflow=app/tick&state=any")]
    for name, (shown, seconds) in schedules.items():
        counted, runs = shown["runs_started"] + shown["times_skipped"] + shown["times_missed"], sum(it.startswith(name) for it in ticks)
        wrong += [f"schedule {name}: {counted} of {seconds:.0f} times, {runs} of {shown['runs_started']} runs"] * (abs(counted - seconds) > 3 or runs != shown["runs_started"])
    states = dict(collections.Counter(it["status"] for it in results.values()))
    sizes = f"{states}, {len(killed)} kills, {len(boxes)} signals, {len(ticks)} scheduled runs, {len(lab.shards())} shards"
    return not wrong, f"expected no broken rule; got {len(wrong)} {wrong[:5]} in {sizes}, {sum(it.get('rollbacks', 0) for it in results.values())} rollbacks"


main(application, case, flags=["--flush-ms", "100" if "--slow-disks" in sys.argv else "15"])
