"""What the clients and operators of `storm.py desk` do, and its gateway. Nothing is judged here."""

import asyncio
import contextlib
import json
import os
import random
import time
from collections.abc import AsyncIterator
from typing import Any

from lab import Client, Exchange, each, now
from storm_loads import FOREVER, Load, chance, is_ending, nap

KINDS = ["add", "add", "add", "refuse", "charge", "charge", "compose", "compose", "dawdle", "continue"]


class Desk(Load):
    program, workers, app, most_at_once = "tidewater", 2, "desk_app.py", 250

    async def prepare(self, client: Client) -> None:
        self.client, self.readings, self.ledgers, self.questions = client, [], [], []
        self.silent_until: dict[str, float] = {}
        self.shut: set[str] = set()
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 9001, backlog=4096)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError):
            verb, tag, key = json.loads(await reader.readuntil(b"\n"))
            if verb in ("charge", "resolve"):
                answer = self.decisions.setdefault(tag, "closed" if verb == "resolve" else f"ok{os.urandom(2).hex()}")
            else:
                answer = "shut" if verb == "gate" and tag in self.shut else "ok"
            self.calls.append({"at": now(), "verb": verb, "tag": tag, "key": key, "answer": answer})
            await nap(0, 0, 0.01, 0.05)
            if now() > self.silent_until.get(tag, 0) and not chance(self.mishaps):
                writer.write(answer.encode() + b"\n")
        writer.close()

    async def read(self) -> None:
        if self.questions:
            await self.client.once("PUT", *random.choice(self.questions[-300:]))

    async def story(self) -> None:
        await (self.desk if chance(0.4) else self.order)(f"r{next(self.numbers)}")

    async def ask(self, path: str, tag: str, kind: str) -> None:
        question = f"{path}/questions/ask/{tag}", {"tag": tag, "kind": kind}
        self.questions.append(question)
        if chance(0.2):
            await self.client.once("PUT", *question, timeout=random.choice([0.003, 0.01]))
        rival = [self.insist("PUT", question[0], {"tag": tag, "kind": "rival"})] if kind != "stop" and chance(0.1) else []
        await asyncio.gather(*(self.insist("PUT", *question) for _ in range(random.choice([1, 1, 2]))), *rival)

    async def desk(self, id: str) -> None:
        path = f"/v1/workflows/front/desk/{id}"
        await self.insist("PUT", f"{path}?wait=false", 0)
        self.paths.append(path), self.ledgers.append(id)
        self.launch(self.follow(path))

        async def asker(name: str) -> None:
            for number in range(random.randrange(1, 5)):
                await self.ask(path, f"{name}{number}", random.choice(KINDS))

        askers = asyncio.gather(asker("a"), asker("b"))
        await (nap(0.02, 0.1, 0.3) if chance(0.3) else askers)
        if chance(0.15):
            await self.insist("POST", f"/v1/runs/front/desk/{id}/kill")
        else:
            await self.ask(path, "z", "stop")
        await askers
        await self.settle(path)

    async def order(self, id: str) -> None:
        plan = {"asks": chance(0.3), "mended_at": time.time() + random.choice([-FOREVER, -FOREVER, -FOREVER, 1, FOREVER])}
        for effect in ("charge", "tip"):
            self.silent_until[f"{id}.{effect}"] = now() + random.choice([0, 0, 0, 0.5, 2, 4])
        if chance(0.4):
            self.shut.add(id)
        await self.insist("PUT", f"/v1/workflows/front/order/{id}?wait=false", plan)
        self.ledgers.append(id)
        run = id
        for turn in range(3):
            ending = await self.tend(run, plan, is_killed=turn < 2 and chance(0.25))
            if not is_ending(ending):
                return
            if turn or chance(0.7):
                self.shut.discard(id)
            body = {"from_step": random.randrange(5)} if chance(0.3) else None
            if turn == 2 or ending.reply["status"] == "succeeded" and chance(0.8):
                return
            forks = await asyncio.gather(*(self.insist("POST", f"/v1/runs/front/order/{run}/fork", it) for it in (body, random.choice([body, None]))))
            if not (run := next((e.reply.get("fork") for e in forks if e.status == 200), None)):
                return

    async def tend(self, id: str, plan: dict[str, Any], is_killed: bool) -> Exchange:
        """Two operators settle whichever step will take it, each with a result of their own, until the run ends."""
        path, run = f"/v1/workflows/front/order/{id}", f"/v1/runs/front/order/{id}"
        self.paths.append(path)
        self.launch(self.follow(path))
        if plan["asks"]:
            self.launch(self.ask(path, id, "add"))
        if is_killed:
            await nap(0, 0.02, 0.05, 0.1, 0.3, 1)
            await self.insist("POST", f"{run}/kill")
        while True:
            await nap(0.2, 0.5, 1)
            if is_ending(e := await self.insist("GET", path)) or e.status == 404 or now() > self.client.deadline:
                return e
            await self.client.once("POST", f"{run}/retry")
            for step in ("world/charge", "ledger/fragile", "world/tip"):
                if chance(0.6):
                    await asyncio.gather(*(self.insist("POST", f"{run}/settle", {"step": step, "result": f"settled-{id}-{by}"}) for by in "xy"))

    async def follow(self, path: str) -> None:
        """Reads to the end, and goes on at another ingress whenever it is cut off, or by chance."""
        events: list[list[Any]] = []
        self.readings.append({"path": path, "events": events})
        source = random.choice([self.pages, self.server_sent])
        while not (events and events[-1][1] == "end") and now() < self.client.deadline:
            with contextlib.suppress(OSError, EOFError, TimeoutError):
                async with contextlib.aclosing(source(path, events[-1][0] if events else "0")) as more:
                    async for event in more:
                        events.append(event)
                        if chance(0.1):
                            break
            await nap(0, 0.05, 0.2)

    async def pages(self, path: str, after: str) -> AsyncIterator[list[Any]]:
        e = await self.client.once("GET", f"{path}/streams/log/page?after={after}")
        if e.status == 200:
            for it in e.reply["events"]:
                yield [str(it["id"]), "abort" if it["kind"] == "abort" else "message" if "value" in it else it["kind"], it.get("value", it.get("first"))]
            if e.reply["ended"]:
                yield ["end", "end", None]

    async def server_sent(self, path: str, after: str) -> AsyncIterator[list[Any]]:
        address, port = self.client.pick().split(":")
        reader, writer = await asyncio.wait_for(asyncio.open_connection(address, int(port)), 2)
        with contextlib.closing(writer):
            # HTTP/1.0 has no chunks.
            writer.write(f"GET {path}/streams/log HTTP/1.0\r\nHost: x\r\nAuthorization: Bearer {self.client.token}\r\nLast-Event-ID: {after}\r\n\r\n".encode())
            if (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 8))[9:12] != b"200":
                return
            while True:
                text = (await asyncio.wait_for(reader.readuntil(b"\n\n"), 8)).decode()
                fields = {name: value.strip() for name, _, value in (line.partition(":") for line in text.splitlines())}
                if "data" in fields:
                    kind, data = fields.get("event", "message"), json.loads(fields["data"] or "null")
                    yield [fields.get("id"), kind, data["first"] if kind == "abort" else None if kind == "end" else data]

    async def audit(self) -> None:
        self.quiet, self.client.deadline = now(), now() + 90
        await each(self.questions, lambda question: self.client.insist("PUT", *question))
        await each(self.paths, self.settle)
        await each(self.paths, lambda path: self.client.insist("GET", path.replace("workflows", "runs")))
        await each(self.paths, self.follow)
        await each(self.ledgers, lambda id: self.client.insist("GET", f"/v1/queries/ledger/read/{id}"))
