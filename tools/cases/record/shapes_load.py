"""What the clients of `storm.py shapes` do: the linked agents, large bodies, children and totals of `tools/limits`. Nothing is judged here."""

import random
from typing import Any

from lab import each, now
from bank_load import LARGEST, Bank
from storm_loads import chance

W = "/v1/workflows/runs/shape"


class Shapes(Bank):
    program, workers = "shapes", 0

    async def read(self) -> None:
        number = next(self.numbers)
        self.keys.add(key := f"k{number // 200}")
        self.paths.append(path := f"{W}/w{number}")
        self.fresh += [f"/v1/queries/store/total/{key}", path]
        await self.client.once("PUT", path, {"shape": "one-step", "key": key})

    async def story(self) -> None:
        is_much = not self.is_busy_with_much and chance(0.5)
        agent = {"shape": "agent", "answer_bytes": 4000, "window": random.choice([20_000, 900_000]), "call_ms": random.choice([0, 10, 50])}
        # The long agent sends over 64 MiB in all.
        much: list[Any] = [{**agent, "calls": 200, "call_ms": 10}, {"shape": "save", "text": random.randbytes(LARGEST // 2).hex() if is_much else ""}]
        little: list[Any] = [{**agent, "calls": 15}, {"shape": "children", "count": random.choice([3, 3, 3, 300]), "sleep_ms": None}]
        self.paths.append(path := f"{W}/r{next(self.numbers)}")
        await self.see_through(path, random.choice(much if is_much else little), is_much)

    async def audit(self) -> None:
        self.client.deadline = now() + 90
        await each(self.paths, self.settle)
        self.quiet, self.client.deadline = now(), now() + 60
        await each(self.keys, lambda key: self.client.insist("GET", f"/v1/queries/store/total/{key}"))
        for e in self.client.record:
            if e.body and "text" in e.body:
                e.body = {"shape": "save", "bytes": len(e.body["text"])}
