"""`storm.py topic`: the load `bank`, and a Kafka topic of its serial runs. Its two consumers and its broker are killed and paused too.

It needs the Python and the broker that `tools/kafka/run` installs. Nothing is judged here.
"""

import asyncio
import json
import random
import re
import signal
import sys
from pathlib import Path
from typing import Any

from lab import SOURCE, Client, cases, now, processes, say
from bank_load import Bank
from storm_loads import chance, nap

TOPIC, PARTITIONS = "entries", 3


class Topic(Bank):
    async def prepare(self, client: Client) -> None:
        sys.path.append(f"{SOURCE}/tools/kafka")
        from broker import QUIET, Broker
        from confluent_kafka import Producer

        self.broker = Broker(Path(cases.FOLDER))
        self.broker.create(TOPIC, PARTITIONS)
        self.producer = Producer({"bootstrap.servers": self.broker.address, "enable.idempotence": True, **QUIET})
        self.consumers = [self.consume(number) for number in range(2)]
        await super().prepare(client)
        self.readers.append(asyncio.ensure_future(self.harm()))

    def consume(self, number: int) -> processes.Process:
        options = f"--brokers {self.broker.address} --topic {TOPIC} --group {TOPIC} --workflow front/entry --cluster {cases.FOLDER}/team.json"
        command = [sys.executable, "-B", "-m", "tidewater.kafka", *options.split(), "-X", "session.timeout.ms=1500", "-X", "heartbeat.interval.ms=300"]
        return processes.Process(f"{cases.FOLDER}/consumer{number}.out", command, {"PYTHONPATH": f"{SOURCE}/sdks/python/src"})

    async def harm(self) -> None:
        while not self.is_stopped:
            await nap(1, 2, 4)
            number, kind = random.randrange(2), random.choice(["pause", "kill"] * 4 + ["kill-broker"])
            say(f"    {kind}: consumer {number}")
            if kind == "pause":
                # It outlasts its session, and wakes with events that the other has taken over.
                processes.send(signal.SIGSTOP, self.consumers[number])
                await nap(2, 4)
                processes.send(signal.SIGCONT, self.consumers[number])
            elif kind == "kill" and self.consumers[number].poll() is None:
                processes.cut_power(self.consumers[number])
                self.consumers[number] = self.consume(number)
            elif kind == "kill-broker":
                self.broker.kill(), self.broker.start()

    async def story(self) -> None:
        if chance(0.2):
            return await super().story()
        id = f"r{next(self.numbers)}"
        for _ in range(random.choice([1, 3, 10])):
            entry = self.entry(id)
            self.send(entry["account"], "{" if chance(0.02) else json.dumps(entry))
        self.producer.poll(0)

    def send(self, account: str, value: str) -> None:
        def note(error: Any, event: Any) -> None:
            assert not error, error
            self.readings.append({"account": account, "place": f"{event.partition()}.{event.offset()}", "is_bad": value == "{"})

        self.producer.produce(TOPIC, value, account, on_delivery=note)

    async def audit(self) -> None:
        await asyncio.gather(*self.readers)
        self.producer.flush(60)
        give_up = now() + 90
        while sum(self.broker.committed(TOPIC, PARTITIONS)) < len(self.readings) and now() < give_up:
            await asyncio.sleep(1)
        self.client.deadline = now() + 60
        dead = [dict(it.headers())["tidewater-event"].decode() for it in self.broker.dead_letters(TOPIC)]
        # A run's id has the topic's own, which only the broker and the consumers know.
        first = next(it for it in self.readings if not it["is_bad"])
        topic = re.findall(rf"{TOPIC}\.[^.]+", (await self.client.insist("GET", f"/v1/queries/ledger/read/{first['account']}")).reply)[0]
        for it in self.readings:
            it["id"] = f"{topic}.{it['place']}"
            it["is_dead"] = f"{TOPIC}/{it['place'].replace('.', '/')}" in dead
            self.path("entry", it["id"])
        self.client.improper += [f"a consumer has exited with {it.poll()}" for it in self.consumers if it.poll() is not None]
        self.broker.kill()
        await super().audit()
