import asyncio
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
from pathlib import Path

import pytest
from shop import balances, shop
from stand_in import connected, node, running, start

from tidewater import Cluster, Limit, Refused, Service, Worker, _connection

ECHO = ["step", "shop/echo", "k", "r/0", {}, 1]


async def test_hello_names_the_worker_alike_on_each_connection():
    async with node() as stand_in, running(shop, cluster=stand_in.cluster(), machine="m1", window=8, build="v2"):
        link = await stand_in.endpoint()
        assert link.hello == {
            "versions": [1, 2, 3],
            "token": "the-token",
            "sdk": "python/0.2.0",
            "worker": stand_in.links[0].hello["worker"],
            "machine": "m1",
            "endpoint": "m0/0",
            "window": {"requests": 8, "bytes": 16 << 20},
        }
        assert link.manifest["build"] == "v2"


async def test_a_final_refusal_stops_the_worker_and_another_is_tried_again():
    async with node() as stand_in, running(shop, cluster=stand_in.cluster()) as (_, task):
        (await stand_in.accept()).send(0, ["refused", "not ready", False])
        (await stand_in.accept()).send(0, ["refused", "wrong token", True])
        with pytest.raises(Refused, match="wrong token"):
            await task


async def test_a_worker_passes_a_dead_seed_and_later_uses_an_endpoint_as_its_seed():
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        async with node() as first, node() as second:
            seeds = [f"127.0.0.1:{dead.getsockname()[1]}", first.address]
            async with running(shop, cluster=Cluster(worker_addresses=seeds)):
                seed = await (await first.accept()).welcome()
                seed.send(0, ["endpoints", [{"name": "m1/0", "address": second.address}]])
                assert (await (await second.accept()).welcome()).hello["endpoint"] == "m1/0"
                await first.close()
                assert (await second.accept()).hello["endpoint"] is None


async def test_an_endpoint_that_is_no_longer_listed_is_served_but_not_dialled_again():
    async with node() as stand_in, running(shop, cluster=stand_in.cluster()) as (worker, _):
        link, seed = await stand_in.endpoint(), stand_in.links[0]
        seed.send(0, ["endpoints", []])
        await seed.ask(0, ["ping", 1])
        assert await link.ask(1, ECHO) == ["done", [], 1]
        dialer = worker._dialers["m0/0"]
        link.send(0, ["bye"])
        await dialer
        assert stand_in.arrivals.empty()


async def test_a_silent_node_is_left(monkeypatch):
    monkeypatch.setattr(_connection, "_SILENT_SECONDS", 1)
    async with node() as stand_in, running(shop, cluster=stand_in.cluster()):
        await (await stand_in.accept()).closed()
        await stand_in.accept()


async def test_a_closed_connection_stops_its_steps_and_lets_its_calls_finish():
    service, go_on, ends = Service("s"), asyncio.Event(), asyncio.Queue()

    async def wait(what):
        try:
            await go_on.wait()
            ends.put_nowait(f"{what} finished")
        except asyncio.CancelledError:
            ends.put_nowait(f"{what} stopped")
            raise

    @service.handler
    async def step(state):
        await wait("step")

    service.idempotent("effect", call=wait)
    async with connected(service) as link:
        link.send(1, ["step", "s/step", "k", "r/0", {}, None])
        link.send(2, ["call", "s/effect", "k", "call", 60000, "key"])
        await link.ask(0, ["ping", 1])
        link.writer.close()
        assert await ends.get() == "step stopped"
        go_on.set()
        assert await ends.get() == "call finished"


async def test_code_that_ignores_its_cancellation_gets_no_second_reply_and_no_state():
    service, ends = Service("s"), asyncio.Queue()
    row = service.value("row")

    async def ignore(_):
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            ends.put_nowait("ignored")

    @service.handler
    async def stubborn(state):
        await ignore(None)
        with pytest.raises(RuntimeError, match="is over"):
            await state.get(row)
        ends.put_nowait("refused")

    service.idempotent("effect", call=ignore)
    async with connected(service) as link:
        link.send(1, ["step", "s/stubborn", "k", "r/0", {}, None])
        await link.ask(0, ["ping", 1])
        assert await link.ask(1, ["cancel"]) == ["cancelled"]
        assert (await link.ask(2, ["call", "s/effect", "k", None, 20, "key"]))[0] == "unclear"
        assert [await ends.get() for _ in range(3)] == ["ignored", "refused", "ignored"]
        await link.ask(0, ["ping", 2])
        assert not any(link.unread.values())


@pytest.mark.parametrize("error", [SystemExit(3), asyncio.CancelledError(), ValueError("\ud800")])
async def test_any_exception_of_a_handler_is_a_defect(error):
    service = Service("s")

    @service.handler
    async def bad(state):
        raise error

    async with connected(service) as link:
        kind, _, failure = await link.ask(1, ["step", "s/bad", "k", "r/0", {}, None])
        assert (kind, failure["kind"]) == ("failed", "defect")


async def test_the_state_of_another_service_is_refused():
    service = Service("s")

    @service.handler
    async def trespass(state):
        await state.get(balances)

    async with connected(service) as link:
        _, _, failure = await link.ask(1, ["step", "s/trespass", "k", "r/0", {"rows": {"balance": [1]}}, None])
        assert "`balance` belongs to `shop`" in failure["reason"]


async def test_a_reply_that_no_frame_holds_is_over_the_limit_and_a_large_one_is_not():
    service = Service("s")

    @service.handler
    async def grow(state, seed: str) -> str:
        return seed * 65

    async with connected(service) as link:
        _, _, failure = await link.ask(1, ["step", "s/grow", "k", "r/0", {}, "x" * (1 << 20)])
        assert failure["kind"] == "over-limit"
        assert await link.ask(2, ["step", "s/grow", "k", "r/0", {}, "é" * 9000]) == ["done", [], "é" * 585000]


async def test_a_workflow_can_run_alone_after_a_step():
    async with connected(shop) as link:
        await link.ask(1, ["step", "shop/deposit", "k", "r/0", {}, 5])
        link.send(2, ["alone", start("shop/approval")])
        link.send(1, ["value", []])
        assert [await link.next(2), (await link.next(2))[0]] == [["begun"], "decision"]


async def test_stopping_waits_no_longer_than_its_grace():
    async with node() as stand_in, running(shop, cluster=stand_in.cluster(), grace=0.05) as (worker, task):
        link = await stand_in.endpoint()
        worker.stop()
        await task
        assert await link.next(0) == ["drain"]
        await link.closed()


async def test_sigterm_drains_a_real_process(tmp_path):
    async with node() as stand_in:
        listed = {"ingress": [], "token": "t", "worker_addresses": [stand_in.address], "worker_token": "w"}
        (tmp_path / "cluster.json").write_text(json.dumps(listed), encoding="utf-8-sig")
        script = Path(__file__).parents[1] / "examples" / "hello.py"
        environment = os.environ | {"TIDEWATER_CLUSTER": str(tmp_path)}
        process = await asyncio.create_subprocess_exec(sys.executable, script, env=environment)
        try:
            link = await stand_in.endpoint()
            process.send_signal(signal.SIGTERM)
            assert await link.next(0) == ["drain"]
            visit = ["step", "guestbook/visit", "ada", "r/0", {"rows": {"visits": [2]}}, None]
            assert (await link.ask(1, visit))[2] == 3
            for each in stand_in.links:
                each.send(0, ["bye"])
            assert await process.wait() == 0
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()


BLOCKING_WORKER = """
from tidewater import Service, State, serve

stuck = Service("stuck")

@stuck.handler
async def spin_for_ever(state: State) -> None:
    while True:
        pass

serve(stuck, longest_block=0.6)
"""


async def test_a_worker_that_is_blocked_for_good_names_the_code_and_ends_but_a_paused_one_goes_on(tmp_path):
    async with node() as stand_in:
        listed = {"ingress": [], "token": "t", "worker_addresses": [stand_in.address], "worker_token": "w"}
        (tmp_path / "cluster.json").write_text(json.dumps(listed))
        options = {"env": os.environ | {"TIDEWATER_CLUSTER": str(tmp_path)}, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", BLOCKING_WORKER, **options)
        try:
            link = await stand_in.endpoint()
            process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.9)
            process.send_signal(signal.SIGCONT)
            assert await link.ask(0, ["ping", 1]) == ["pong", 1]
            link.send(1, ["step", "stuck/spin_for_ever", "k", "r/0", {}, None])
            _, said = await process.communicate()
            assert process.returncode == 1
            assert b"in spin_for_ever" in said
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()


def certificate(folder, name, address):
    file, key = folder / f"{name}.pem", folder / f"{name}.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node -addext"
    arguments = [f"subjectAltName=IP:{address}", "-out", file, "-keyout", key]
    subprocess.run([*command.split(), *arguments], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(file, key)
    return file, context


async def test_a_worker_speaks_tls_to_a_node_of_its_authority(tmp_path):
    authority, tls = certificate(tmp_path, "node", "127.0.0.1")
    async with node(tls) as stand_in, running(shop, cluster=stand_in.cluster(authority=authority)):
        assert await (await stand_in.endpoint()).ask(1, ECHO) == ["done", [], 1]


@pytest.mark.parametrize("fault", ["another authority", "another address"])
async def test_a_node_with_a_wrong_certificate_never_gets_the_token(tmp_path, caplog, fault):
    authority, tls = certificate(tmp_path, "node", "127.0.0.2" if fault == "another address" else "127.0.0.1")
    if fault == "another authority":
        authority, _ = certificate(tmp_path, "other", "127.0.0.1")
    async with node(tls) as stand_in, running(shop, cluster=stand_in.cluster(authority=authority)):
        while "SSLCertVerificationError" not in caplog.text:
            await asyncio.sleep(0.01)
        assert not stand_in.links


def test_only_loopback_is_dialled_without_tls_unless_the_cluster_has_none():
    assert [Cluster()._needs_tls(host) for host in ("127.0.0.2", "::1", "localhost")] == [False] * 3
    assert [Cluster()._needs_tls(host) for host in ("192.0.2.1", "127.example")] == [True] * 2
    assert not Cluster(has_no_tls=True)._needs_tls("192.0.2.1")


def test_a_cluster_that_accepts_no_workers_is_named_as_such():
    with pytest.raises(ValueError, match="does not accept workers"):
        Worker(shop, cluster=Cluster(ingress=["http://127.0.0.1:1"], token="t"))


def test_mistakes_in_declarations_are_refused_at_once():
    service = Service("s")
    service.counter("beds")

    async def twice(state):
        pass

    service.handler(twice)
    with pytest.raises(ValueError, match="declared twice"):
        service.workflow(twice)
    with pytest.raises(ValueError, match="already has state"):
        service.pool("beds")
    with pytest.raises(ValueError, match="is no name"):
        Service("a/b")
    with pytest.raises(ValueError, match="span of a `rate`"):
        Limit(concurrency=2, per=3)
    with pytest.raises(TypeError, match="must be an async function"):
        service.handler(lambda state: None)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
async def test_a_take_that_is_not_awaited_fails_its_step_and_does_not_pass_for_a_success():
    service = Service("s")
    rooms = service.counter("rooms")

    @service.handler
    async def book(state):
        return "booked" if state.take(rooms, of=0) else "sold out"

    async with connected(service) as link:
        kind, _, failure = await link.ask(1, ["step", "s/book", "k", "r/0", {}, None])
    assert (kind, failure["kind"]) == ("failed", "defect")
    assert "`s/book` did not await" in failure["reason"]


@pytest.mark.parametrize("where", ["http://127.0.0.1:7100", "nowhere", "."])
def test_a_place_that_is_no_cluster_is_named_with_what_was_expected(where):
    with pytest.raises(FileNotFoundError, match=f"'{where}' is neither the folder of a running cluster"):
        Worker(shop, cluster=where)


def test_a_list_of_services_is_refused_with_the_right_form():
    with pytest.raises(TypeError, match="pass each service by itself"):
        Worker([shop])


async def test_a_call_is_turned_away_while_sixteen_are_queued():
    service, pool = Service("s"), asyncio.Event()

    async def pay(is_past_queue, call):
        return await (pool.wait() if is_past_queue else call.queued(pool.wait()))

    service.at_most_once("pay", call=pay, resolve=pay)
    call = ["call", "s/pay", "k", None, 60000, None]
    async with connected(service, poll=0.004) as link:
        link.send(99, ["call", "s/pay", "k", True, 60000, None])
        for id in range(1, 17):
            link.send(id, call)
        await link.ask(0, ["ping", 1])
        assert await link.ask(17, call) == ["busy"]
        pool.set()
        assert [await link.next(id) for id in [99, *range(1, 17)]] == 17 * [["answer", True]]
        for id in range(1, 41):
            link.send(id, call)
        assert [await link.next(id) for id in range(1, 41)] == 40 * [["answer", True]]


async def test_four_queued_calls_turn_the_next_away_only_if_no_other_is_under_way():
    service, pool, outside = Service("s"), asyncio.Event(), asyncio.Event()

    async def pay(must_queue, call):
        return await (call.queued(pool.wait()) if must_queue else outside.wait())

    service.at_most_once("pay", call=pay, resolve=pay)
    async with connected(service) as link:
        for id in range(1, 7):
            link.send(id, ["call", "s/pay", "k", id > 1, 60000, None])
            await link.ask(0, ["ping", id])
        outside.set()
        assert await link.next(1) == ["answer", True]
        assert await link.ask(7, ["call", "s/pay", "k", True, 60000, None]) == ["busy"]
        pool.set()
        assert [await link.next(id) for id in range(2, 7)] == 5 * [["answer", True]]
