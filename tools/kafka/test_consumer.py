"""The consumer between a real broker and real nodes."""

import contextlib
import json
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import pytest
from tidewater import Flow, Service, State
from tidewater.testing import TemporaryCluster

from broker import Broker, wait_until

ACCOUNTS = [f"account-{number}" for number in range(6)]
PARTITIONS = 3

bank = Service("bank")
numbers = bank.value("numbers", list[int])

Consume = Callable[[str, str], subprocess.Popen[bytes]]


@dataclass
class Event:
    account: str
    number: int


@bank.handler
async def note(state: State, number: int) -> None:
    state.set(numbers, [*(await state.get(numbers) or []), number])


@bank.handler(query=True)
async def noted(state: State) -> list[int]:
    return await state.get(numbers) or []


@bank.workflow(expose=True, serial_by="account")
async def in_order(flow: Flow, event: Event) -> None:
    await flow.call(note, event.number, key=event.account)


@bank.workflow(expose=True)
async def in_any_order(flow: Flow, event: Event) -> None:
    await flow.call(note, event.number, key=event.account)


def event(account: str, number: int) -> tuple[str, bytes]:
    return account, json.dumps({"account": account, "number": number}).encode()


@pytest.fixture(scope="module")
def broker(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Broker]:
    broker = Broker(tmp_path_factory.mktemp("broker"))
    yield broker
    broker.kill()


@pytest.fixture(scope="module")
def cluster() -> Iterator[TemporaryCluster]:
    with TemporaryCluster(bank, flush_ms=8) as cluster:
        yield cluster


@pytest.fixture
def consume(broker: Broker, cluster: TemporaryCluster) -> Iterator[Consume]:
    with contextlib.ExitStack() as stack:

        def start(topic: str, workflow: str) -> subprocess.Popen[bytes]:
            consumer = stack.enter_context(broker.consume(topic, workflow, cluster.folder))
            stack.callback(consumer.kill)
            return consumer

        yield start


def test_each_event_runs_once_and_in_order_though_the_consumer_the_nodes_and_the_broker_are_killed(
    broker: Broker, cluster: TemporaryCluster, consume: Consume
) -> None:
    broker.create("entries", PARTITIONS)
    consumer, sent = consume("entries", in_order.name), 0

    def send_more() -> None:
        """Returns as soon as some of them have run, so that a kill meets starts that are under way."""
        nonlocal sent
        before, sent = sent, sent + 100
        broker.send("entries", (event(account, number) for number in range(before, sent) for account in ACCOUNTS))
        wait_until(lambda: len(cluster.client.query(noted, key=ACCOUNTS[0])) > before, "a new event's run")

    send_more()
    consumer.kill()
    consumer = consume("entries", in_order.name)
    send_more()
    for number in range(3):
        cluster.kill_node(number)
    cluster.restart_nodes()
    send_more()
    broker.kill()
    broker.start()
    send_more()

    wait_until(lambda: sum(broker.committed("entries", PARTITIONS)) == sent * len(ACCOUNTS), "the last offsets")
    wait_until(lambda: all(len(cluster.client.query(noted, key=it)) >= sent for it in ACCOUNTS), "the last runs")
    assert [cluster.client.query(noted, key=it) for it in ACCOUNTS] == [list(range(sent))] * len(ACCOUNTS)
    assert broker.dead_letters("entries") == []
    consumer.terminate()
    assert consumer.wait() == 0


def test_no_offset_is_committed_while_the_cluster_cannot_save_a_start(
    broker: Broker, cluster: TemporaryCluster, consume: Consume
) -> None:
    broker.create("held", 1)
    consumer = consume("held", in_any_order.name)
    broker.send("held", [event("held", 0)])
    wait_until(lambda: broker.committed("held", 1) == [1], "the first offset")
    cluster.kill_node(0)
    cluster.kill_node(1)
    broker.send("held", [event("held", 1)])
    with pytest.raises(subprocess.TimeoutExpired):
        consumer.wait(2)
    consumer.kill()
    assert broker.committed("held", 1) == [1]

    cluster.restart_nodes()
    consume("held", in_any_order.name)
    wait_until(lambda: broker.committed("held", 1) == [2], "the second offset")
    wait_until(lambda: len(cluster.client.query(noted, key="held")) >= 2, "the second run")
    assert cluster.client.query(noted, key="held") == [0, 1]


def test_an_event_that_cannot_be_read_is_a_dead_letter_and_stops_nothing(
    broker: Broker, cluster: TemporaryCluster, consume: Consume
) -> None:
    forged = event("mixed", 7)[1]
    reasons = {
        b"not JSON": "is not JSON",
        b"\xff\xfe": "is not JSON in UTF-8",
        b'{"account": "mixed", "number": NaN}': "NaN is no JSON value",
        b'{"account": "mixed", "number": "one"}': "malformed",
        b'{"number": 1}': "malformed",
        b'%s},{"id":"forged","input":%s' % (forged, forged): "is not JSON",
        b"[" * 500 + b"]" * 500: "malformed",
    }
    broker.create("mixed", 1)
    pairs = [(event("mixed", number), ("mixed", bad)) for number, bad in enumerate(reasons)]
    broker.send("mixed", [it for pair in pairs for it in pair])
    consume("mixed", in_order.name)

    wait_until(lambda: broker.committed("mixed", 1) == [2 * len(reasons)], "the last offset")
    wait_until(lambda: len(cluster.client.query(noted, key="mixed")) >= len(reasons), "the last run")
    assert cluster.client.query(noted, key="mixed") == list(range(len(reasons)))
    letters = {it.value(): dict(it.headers()) for it in broker.dead_letters("mixed")}
    assert letters.keys() == reasons.keys()
    for place, (value, reason) in enumerate(reasons.items()):
        assert reason in letters[value]["tidewater-reason"].decode()
        assert letters[value]["tidewater-event"].decode() == f"mixed/0/{2 * place + 1}"


def test_a_topic_that_is_missing_is_named(consume: Consume, capfd: pytest.CaptureFixture[str]) -> None:
    assert consume("absent", in_order.name).wait() == 1
    assert "cannot find the topic `absent.dead-letters`, which must exist" in capfd.readouterr().err
