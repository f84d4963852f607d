"""Starts one run for each event of a Kafka topic, in any language's workflow. It needs `tidewater[kafka]`.

    python -m tidewater.kafka --brokers HOST:PORT --topic TOPIC --workflow SERVICE/NAME

A run's id is its event's place in the topic, so an event that comes again joins its run. An offset is committed only
once every event before it has a durable start, or is in the dead-letter topic.
"""

import argparse
import asyncio
import functools
import json
import logging
import signal
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NoReturn, TypeAlias

from ._client import AsyncClient, Rejected, Unavailable

try:
    import confluent_kafka
    from confluent_kafka.admin import AdminClient
except ImportError:
    sys.exit("the Kafka consumer needs its client library: pip install 'tidewater[kafka]'")

log = logging.getLogger("tidewater.kafka")

_EVENTS_IN_A_ROUND = 10_000
_EVENTS_IN_A_REQUEST = 1_000
_BYTES_IN_A_REQUEST = 400_000
_PATIENCE_SECONDS = 30
# Its own guarantees rest on these.
_FIXED = {"enable.auto.commit": False, "enable.auto.offset.store": False}

Event: TypeAlias = Any
Start: TypeAlias = tuple[Event, str]
"""With its JSON in a request."""


class Stop(Exception):
    """Trying again would not help. Nothing has been committed past the event that it is about."""


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is no JSON value")


# Numbers are passed on as they were written, so they need not be converted.
_check_json = json.JSONDecoder(parse_constant=_refuse_constant, parse_int=len, parse_float=len).decode


def _in_requests(starts: list[Start]) -> Iterator[list[Start]]:
    first = size = 0
    for place, (_, text) in enumerate(starts):
        size += len(text)
        if place + 1 in (len(starts), first + _EVENTS_IN_A_REQUEST) or size >= _BYTES_IN_A_REQUEST:
            yield starts[first : place + 1]
            first, size = place + 1, 0


class _Topics:
    """The topic that is read, and that of its dead letters."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._name, self._dead_letters = options.topic, options.dead_letters or f"{options.topic}.dead-letters"
        common = {"bootstrap.servers": options.brokers, **dict(options.settings)}
        group = options.group or f"tidewater.{options.workflow.replace('/', '.')}"
        self._admin = AdminClient(common)
        self._id_of(self._dead_letters)
        self.ids = self._id_of(self._name)
        """What the ids of the runs begin with."""
        self._producer = confluent_kafka.Producer({"enable.idempotence": True, "message.max.bytes": 10**9, **common})
        self._consumer = confluent_kafka.Consumer(
            {"auto.offset.reset": "earliest", **common, "group.id": group, **_FIXED}
        )
        self._consumer.subscribe([self._name], on_assign=self._note_assignment)

    def _id_of(self, topic: str) -> str:
        """A topic that is deleted and made again has the same offsets, and another id."""
        asked = self._admin.describe_topics(confluent_kafka.TopicCollection([topic]), request_timeout=_PATIENCE_SECONDS)
        try:
            bits = asked[topic].result().topic_id.get_least_significant_bits()
        except confluent_kafka.KafkaException as error:
            raise Stop(f"cannot find the topic `{topic}`, which must exist: {error.args[0].str()}") from error
        return f"{topic[:150]}.{bits % 2**48:012x}"

    def _note_assignment(self, *_: object) -> None:
        self.ids = self._id_of(self._name)

    def read(self) -> list[Event]:
        """Waits for the first event, and takes those that have come with it."""
        events = [it for it in [self._consumer.poll(0.5)] if it is not None]
        events += self._consumer.consume(_EVENTS_IN_A_ROUND, 0) if events else []
        for error in filter(None, (it.error() for it in events)):
            if error.fatal():
                raise Stop(error.str())
            log.warning("%s", error.str())
        return [it for it in events if not it.error()]

    def bury(self, refused: list[tuple[Event, str]], *, with_values: bool = True) -> None:
        """Returns once the broker has them all. One that is too large goes without its value."""
        errors: dict[int, Any] = {}
        for number, (event, reason) in enumerate(refused):
            place = f"{event.topic()}/{event.partition()}/{event.offset()}"
            log.warning("%s is a dead letter: %s", place, reason)
            value, key, headers = (event.value(), event.key(), event.headers()) if with_values else (None, None, None)
            headers = [*(headers or []), ("tidewater-reason", reason[:1_000]), ("tidewater-event", place)]
            note = functools.partial(lambda number, error, _: error and errors.setdefault(number, error), number)
            self._producer.produce(self._dead_letters, value, key, headers=headers, on_delivery=note)
        self._producer.flush()
        for error in errors.values():
            if not with_values or error.code() != confluent_kafka.KafkaError.MSG_SIZE_TOO_LARGE:
                raise Stop(f"cannot write to `{self._dead_letters}`: {error.str()}")
        if errors:
            self.bury([refused[number] for number in sorted(errors)], with_values=False)

    def commit(self, lasts: list[Event]) -> None:
        """It does not wait, since a commit that is lost only makes events come again."""
        offsets = [confluent_kafka.TopicPartition(self._name, it.partition(), it.offset() + 1) for it in lasts]
        self._consumer.commit(offsets=offsets, asynchronous=True)

    def close(self) -> None:
        self._consumer.close()


async def _start(client: AsyncClient, workflow: str, starts: list[Start]) -> list[tuple[Event, str]]:
    """Gives the events that were refused, once all the others have started."""
    while True:
        try:
            body = f"[{','.join(text for _, text in starts)}]"
            # As a read, it gives a refusal as such even after a try that may have acted.
            answer = await client._request("POST", f"/v1/starts/{workflow}", body, purpose="read")
            return [(starts[it["index"]][0], it["reason"]) for it in answer["refused"]]
        except (Rejected, Unavailable) as error:
            status = error.status if isinstance(error, Rejected) else None
            if status in (400, 413) and len(starts) == 1:
                return [(starts[0][0], str(error))]
            if status in (400, 413):
                half = len(starts) // 2
                return await _start(client, workflow, starts[:half]) + await _start(client, workflow, starts[half:])
            if status in (401, 403):
                raise Stop(f"the cluster refuses this token: {error}") from error
            log.warning("cannot start `%s` yet: %s", workflow, error)
            await asyncio.sleep(1)


async def _start_in_turn(client: AsyncClient, workflow: str, ids: str, events: list[Event]) -> list[tuple[Event, str]]:
    """For the events of one partition."""
    starts, refused = [], []
    for event in events:
        try:
            _check_json(text := (event.value() or b"null").decode())
            starts.append((event, f'{{"id":"{ids}.{event.partition()}.{event.offset()}","input":{text}}}'))
        except (ValueError, RecursionError) as error:
            refused.append((event, f"it is not JSON in UTF-8: {error}"))
    for request in _in_requests(starts):
        refused += await _start(client, workflow, request)
    return refused


async def _consume(topics: _Topics, client: AsyncClient, workflow: str) -> None:
    # Events that it has read and not committed come again, so it may be cancelled at any wait.
    while True:
        partitions: dict[int, list[Event]] = defaultdict(list)
        for event in topics.read():
            partitions[event.partition()].append(event)
        turns = [_start_in_turn(client, workflow, topics.ids, events) for events in partitions.values()]
        refused, _ = await asyncio.gather(asyncio.gather(*turns), asyncio.sleep(0))
        if partitions:
            topics.bury([it for of_partition in refused for it in of_partition])
            topics.commit([events[-1] for events in partitions.values()])


async def _serve(options: argparse.Namespace) -> None:
    async with AsyncClient(options.cluster) as client:
        topics = _Topics(options)
        consuming = asyncio.create_task(_consume(topics, client, options.workflow))
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, consuming.cancel)
        await asyncio.wait([consuming])
        topics.close()
        if not consuming.cancelled():
            consuming.result()


def _workflow(text: str) -> str:
    if text.count("/") != 1:
        raise argparse.ArgumentTypeError("write it as SERVICE/NAME")
    return text


def _setting(text: str) -> tuple[str, str]:
    name, equals, value = text.partition("=")
    if not equals or name in _FIXED:
        raise argparse.ArgumentTypeError(f"write NAME=VALUE, for any setting but {' and '.join(_FIXED)}")
    return name, value


def main() -> None:
    parser = argparse.ArgumentParser("python -m tidewater.kafka", description=(__doc__ or "").partition("\n")[0])
    parser.add_argument("--brokers", required=True, help="HOST:PORT, with commas between several")
    parser.add_argument("--topic", required=True, help="each event's value is the JSON of one input")
    parser.add_argument("--workflow", required=True, type=_workflow, help="SERVICE/NAME, which must be exposed")
    parser.add_argument("--group", help="the consumer group [default: tidewater.SERVICE.NAME]")
    parser.add_argument("--dead-letters", help="a topic that exists [default: TOPIC.dead-letters]")
    parser.add_argument("--cluster", help="its folder or its cluster.json [default: as for a client]")
    parser.add_argument(
        "-X", dest="settings", type=_setting, action="append", default=[], help="NAME=VALUE, a setting of librdkafka"
    )
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        asyncio.run(_serve(parser.parse_args()))
    except (Stop, ValueError, OSError, confluent_kafka.KafkaException) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
