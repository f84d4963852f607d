"""The client, against scripted ingresses and against a real `hello` cluster."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from shop import approve, balance, order

from tidewater import (
    AsyncClient,
    Client,
    Cluster,
    Conflict,
    Mismatch,
    NotFound,
    Rejected,
    RunFailed,
    Service,
    Status,
    Unavailable,
)

greet = Service.elsewhere("greeter").workflow("greet", str, str)
SUCCEEDED = 200, {"status": "succeeded", "output": 2**64 + 1, "rollbacks": 0}
PROXY = "marks an answer that a proxy gives by itself"
ELSEWHERE = "marks the answer of a node that sends its clients elsewhere"


@contextlib.contextmanager
def ingress(*answers):
    """Gives the answers in turn. `None` hangs up, and a function is called for the answer."""
    requests, left = [], list(answers)

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            answer = 200, {}
            if self.path != "/healthz":
                body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                requests.append(f"{self.command} {self.path} {body}".strip())
                answer = left.pop(0)
            if answer := answer() if callable(answer) else answer:
                self.send_response(answer[0])
                self.send_header("Retry-After", "0" if PROXY in answer else "600" if ELSEWHERE in answer else "1")
                if ELSEWHERE in answer:
                    self.send_header("Tidewater-Elsewhere", "1")
                if PROXY not in answer:
                    self.send_header("Tidewater-Answer", "1")
                self.end_headers()
                self.wfile.write(json.dumps(answer[1]).encode())

        do_GET = do_PUT = do_POST = answer

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            server.shutdown()


def client_of(*urls, **options):
    return Client(Cluster(ingress=urls, token="t"), **options)


def test_a_workflow_with_no_input_is_run_with_none():
    with ingress(SUCCEEDED) as (url, requests), client_of(url) as client:
        client.run(Service.elsewhere("s").workflow("w", None, int), id="1")
    assert requests == ["PUT /v1/workflows/s/w/1 null"]


def test_run_attaches_to_a_workflow_that_outlasts_a_request():
    with ingress(*[(202, {"status": "running"})] * 2, SUCCEEDED) as (url, requests), client_of(url) as client:
        assert client.run(order, 2, id="a/b") == 2**64 + 1
    path = "/v1/workflows/shop/order/a%2Fb"
    assert requests == [f"PUT {path} 2", f"GET {path}?wait=true", f"GET {path}?wait=true"]


@pytest.mark.parametrize("status", [200, 302, 401, 404, 409, 429, 500])
def test_a_proxys_own_answer_is_no_verdict(status):
    foreign = status, {"status": "failed", "detail": "no"}, PROXY
    with ingress(foreign, (202, {"status": "running"}), foreign, SUCCEEDED) as (url, _), client_of(url) as client:
        assert client.run(order, 2, id="w") == 2**64 + 1


@pytest.mark.parametrize("earlier", [None, (502, {}, PROXY), (202, {"status": "running"})])
@pytest.mark.parametrize("status", [400, 401, 404])
def test_a_refusal_after_a_try_that_may_have_started_the_run_leaves_the_outcome_unknown(earlier, status):
    answers = ingress(earlier, (status, {"detail": "gone"}))
    with answers as (url, _), client_of(url) as client, pytest.raises(Unavailable, match=f"{status}: gone"):
        client.run(order, 2, id="w")


def test_a_refusal_is_final_if_no_try_was_sent_before_or_it_speaks_of_them_all():
    with ingress() as (closed, _):
        pass
    with ingress((404, {}), None, (409, {})) as (url, _), client_of(closed, url) as client:
        with pytest.raises(NotFound):
            client.run(order, 2, id="w")
        with pytest.raises(Conflict):
            client.run(order, 2, id="w")


def test_an_output_of_another_type_says_that_the_run_was_carried_out():
    with ingress(SUCCEEDED) as (url, _), client_of(url) as client, pytest.raises(Mismatch, match="carried out"):
        client.run(greet, "Ada", id="w")


def test_one_async_client_serves_several_event_loops():
    with ingress(*[SUCCEEDED] * 3) as (url, requests):
        client = AsyncClient(Cluster(ingress=[url], token="t"))
        assert [asyncio.run(client.run(order, 2, id="w")) for _ in range(3)] == [2**64 + 1] * 3
    assert len(requests) == 3


def test_a_failure_shows_its_doubt_and_what_it_left():
    failed = {"status": "failed", "reason": "no", "in_doubt": True, "unread_signals": [{"name": "a", "id": "1"}]}
    with ingress((200, failed)) as (url, _), client_of(url) as client, pytest.raises(RunFailed) as raised:
        client.run(order, 2, id="w")
    assert str(raised.value) == "no (in doubt)"
    assert raised.value.status == Status("failed", reason="no", in_doubt=True, unread_signals=(("a", "1"),))


def test_a_success_that_left_something_is_logged(caplog):
    with ingress((200, SUCCEEDED[1] | {"leftovers": "an undo failed"})) as (url, _), client_of(url) as client:
        client.run(order, 2, id="w")
    assert "an undo failed" in caplog.text


def test_a_signal_keeps_its_id_when_it_is_sent_again():
    with (
        ingress(None) as (first, lost),
        ingress((200, {"delivery": "durable"})) as (second, taken),
        client_of(first, second) as client,
    ):
        assert client.signal(order, approve, 5, id="w") == "durable"
    assert lost == taken
    assert taken[0].startswith("PUT /v1/workflows/shop/order/w/signals/approve/")


def test_a_503_is_tried_at_the_next_ingress_no_sooner_than_it_asks():
    with ingress((503, {})) as (first, _), ingress((200, 7)) as (second, requests), client_of(first, second) as client:
        began = time.monotonic()
        assert client.query(balance, key="k") == 7
        assert time.monotonic() - began >= 1
    assert requests == ["GET /v1/queries/shop/balance/k"]


def test_a_slow_answer_from_a_live_ingress_is_waited_for():
    def slow():
        time.sleep(3.5)
        return SUCCEEDED

    with ingress(slow) as (first, _), ingress() as (second, requests), client_of(first, second, silence=1.5) as client:
        assert client.run(order, 2, id="w") == 2**64 + 1
    assert not requests


def test_running_out_of_patience_says_that_the_outcome_is_not_known():
    with (
        ingress(*[None] * 9) as (url, _),
        client_of(url, patience=0.3) as client,
        pytest.raises(Unavailable, match="not known"),
    ):
        client.cancel(order, id="w")


def test_mistakes_are_refused_before_anything_is_sent():
    with pytest.raises(ValueError, match="line break"):
        Client(Cluster(ingress=["http://127.0.0.1:1"], token="t\r\n"))
    with ingress() as (url, requests), client_of(url) as client:
        with pytest.raises(ValueError, match="cannot be empty"):
            client.run(order, 2, id="")
        with pytest.raises(ValueError, match="expected int"):
            client.run(order, "2", id="w")
    assert not requests


@contextlib.contextmanager
def hello(folder, *options):
    program = Path(os.environ.get("TIDEWATER_BIN", Path(__file__).parents[3] / "target" / "debug"), "hello")
    assert program.exists(), "build it with `cargo build -p hello`, or name its folder in TIDEWATER_BIN"
    with subprocess.Popen([program, "up", "--dir", folder, *options], stdout=subprocess.DEVNULL) as up:
        try:
            deadline = time.monotonic() + 120
            while not (folder / "cluster.json").exists():
                assert up.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.05)
            yield folder
        finally:
            up.terminate()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with hello(tmp_path_factory.mktemp("hello") / "cluster") as folder:
        yield folder


def test_a_real_run_is_started_once_joined_and_read(cluster):
    with Client(cluster) as client:
        greeting = "Hello, Åda! This is visit 1."
        assert [client.run(greet, "Åda", id="first") for _ in range(2)] == [greeting] * 2
        assert client.status(greet, id="first").output == greeting
        assert client.cancel(greet, id="first") == "ended"
        assert client.start(greet, "Åda", id="second").state in ("running", "succeeded")
        assert client.result(greet, id="second") == "Hello, Åda! This is visit 2."
        with pytest.raises(Conflict):
            client.run(greet, "Bob", id="first")
        with pytest.raises(NotFound):
            client.status(greet, id="never")


def test_a_real_run_is_found_and_has_a_history(cluster):
    with Client(Cluster.load(cluster, as_operator=True)) as client:
        output = client.run(greet, "Di", id="kept")
        history = client.history(greet, id="kept")
        assert (history.input, history.output, history.steps[0].outcome) == ("Di", output, "succeeded")
        assert client.runs(id="kept") == [history.run]
        assert history.run in client.runs(workflow=greet, state="succeeded", since=history.run.started)
        assert client.runs(labels={"guest": "nobody"}) == []


def test_real_ids_may_hold_any_character(cluster):
    ids = ["..", ".", "a/b", "a%2Fb", "a?b#c", "é 😀"]
    with Client(cluster) as client, ThreadPoolExecutor() as threads:
        assert len(set(threads.map(lambda id: client.run(greet, "Odd", id=id), ids))) == len(ids)


def test_a_real_cluster_rejects_a_wrong_token(cluster):
    with Client(replace(Cluster.load(cluster), token="wrong")) as client, pytest.raises(Rejected, match="401"):
        client.status(greet, id="first")


async def test_the_client_leaves_a_real_ingress_that_has_gone_silent(cluster):
    pid = json.loads((cluster / "cluster.json").read_text())["nodes"][0]["pid"]
    async with AsyncClient(cluster, patience=120) as client:
        await client.run(greet, "Cy", id="before")
        client._balancer._last = client._balancer.all[-1]
        os.kill(pid, signal.SIGSTOP)
        try:
            greetings = await asyncio.gather(*(client.run(greet, "Cy", id=f"during-{n}") for n in range(10)))
        finally:
            os.kill(pid, signal.SIGCONT)
        assert client._balancer.all[0].suspect_since is not None
    assert set(greetings) == {f"Hello, Cy! This is visit {n}." for n in range(2, 12)}


def test_the_client_trusts_the_authority_of_a_real_cluster(tmp_path):
    with hello(tmp_path / "cluster", "--tls") as folder, Client(folder) as client:
        assert Cluster.load(folder).ingress[0].startswith("https://")
        assert client.run(greet, "Ada", id="first") == "Hello, Ada! This is visit 1."
