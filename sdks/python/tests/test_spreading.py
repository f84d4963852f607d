"""The client spreads its requests, and leaves an ingress that is unfit or silent."""

import asyncio
import contextlib
import socket

import pytest
from shop import balance, order
from test_client import ELSEWHERE, SUCCEEDED, client_of, ingress

from tidewater import Unavailable
from tidewater._balancer import Balancer


@contextlib.contextmanager
def frozen_ingress():
    """Its kernel takes connections and requests, and nothing answers."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_requests_go_to_the_ingresses_in_turn():
    ended, durable = ([(200, {"delivery": it})] * 3 for it in ("ended", "durable"))
    with ingress(*ended) as (first, _), ingress(*durable) as (second, _), client_of(first, second) as client:
        assert [client.cancel(order, id="w") for _ in range(6)] == ["ended", "durable"] * 3


def test_a_start_leaves_a_silent_ingress_long_before_the_silence_is_over():
    with (
        frozen_ingress() as frozen,
        ingress(SUCCEEDED) as (url, _),
        client_of(frozen, url, silence=600, patience=10) as client,
    ):
        assert client.start(order, 2, id="w").state == "succeeded"
        assert client._inner._balancer.all[0].suspect_since is not None


def test_a_refusal_after_a_silent_ingress_was_left_is_no_verdict():
    with (
        frozen_ingress() as frozen,
        ingress((404, {})) as (url, _),
        client_of(frozen, url, silence=600) as client,
        pytest.raises(Unavailable, match="404"),
    ):
        client.run(order, 2, id="w")


def test_a_change_waits_out_a_short_silence():
    with (
        frozen_ingress() as frozen,
        ingress() as (url, requests),
        client_of(frozen, url, silence=600, patience=1) as client,
        pytest.raises(Unavailable),
    ):
        client.cancel(order, id="w")
    assert not requests


def test_an_ingress_that_says_to_go_elsewhere_is_left_without_its_pause():
    with (
        ingress((503, {}, ELSEWHERE)) as (first, _),
        ingress((200, 7)) as (second, _),
        client_of(first, second) as client,
    ):
        assert client.query(balance, key="k") == 7


async def leavers(tries, answering):
    """How many tries leave the first of two ingresses within a second, if only these answer their probes."""
    balancer, loop = Balancer(["a", "b"]), asyncio.get_running_loop()

    def probe(ingress):
        answer = loop.create_future()
        if ingress.url in answering:
            ingress.hear()
            answer.set_result(True)
        return answer

    waits = [asyncio.create_task(balancer.await_silence(balancer.all[0], probe)) for _ in range(tries)]
    if answering == "b":
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
    left, stayed = await asyncio.wait(waits, timeout=1)
    for wait in stayed:
        wait.cancel()
    return len(left)


async def test_no_more_tries_leave_than_the_budget_pays_for():
    assert await leavers(300, answering="b") == 100


@pytest.mark.parametrize("answering", ["ab", ""])
async def test_a_try_stays_at_an_ingress_that_answers_probes_and_when_none_does(answering):
    assert await leavers(1, answering) == 0
