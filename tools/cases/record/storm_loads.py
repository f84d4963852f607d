"""What the storm's clients do, and the external systems that its workflows call. Nothing is judged here."""

import asyncio
import itertools
import json
import os
import random
import re
import time

from lab import each, now

chance = lambda odds: random.random() < odds
FOREVER = 3600


def is_ending(e):
    return e.status == 200 and e.reply["status"] != "running"


async def nap(*spans):
    await asyncio.sleep(random.choice(spans))


def children(ops):
    for op in ops:
        if op[0] in ("child", "spawn"):
            yield op[1], op[2]
        yield from children({"child": op[-1], "spawn": op[-1], "permit": op[-1], "hurry": op[2:], "both": op[1:]}.get(op[0], []))


class Load:
    """Open-loop stories, each about one run, beside reads."""

    flags, workers, most_at_once = [], 0, 900
    app, readings = "storm_app.py", ()

    def __init__(self, mishaps):
        self.tasks, self.is_stopped, self.errors, self.paths = set(), False, [], []
        self.mishaps, self.calls, self.decisions, self.numbers = mishaps, [], {}, itertools.count()

    def launch(self, work):
        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(self.finished)

    def finished(self, task):
        self.tasks.discard(task)
        if task.exception():
            self.errors.append(task.exception())

    async def drive(self, rate):
        due = now()
        while not self.is_stopped:
            await asyncio.sleep(0.005)
            due = max(due, now() - 0.2)
            while due < now():
                due += random.expovariate(2 * rate)
                if len(self.tasks) < self.most_at_once:
                    self.launch(self.read() if chance(0.5) else self.story())

    async def insist(self, *request):
        return await self.client.insist(*request, timeouts=[0.5, 2, 8, 8])

    async def start(self, path, body, rival):
        waiting, hasty, dice = ("PUT", path, body), self.hasty(path, body), random.random()
        if dice < 0.4:
            await self.client.once(*waiting)
            await self.insist(*hasty)
        elif dice < 0.7:
            await self.insist(*hasty)
        elif dice < 0.82:
            await asyncio.gather(self.client.once(*waiting), self.insist(*hasty))
        elif dice < 0.9:
            await asyncio.gather(self.insist(*hasty), self.insist(*self.hasty(path, rival)))
        else:
            # The client leaves, so the run may or may not exist.
            await self.client.once(*waiting, timeout=random.choice([0.004, 0.02, 1]))
        for _ in range(random.choice([0, 1, 1, 2])):
            await nap(0, 0, 0.01, 0.3, 2)
            await self.client.once("GET", path)

    async def wind_down(self):
        while self.tasks:
            await asyncio.wait(self.tasks)
        if self.errors:
            raise self.errors[0]

    async def settle(self, path):
        while not ((e := await self.client.insist("GET", path)).status == 404 or is_ending(e) or now() > self.client.deadline):
            await asyncio.sleep(0.5)
        return e


class App(Load):
    program, workers = "tidewater", 2

    async def prepare(self, client):
        self.client, self.uses, self.keys, self.boxes, self.ops, self.joined = client, {}, {}, [], {}, {}
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 9001, backlog=4096)
        for number, overlap in enumerate(["allow", "queue", "skip", "cancel"] * 2):
            self.launch(self.keep_schedule(f"{'steady' if number < 4 else 'changed'}-{overlap}", overlap))
        for _ in range(4):
            self.launch(self.keep_boxes())

    async def serve(self, reader, writer):
        try:
            verb, message, key = json.loads(await reader.readuntil(b"\n"))
            name, mishap = key or message["tag"], random.choice(["before", "after", "slow"]) if chance(self.mishaps * (10 if verb == "brief" else 1)) else None
            is_new = mishap != "before" and name not in self.decisions
            if is_new:
                self.decisions[name] = "closed" if verb == "resolve" else "declined" if verb == "charge" and chance(0.04) else f"ok{os.urandom(2).hex()}"
            call = {"at": now(), "verb": verb, "key": key, **message, "answer": self.decisions.get(name), "acted": is_new}
            self.calls.append(call)
            await nap(*([0.3, 1, 4] if mishap == "slow" and verb not in ("narrow", "paced", "resolve") else [0.04] if verb == "narrow" else [0, 0, 0.01, 0.05]))
            call["until"] = now()
            if mishap not in ("before", "after"):
                writer.write(self.decisions[name].encode() + b"\n")
        except (OSError, EOFError):
            pass
        writer.close()

    def hasty(self, path, body):
        return "PUT", f"{path}?wait=false", body

    def key(self, kind, width=6, uses=20):
        """A few keys of each kind are hot at a time."""
        self.uses[kind] = self.uses.get(kind, 0) + 1
        key = f"{kind}{self.uses[kind] // uses + random.randrange(width)}"
        self.keys[f"/v1/queries/{'stock/count' if kind == 'S' else 'ledger/read'}/{key}"] = None
        return key

    def program_for(self, id, depth=0):
        numbers, shelf = itertools.count(), self.key("S", 3)

        def chain():
            steps = [["add", key] for key in {self.key("L") for _ in range(random.choice([1, 1, 2]))}]
            steps += [[random.choice(["take", "seat", "flaky"]), shelf]] * chance(0.3)
            steps += [[random.choices(["charge", "mail", "brief", "book", "narrow", "paced"], [12, 12, 8, 8, 1, 1])[0], f"{id}-{random.randrange(2)}"]] * chance(0.4)
            return ["chain", next(numbers), random.sample(steps, len(steps))]

        def child(kind, tail=()):
            name = f"{id}.{next(numbers)}"
            return [kind, name, self.program_for(name, depth + 1) + list(tail)]

        def op():
            kinds = {"chain": 10, "sleep": 2, "wait": 3 * (not depth), "hurry": 2, "both": 2, "tell": 1, "permit": 1, "saga": 1.5, "join": 1}
            kinds |= {"child": 2, "spawn": 0.5, "hurry child": 0.7} if depth < 2 else {}
            match kind := random.choices(list(kinds), list(kinds.values()))[0]:
                case "chain":
                    return chain()
                case "sleep" | "wait":
                    return [kind, random.choice([0.01, 0.1, 0.9, 1.05, 1.5, 3])]
                case "hurry":
                    return ["hurry", random.choice([0.002, 0.02, 0.1, 0.5]), chain()]
                case "hurry child":
                    return ["hurry", random.choice([0.002, 0.05, 1.5]), child("child", [["sleep", FOREVER]] * chance(0.6))]
                case "both":
                    return ["both", chain(), child("child") if depth < 2 and chance(0.3) else chain()]
                case "saga":
                    steps = [["mail", id]] * chance(0.5) + [["mark", self.key("L")]]
                    return ["saga", random.choice([0.002, 0.05, 2]), ["chain", f"{next(numbers)}saga", steps]]
                case "join":
                    key = self.key("J", 3, 8)
                    self.joined[f"/v1/workflows/back/sub/{key}"] = None
                    return ["join", key]
                case "tell":
                    return ["tell", next(numbers), random.choice(self.boxes[-5:])]
                case "permit":
                    key = self.key("T", 1, 12)
                    return ["permit", key, self.section(key, next(numbers))]
            return child(kind)

        return [op() for _ in range(random.randint(1, 2 if depth else 4))] + [["fail"]] * chance(0.05 if depth else 0.15)

    def section(self, key, number):
        return [["chain", f"{number}in", [["mark", key]]], ["sleep", random.choice([0.01, 0.05, 0.2])], ["chain", f"{number}out", [["mark", key]]]]

    async def story(self):
        number = next(self.numbers)
        id, name = f"j{number}", "few" if chance(0.05) else "job"
        ops = self.section(self.key("F", 1), 0) if name == "few" else self.program_for(id)
        orders = random.choice([[]] * 12 + [["cancel"], ["cancel"], ["kill"], ["kill"], ["cancel", "kill"], ["kill?abandon=true"]])
        path, body = f"/v1/workflows/front/{name}/{id}", {"ops": ops, "batch": f"b{number // 20}"}
        self.paths.append(path)
        self.ops[path] = ops
        if name == "job" and chance(0.25 if orders else 0.03):
            bug, place = ["bug", round(time.time() + random.choice([0.3, 2.5]), 3)], random.randrange(len(ops))
            ops[place] = ["both", ops[place], ["permit", f"P{id}", [["sleep", random.choice([0.002, 0.03])], bug]]] if ops[place][0] in ("chain", "child") else bug
            self.launch(self.mend(path))
        if orders and chance(0.3):
            ops.append(["sleep", FOREVER] if chance(0.5) else ["child", f"{id}.z", [["sleep", FOREVER]]])
            await self.insist(*self.hasty(path, body))
        elif chance(0.3):
            await self.insist(*self.hasty(path, body))
        signals = random.choice([0, 1, 2, 3]) if any(op[0] == "wait" for op in ops) else chance(0.1)
        acts = [self.order(path, it) for it in orders] + [self.signal(path, f"s{it}") for it in range(signals)]
        await asyncio.gather(self.start(path, body, {**body, "rival": 1}), *acts, *(self.watch(path) for _ in range(chance(0.3))))

    async def mend(self, path):
        await asyncio.sleep(2.6)
        # A run may come to show as paused late, if its worker's answer was held up.
        while (e := await self.insist("POST", f"{path.replace('workflows', 'runs')}/resume")).status != 404 and e.reply != {"delivery": "ended"}:
            if now() > self.client.deadline:
                return
            await asyncio.sleep(2)

    async def order(self, path, what):
        await nap(0, 0.005, 0.02, 0.05, 0.2, 1, 2)
        await self.insist("POST", f"{path if what == 'cancel' else path.replace('workflows', 'runs')}/{what}")

    async def signal(self, path, id):
        await nap(0, 0.01, 0.1, 0.9, 1.1, 2)
        values = random.choice(["a"] * 6 + ["aa", "ab"])
        await asyncio.gather(*(self.insist("PUT", f"{path}/signals/note/{id}", f"{id}={value}") for value in values))

    async def watch(self, path):
        for _ in range(3):
            await nap(0.003, 0.01, 0.03, 0.3, 1)
            await self.client.once("GET", random.choice([f"{path}/views/seen", path.replace("workflows", "runs"), f"/v1/runs?id={path.rsplit('/', 1)[1]}"]))

    async def keep_boxes(self):
        while not self.is_stopped:
            self.boxes.append(id := f"box{len(self.boxes)}")
            self.paths.append(path := f"/v1/workflows/back/box/{id}")
            self.keys[f"/v1/queries/ledger/read/{id}"] = None

            async def send(id, pause, value="a", path=path):
                await asyncio.sleep(pause)
                if id == "stop" or chance(0.5):
                    await self.insist("PUT", f"{path}/signals/note/{id}/with-start", {"input": {"seen": ""}, "value": f"{id}={value}"})
                else:
                    await self.insist("PUT", f"{path}/signals/note/{id}", f"{id}={value}")
                if chance(0.3):
                    await self.client.once("GET", f"{path}/views/seen")

            for _ in range(20):
                self.launch(send(f"s{random.randrange(25)}", random.choice([0, 0.5, 2]) + random.uniform(0, 0.3), random.choice("aaab")))
            self.launch(self.watch(path))
            self.launch(send("stop", random.uniform(2, 3)))
            await asyncio.sleep(2)
            if chance(0.3):
                self.launch(self.order(path, random.choice(["cancel", "kill"])))
            await send("last", 0)

    async def keep_schedule(self, id, overlap):
        path, versions = f"/v1/schedules/back/tick/{id}", itertools.count()
        self.keys[f"/v1/queries/ledger/read/{id}"] = None
        ops = [["chain", "0in", [["mark", id], ["charge", id]]], ["sleep", 0.3], ["chain", "0out", [["mark", id]]]]
        put = lambda: self.insist("PUT", path, {"cron": "* * * * * *", "overlap": overlap, "missed": "all", "input": {"ops": ops, "version": next(versions)}})
        await put()
        while not self.is_stopped:
            await nap(0, 0.05, 0.3, 1)
            match random.choice(["put", "pause", "resume", "resume", "trigger"]) if id.startswith("changed") else None:
                case "put":
                    await put()
                case "trigger":
                    await self.insist("PUT", f"{path}/triggers/t{next(versions)}")
                case "pause" | "resume" as command:
                    await self.insist("POST", f"{path}/{command}")
            await self.client.once("GET", path, timeout=1)
        await self.insist("POST", f"{path}/pause")

    async def read(self):
        if chance(0.03):
            await self.client.once("GET", f"/v1/runs?state=any&label=batch:b{max(len(self.ops) // 20 - random.randrange(8), 0)}")
        elif self.keys:
            await self.client.once("GET", random.choice(list(itertools.islice(reversed(self.keys), 25))))

    async def audit(self):
        client = self.client

        async def close(path):
            """The children that a kill says it has left are cancelled, as the guide advises. All others must end by themselves."""
            e = await self.settle(path)
            if e.status != 404:
                await client.insist("GET", path.replace("workflows", "runs"))
            for id, ops in children(self.ops.get(path, [])):
                if id.rsplit(".", 1)[0] == path.rsplit("/", 1)[1]:
                    self.ops[child := f"/v1/workflows/back/sub/{id}"] = ops
                    if e.status == 200 and "killed" in (reason := e.reply.get("reason", "")) and (f"`{id}`" in reason or "It was paused" in reason):
                        await client.insist("POST", f"{child}/cancel")
                    await close(child)

        async def search(query):
            found, more = [], ""
            while more is not None and (e := await client.insist("GET", f"/v1/runs?limit=300&{query}{more}")).status == 200:
                found, more = found + e.reply["workflows"], e.reply["next"] and f"&from={e.reply['next']}"
            return found

        await each(self.paths, close)
        await each(self.joined, close)
        client.deadline = max(client.deadline, now() + 20)
        while await search("workflow=back/tick&ended=false") and now() < client.deadline:
            await asyncio.sleep(1)
        ticks = set()
        while more := {it["id"] for it in await search("workflow=back/tick&state=any")} - ticks:
            ticks |= more
            await each(more, lambda id: close(f"/v1/workflows/back/tick/{id}"))
            if now() > client.deadline:
                break
        self.quiet, client.deadline = now(), now() + 20
        await search("workflow=front/job&state=any")
        await search("ended=false")
        await each([*self.keys, "/v1/limits", "/v1/schedules"], lambda path: client.insist("GET", path))


class Shop(Load):
    """`skylark`, with a gateway of its own."""

    program, flags = "skylark", ["--gateway", "http://127.0.0.1:9000"]
    STOCK = {f"/v1/{kind}/{kind[0]}{number}": 300 if number == 0 else 10**7 for kind in ("flights", "hotels", "cars") for number in range(12)}  # noqa: RUF012
    SERVICES = ["cart", "seat-hold", "pricing", "fraud", "loyalty", "hotel", "car", "payment", "confirmation"]  # noqa: RUF012

    async def prepare(self, client):
        self.client = client
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 9000, backlog=4096)
        await each(self.STOCK, lambda path: client.must("PUT", path, {"capacity": self.STOCK[path], "price": self.price(path, 1)}))
        for path in self.STOCK:
            if path[-1] in "123":
                self.launch(self.reprice(path))

    def price(self, path, version):
        """The digits of an amount tell which three prices it was made of."""
        return version * {"f": 10**9, "h": 10**6, "c": 10**3}[path[4]]

    async def reprice(self, path):
        put = lambda version, key: self.insist("PUT", path, {"capacity": self.STOCK[path], "price": self.price(path, version)}, f"Idempotency-Key: v{key}\r\n" * (path[-1] != "1"))
        for version in range(2, 999):
            await nap(0, 0.1, 0.5, 1)
            if self.is_stopped:
                return
            await put(version, version)
            if path[-1] != "1" and version > 2 and chance(0.3):
                await put(random.choice([version - 1, 999]), version - 1)
            await self.client.once("GET", path, timeout=1)

    async def serve(self, reader, writer):
        try:
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                length = re.search(r"(?i)content-length: (\d+)", head)
                body, path = await reader.readexactly(int(length[1]) if length else 0), head.split()[1]
                call = {"verb": "charge", **json.loads(body)} if path == "/charges" else {"verb": "resolve", "checkout": path.split("/")[2]}
                fresh = "closed" if call["verb"] == "resolve" else "declined" if call["card"].startswith("decline-") else "approved"
                decision = self.decisions.setdefault(call["checkout"], fresh)
                self.calls.append({"at": now(), "answer": decision, **call})
                status, answer = 409 if decision == "closed" != fresh else 200, json.dumps({"status": decision})
                if chance(self.mishaps):
                    await nap(0, 0.3, 1)
                    if chance(0.3):
                        break
                    status = random.choice([status, 500])
                writer.write(f"HTTP/1.1 {status} X\r\nContent-Type: application/json\r\nContent-Length: {len(answer)}\r\n\r\n{answer}".encode())
        except (OSError, EOFError):
            pass
        writer.close()

    def hasty(self, path, body):
        return "PUT", path, dict(reversed(body.items())), "Prefer: respond-async\r\n"

    async def story(self):
        pick = lambda: random.randrange(12)
        card = random.choices(["visa", "decline-", "fraud-"], [94, 4, 2])[0] + str(random.randrange(10**6))
        order = {"traveler": f"t{random.randrange(1500)}", "card": card, "flight": f"f{pick()}", "seats": random.randint(1, 3),
                 "hotel": f"h{pick()}", "car": f"c{pick()}", "points": random.choice([0, 0, 100, 300])}
        self.paths.append(path := f"/v1/checkouts/k{next(self.numbers)}")
        await self.start(path, order, {**order, "seats": order["seats"] + 1})

    async def read(self):
        await self.client.once("GET", "/v1/records/confirmation" if chance(0.0005) else random.choice(list(self.STOCK)))

    async def audit(self):
        await each(self.paths, self.settle)
        self.quiet, self.client.deadline = now(), now() + 30
        paths = [*self.STOCK, *(f"/v1/records/{it}" for it in self.SERVICES), *(f"/v1/travelers/t{it}" for it in range(1500))]
        await each(paths, lambda path: self.client.insist("GET", path, timeouts=[30]))
