"""What the clients of `storm.py bank` do. Nothing is judged here."""

import asyncio
import hashlib
import random
from typing import Any

from lab import Client, each, now
from desk_load import Desk
from storm_loads import chance, nap

W = "/v1/workflows/front"
# Just under the 1 MiB of a body.
LARGEST = (1 << 20) - 200


class Bank(Desk):
    app, most_at_once = "bank_app.py", 150

    async def prepare(self, client: Client) -> None:
        await super().prepare(client)
        self.keys: set[str] = set()
        self.fresh: list[str] = []
        self.is_busy_with_much = False
        self.readers = [asyncio.ensure_future(self.keep_reading(host)) for host in client.hosts]

    async def keep_reading(self, host: str) -> None:
        """Asks one ingress for what has just changed, however ill it is, so that a paused one finds reads when it wakes."""
        asking: set[asyncio.Future[Any]] = set()
        while not self.is_stopped:
            await asyncio.sleep(random.expovariate(60))
            if self.fresh and len(asking) < 400:
                asking.add(read := asyncio.ensure_future(self.client.once("GET", random.choice(self.fresh[-8:]), host=host, timeout=4)))
                read.add_done_callback(asking.discard)

    async def read(self) -> None:
        await self.write(f"w{next(self.numbers)}")

    async def story(self) -> None:
        stories = {self.tally: 2, self.singles: 4, self.batch: 3, self.spawner: 1, self.sweep: 2, self.agent: 1}
        await random.choices(list(stories), list(stories.values()))[0](f"r{next(self.numbers)}")

    def ledger(self, key: str) -> str:
        self.keys.add(key)
        self.fresh.append(f"/v1/queries/ledger/read/{key}")
        return key

    def path(self, workflow: str, id: str) -> str:
        self.paths.append(path := f"{W}/{workflow}/{id}")
        return path

    async def write(self, id: str) -> None:
        """The start is sent twice and never again, so a run that a 202 has shown too early stays lost."""
        path, key = self.path("write", id), self.ledger(f"k{int(id[1:]) // 40}")
        self.fresh.append(path)

        async def start(query: str) -> None:
            await nap(0, 0.002, 0.01)
            await self.client.once("PUT", path + query, key)

        await asyncio.gather(start(""), start("?wait=false"))

    async def tally(self, id: str) -> None:
        path = self.path("tally", id)
        self.questions.append(stop := (f"{path}/questions/ask/stop", "stop"))
        await self.insist("PUT", f"{path}?wait=false", "")
        for number in range(6):
            self.fresh.append(f"{path}/views/shown")
            await self.insist("PUT", f"{path}/questions/ask/q{number}", f"q{number}")
            await nap(0, 0.1, 0.5)
        await self.insist("PUT", *stop)

    def entry(self, id: str) -> dict[str, str]:
        account = self.ledger(f"a{int(id[1:]) // 25}.{random.randrange(2)}")
        return {"account": account, "does": random.choice(["nothing"] * 5 + ["fail", "sleep", "charge"])}

    async def singles(self, id: str) -> None:
        for number in range(4):
            await self.insist("PUT", f"{self.path('entry', f'{id}-{number}')}?wait=false", self.entry(id))
            if chance(0.1):
                self.launch(self.insist("POST", f"/v1/runs/front/entry/{id}-{number}/{random.choice(['cancel', 'kill'])}"))

    async def batch(self, id: str) -> None:
        """As two consumers of a queue would, which overlap. One of them may give up."""
        starts: list[Any] = [{"id": f"{id}-{number}", "input": self.entry(id)} for number in range(random.choice([2, 5, 12]))]
        for it in starts:
            self.path("entry", it["id"])
        if chance(0.2):
            starts.insert(random.randrange(len(starts)), {"id": f"{id}-bad", "input": {"account": []}})
        route = "POST", "/v1/starts/front/entry"
        rival = self.client.once(*route, starts[: random.randrange(len(starts)) + 1], timeout=random.choice([0.005, 0.02, 8]))
        await asyncio.gather(rival, self.insist(*route, starts))

    async def spawner(self, id: str) -> None:
        for number in range(5):
            self.path("entry", f"{id}-{number}")
        await self.insist("PUT", f"{self.path('spawner', id)}?wait=false", [self.entry(id) for _ in range(5)])

    async def see_through(self, path: str, plan: dict[str, Any], is_much: bool) -> None:
        self.is_busy_with_much |= is_much
        await self.insist("PUT", f"{path}?wait=false", plan)
        await self.settle(path)
        self.is_busy_with_much &= not is_much

    async def sweep(self, id: str) -> None:
        is_much = not self.is_busy_with_much and chance(0.1)
        plan: dict[str, Any] = {"items": random.choice([1, 5, 20]), "of": random.choice(["stamp", "charge", "post", "errand"]), "concurrency": random.choice([1, 3])}
        plan |= {"items": 1100, "of": "stamp", "concurrency": 30} if is_much else {}
        for number in range(0, plan["items"], 50):
            self.ledger(f"{id}.{number // 50}")
        await self.see_through(self.path("sweep", id), plan, is_much)

    async def agent(self, id: str) -> None:
        is_much = not self.is_busy_with_much and chance(0.6)
        # Forty turns of 500 KB pass the 16 MiB after which a worker's replay sends digests.
        size, turns = random.choice([(LARGEST, 0), (LARGEST, 0), (500_000, 40)] if is_much else [(0, 12), (3000, 12), (70_000, 6)])
        self.ledgers.append(id)
        await self.see_through(self.path("agent", id), {"text": random.randbytes(size // 2).hex(), "turns": turns}, is_much)

    async def audit(self) -> None:
        await asyncio.gather(*self.readers)
        self.client.deadline = now() + 90
        await each(self.questions, lambda question: self.client.insist("PUT", *question))
        for _ in range(2):
            await each(self.paths, self.settle)
        self.quiet, self.client.deadline = now(), now() + 60
        await each(self.keys, lambda key: self.client.insist("GET", f"/v1/queries/ledger/read/{key}"))
        await each(self.ledgers, lambda id: self.client.insist("GET", f"/v1/queries/ledger/saved/{id}"))
        for e in self.client.record:
            if "/agent/" in e.path and e.body:
                e.body = {**e.body, "bytes": len(e.body["text"]), "text": hashlib.sha256(e.body["text"].encode()).hexdigest()[:12]}
