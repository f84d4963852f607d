"""One Kafka broker on loopback, which is its own controller, and the consumer as a process."""

import contextlib
import itertools
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import confluent_kafka
from confluent_kafka.admin import AdminClient, NewTopic  # type: ignore[attr-defined]

JARS = Path(__file__).parents[2] / "sdks/.tools/kafka"
PATIENCE_SECONDS = 120
QUIET: dict[str, Any] = {"log_level": 0}


def wait_until(is_so: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.05)


def free_ports() -> Iterator[int]:
    """They lie below those of outgoing connections, one of which could take a killed broker's."""
    for port in random.sample(range(30_000, 32_768), 100):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield port


class Broker:
    def __init__(self, folder: Path) -> None:
        self.address, controller = (f"127.0.0.1:{port}" for port in itertools.islice(free_ports(), 2))
        self._settings, self._log = folder / "broker.properties", folder / "broker.log"
        self._settings.write_text(
            f"""
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@{controller}
            controller.listener.names=CONTROLLER
            listeners=PLAINTEXT://{self.address},CONTROLLER://{controller}
            log.dirs={folder / "data"}
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            broker.session.timeout.ms=3000
            broker.heartbeat.interval.ms=500
            """
        )
        formatting = "format", "--cluster-id", "dGlkZXdhdGVyLWthZmthLQ", "--config"
        assert self._java("kafka.tools.StorageTool", *formatting).wait() == 0, self._log.read_text()
        self._client = {"bootstrap.servers": self.address, **QUIET}
        self.start()

    def _java(self, *words: str) -> subprocess.Popen[bytes]:
        with self._log.open("ab") as log:
            command = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{JARS}/*", *words, str(self._settings)]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start(self) -> None:
        self._process = self._java("kafka.Kafka")

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def create(self, topic: str, partitions: int) -> None:
        """With its topic of dead letters."""
        admin, topics = AdminClient(self._client), [NewTopic(topic, partitions), NewTopic(f"{topic}.dead-letters", 1)]
        for made in admin.create_topics(topics, request_timeout=PATIENCE_SECONDS).values():
            made.result()

    def send(self, topic: str, events: Iterable[tuple[str, bytes]]) -> None:
        producer = confluent_kafka.Producer(
            {"enable.idempotence": True, "queue.buffering.max.messages": 0, **self._client}
        )
        for key, value in events:
            producer.produce(topic, value, key)
        assert producer.flush(PATIENCE_SECONDS) == 0

    def reader(self, group: str) -> confluent_kafka.Consumer:
        return confluent_kafka.Consumer({"group.id": group, "enable.partition.eof": True, **self._client})

    def committed(self, topic: str, partitions: int) -> list[int]:
        """The consumer's offsets. Its group has the topic's name."""
        reader = self.reader(topic)
        try:
            asked = [confluent_kafka.TopicPartition(topic, number) for number in range(partitions)]
            return [max(it.offset, 0) for it in reader.committed(asked, PATIENCE_SECONDS)]
        finally:
            reader.close()

    def dead_letters(self, topic: str) -> list[Any]:
        reader, letters = self.reader("tests"), []
        reader.assign([confluent_kafka.TopicPartition(f"{topic}.dead-letters", 0, 0)])
        while (letter := reader.poll(PATIENCE_SECONDS)) is not None and not letter.error():
            letters.append(letter)
        reader.close()
        return letters

    def consume(self, topic: str, workflow: str, cluster: Path) -> subprocess.Popen[bytes]:
        options = "--brokers", self.address, "--topic", topic, "--group", topic, "--workflow", workflow
        timing = (
            "-X",
            "session.timeout.ms=3000",
            "-X",
            "heartbeat.interval.ms=300",
            "-X",
            "reconnect.backoff.max.ms=500",
        )
        command = [sys.executable, "-m", "tidewater.kafka", *options, *timing]
        return subprocess.Popen(command, env=os.environ | {"TIDEWATER_CLUSTER": str(cluster)})
