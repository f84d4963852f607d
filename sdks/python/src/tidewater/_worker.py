"""A worker: keeps a connection to a seed and to each endpoint, and holds what those connections share."""

import asyncio
import contextlib
import contextvars
import decimal
import functools
import hashlib
import inspect
import itertools
import math
import os
import random
import secrets
import signal
import sys
import threading
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ._cluster import Where, find, host_and_port, named
from ._connection import Connection
from ._exits import IS_REQUEST, run_past_exits
from ._failure import log
from ._json import Json, dumps
from ._local import local_cluster
from ._polling import Polling
from ._ready import ReadySteps
from ._run import Run
from ._service import Service
from ._slices import Slices
from ._threads import addresses_of
from ._version import VERSION
from ._watchdog import exiting_if_blocked

_FIRST_PAUSE, _LONGEST_PAUSE, _DIAL_SECONDS = 0.02, 1.0, 2.0
_CLEAN_UP_SECONDS = 10
# A drain waits so long, then for the calls that are within their time limits, and then for their answers' recording.
_GRACE_SECONDS, _RECORDING_SECONDS = 25, 5


class Refused(Exception):
    """The cluster will never take this worker, as for a wrong token."""


@dataclass(slots=True)
class _Alone:
    connection: Connection
    id: int
    request: Json
    has_begun: bool = False
    owes_begun: bool = True
    is_paused: bool = False
    """Other work is let in."""
    is_stopped: bool = False
    go_on: Callable[[], None] | None = None
    """The rest of a replay that is stopped."""


def _build_of(services: Json) -> str:
    """A digest of the manifest, and of the loaded source files that are not the standard library's."""
    modules = [it for name, it in list(sys.modules.items()) if name.partition(".")[0] not in sys.stdlib_module_names]
    files = {str(inspect.getattr_static(module, "__file__", "")) for module in modules}
    digest = hashlib.sha256(dumps(services).encode())
    for content in sorted(Path(file).read_bytes() for file in files if file.endswith(".py") and Path(file).is_file()):
        digest.update(content)
    return digest.hexdigest()[:12]


class Worker:
    """Serves services to a cluster, on the caller's event loop. `serve` is the short way to run one.

    `window` is how many requests one connection may have open. `cached_runs` is how many suspended workflows are kept:
    any other is replayed when it is next needed. `grace` is how many seconds `stop` waits for open work. By
    default it waits for 30, or for as long as an open call is within its time limit.

    `poll` is how many seconds to keep looking for work after a request, in place of sleeping. It is off because it
    takes a whole core under load. With a core to spare, 0.004 shortens round trips: see journal/worker-speed.md.
    """

    def __init__(
        self,
        *services: Service,
        cluster: Where = None,
        build: str | None = None,
        machine: str | None = None,
        window: int = 256,
        cached_runs: int = 10_000,
        grace: float | None = None,
        poll: float = 0,
    ) -> None:
        if not all(isinstance(it, Service) for it in services):
            raise TypeError("pass each service by itself, as in `serve(shop, mail)`")
        if not services or len({service.name for service in services}) < len(services):
            raise ValueError("a worker needs one or more services, with different names")
        if window < 1 or cached_runs < 0:
            raise ValueError("`window` must be at least 1, and `cached_runs` at least 0")
        if not 0 <= poll <= 1:
            raise ValueError("`poll` must be from 0 to 1 second")
        self._polling = Polling(poll) if poll else None
        self._definitions = {name: it for service in services for name, it in service._definitions.items()}
        described = {service.name: service._describe() for service in services}
        build = build or os.environ.get("TIDEWATER_BUILD") or _build_of(described)
        self._manifest = {"build": build, "services": described}

        self._cluster = find(cluster)
        if not self._cluster.worker_addresses:
            raise ValueError("this cluster lists no `worker_addresses`: its server does not accept workers")
        for address in self._cluster.worker_addresses:
            host_and_port(address)
        self._tls = self._cluster._tls()
        self._tls.set_alpn_protocols(["tidewater-worker"])
        self._hello = {
            "token": self._cluster.worker_token,
            "sdk": f"python/{VERSION}",
            "worker": secrets.token_hex(8),
            "machine": machine or os.environ.get("TIDEWATER_MACHINE"),
            "window": {"requests": window, "bytes": 16 << 20},
            **({"polls": True} if poll else {}),
        }
        self._cached_runs, self._grace = cached_runs, grace
        self._buffer = memoryview(bytearray(256 << 10))
        self._connections: set[Connection] = set()
        self._endpoints: dict[str, str] = {}
        self._dialers: dict[str | None, asyncio.Task[None]] = {}
        self._runs: OrderedDict[tuple[Connection, int], Run] = OrderedDict()
        self._calls: set[asyncio.Task[None]] = set()
        self._overdue_calls: dict[asyncio.Task[None], tuple[Connection, Callable[[], None] | None]] = {}
        """Those that run on past their time limits, each with what gives it up if no node awaits it."""
        self._key_scope = ""
        """Sets apart the records that one simulation leaves in a real database, since all have the same keys."""
        self._queued_calls: defaultdict[str, list[None]] = defaultdict(list)
        self._alone: _Alone | None = None
        self._slices = Slices()
        self._ready_steps = ReadySteps()
        self._stopping = asyncio.Event()
        self._refusal: str | None = None
        self._take_context()

    async def run(self) -> None:
        """Serves until `stop` has been called and the open work is done. Raises `Refused` if the cluster says so."""
        self._take_context()
        self._dialers[None] = asyncio.create_task(self._dial(None))
        try:
            await self._stopping.wait()
            for dialer in self._dialers.values():
                dialer.cancel()
            waits = [asyncio.create_task(self._drain()), asyncio.create_task(self._await_end_of_grace())]
            try:
                (await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
            finally:
                for wait in waits:
                    wait.cancel()
        finally:
            self._stopping.set()
            connections = list(self._connections)
            for task in [*self._dialers.values(), *self._calls]:
                task.cancel()
            for connection in connections:
                connection.close()
            for connection in connections:
                await connection.closed.wait()
        if self._refusal is not None:
            raise Refused(self._refusal)

    def stop(self) -> None:
        """Asks the nodes for no more work. Call it on the worker's own loop."""
        self._stopping.set()

    @property
    def _is_stopping(self) -> bool:
        return self._stopping.is_set()

    def _take_context(self) -> None:
        self._context = contextvars.copy_context()
        self._context.run(IS_REQUEST.set, True)
        self._decimal_context = self._context.run(decimal.getcontext)

    def _new_context(self) -> contextvars.Context:
        """For one step, call or run, so that nothing which its code sets reaches another's."""
        context = self._context.copy()
        # `decimal` keeps one mutable object in its variable.
        context.run(decimal.setcontext, self._decimal_context.copy())
        return context

    async def _await_end_of_grace(self) -> None:
        if self._grace is not None:
            return await asyncio.sleep(self._grace)
        await asyncio.sleep(_GRACE_SECONDS)
        while len(self._calls) > len(self._overdue_calls):
            await asyncio.sleep(0.1)
        return await asyncio.sleep(_RECORDING_SECONDS)

    async def _drain(self) -> None:
        self._give_up_unawaited_calls()
        for connection in list(self._connections):
            if connection.is_welcome:
                connection.send(0, ("drain",))
            else:
                connection.close()
        while self._connections:
            await next(iter(self._connections)).closed.wait()
        if self._calls:
            await asyncio.wait(self._calls)

    async def _dial(self, endpoint: str | None) -> None:
        """Keeps one connection open: to an endpoint while that is listed, or to any node as the seed."""
        loop, pause, complaint = asyncio.get_running_loop(), _FIRST_PAUSE, None
        for turn in itertools.count():
            if endpoint is None:
                known = list(dict.fromkeys([*self._cluster.worker_addresses, *self._endpoints.values()]))
                address = known[turn % len(known)]
            elif endpoint in self._endpoints:
                address = self._endpoints[endpoint]
            else:
                del self._dialers[endpoint]
                return
            try:
                async with asyncio.timeout(_DIAL_SECONDS):
                    connection = await self._connect(address, endpoint)
            except (OSError, UnicodeError) as error:
                if complaint is not type(error):
                    log.warning("cannot reach the node at %s, and will keep trying: %r", address, error)
                complaint = type(error)
            else:
                opened = loop.time()
                await connection.closed.wait()
                if connection.is_welcome and loop.time() - opened > _LONGEST_PAUSE:
                    pause, complaint = _FIRST_PAUSE, None
            await asyncio.sleep(pause * random.uniform(0.5, 1))
            pause = min(2 * pause, _LONGEST_PAUSE)

    async def _connect(self, address: str, endpoint: str | None) -> Connection:
        loop, (host, port) = asyncio.get_running_loop(), host_and_port(address)
        tls = self._tls if self._cluster._needs_tls(host) else None
        if self._polling and not tls and address.startswith("127.") and sys.platform == "linux":
            with contextlib.suppress(OSError):
                name = f"\0tidewater/{address:.<97}"
                return (await loop.create_unix_connection(lambda: Connection(self, endpoint), name))[1]
        *first_addresses, last_address = await addresses_of(host)
        connect: Callable[[str, int], Awaitable[tuple[object, Connection]]] = functools.partial(
            loop.create_connection, lambda: Connection(self, endpoint), ssl=tls, server_hostname=host if tls else None
        )
        for numeric in first_addresses:
            with contextlib.suppress(OSError):
                return (await connect(numeric, port))[1]
        return (await connect(last_address, port))[1]

    def _set_endpoints(self, endpoints: dict[str, str]) -> None:
        for address in endpoints.values():
            host_and_port(address)
        self._endpoints = endpoints
        if not self._is_stopping:
            for name in endpoints.keys() - self._dialers.keys():
                self._dialers[name] = asyncio.create_task(self._dial(name))

    def _hear_refusal(self, why: str, *, is_final: bool) -> None:
        log.warning("a node refused this worker: %s", why)
        if is_final:
            self._refusal = why
            self.stop()

    def _lose(self, connection: Connection) -> None:
        self._connections.discard(connection)
        for owner, id in [key for key in self._runs if key[0] is connection]:
            self._forget(owner, id)
        if (alone := self._alone) and alone.connection is connection:
            if alone.go_on:
                alone.go_on()
            elif not alone.has_begun:
                self._alone = None
        self._move_alone()

    def _keep(self, connection: Connection, id: int, run: Run) -> None:
        self._runs[connection, id] = run
        if len(self._runs) > self._cached_runs:
            self._runs.popitem(last=False)[1].close()

    def _forget(self, connection: Connection, id: int) -> None:
        if run := self._runs.pop((connection, id), None):
            run.close()

    def _queue_alone(self, connection: Connection, id: int, request: Json) -> None:
        self._alone = _Alone(connection, id, request)
        self._move_alone()

    def _waits_alone(self, connection: Connection, id: int) -> bool:
        alone = self._alone
        return alone is not None and (alone.connection, alone.id, alone.has_begun) == (connection, id, False)

    def _pause_alone(self, connection: Connection, id: int) -> None:
        if (alone := self._begun_alone(connection, id)) and not alone.is_paused:
            alone.is_paused, alone.is_stopped, alone.owes_begun = True, True, False
            # Until the node has this, it would blame the replay for other code's crash.
            connection.send(id, ("paused",))
            connection.flush()

    def _begun_alone(self, connection: Connection, id: int) -> _Alone | None:
        alone = self._alone
        return alone if alone and (alone.connection, alone.id, alone.has_begun) == (connection, id, True) else None

    def _resume_alone(self, connection: Connection, id: int) -> None:
        """The replay goes on at once, since what it would wait for may never end."""
        if not (alone := self._begun_alone(connection, id)) or not alone.is_paused:
            return
        if self._slices.has_replays():
            connection.send(id, ("paused",))
        else:
            alone.is_paused, alone.owes_begun = False, True
            self._move_alone()
        if alone.go_on:
            connection.loop.call_soon(alone.go_on)
        alone.is_stopped, alone.go_on = False, None

    def _note_overdue(self, connection: Connection, id: int) -> None:
        """Such a call may never end, so it neither runs alone nor keeps another request from doing so."""
        if self._begun_alone(connection, id):
            self._alone = None
        self._move_alone()
        if self._is_stopping:
            self._give_up_unawaited_calls()

    def _give_up_unawaited_calls(self) -> None:
        for task, (_, give_up) in list(self._overdue_calls.items()):
            if give_up:
                give_up()
                task.cancel()

    def _count_open_work(self) -> int:
        """A call counts even if its connection has closed, but not once it is overdue."""
        calls = len(self._calls) - len(self._overdue_calls)
        overdue = sum(it in self._connections for it, _ in self._overdue_calls.values())
        return calls + sum(len(it.open) for it in self._connections) - overdue

    def _move_alone(self) -> None:
        """Begins the request that must run alone once no other is open, and ends its turn once it is over."""
        alone = self._alone
        if alone is None:
            return
        if alone.id not in alone.connection.open:
            # The node blames this request for any death before its reply, so that must leave before other code runs.
            alone.connection.flush()
            self._alone = None
        elif alone.owes_begun and self._count_open_work() == 1:
            alone.owes_begun = False
            alone.connection.send(alone.id, ("begun",))
            alone.connection.flush()
            if not alone.has_begun:
                alone.has_begun = True
                # This may be called from a handler's task, inside which a workflow's loop cannot run.
                alone.connection.loop.call_soon(self._begin_alone, alone)

    def _begin_alone(self, alone: _Alone) -> None:
        try:
            alone.connection.begin(alone.id, alone.request)
        except Exception as error:
            log.warning("closing a connection on which a node sent a malformed request: %r", error)
            alone.connection.close()
            self._move_alone()


def _forget_signals() -> None:
    """A forked child would pass its own SIGTERM on to the worker, through the descriptor that they share."""
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.default_int_handler)


def serve(*services: Service, cluster: Where = None, longest_block: float | None = 15, **options: Any) -> None:
    """Runs a `Worker`, which takes the same options, until SIGTERM or SIGINT. A second signal stops it at once.

    If neither `cluster` nor `TIDEWATER_CLUSTER` names a cluster, it also runs a `local_cluster`.

    The process ends if code blocks its event loop for `longest_block` seconds. Pass `None` under a debugger.
    """
    if longest_block is not None and not 0 < longest_block < math.inf:
        raise ValueError("`longest_block` must be a number of seconds above 0, or `None`")

    async def main(cluster: Where) -> None:
        worker, loop = Worker(*services, cluster=cluster, **options), asyncio.get_running_loop()

        def stop() -> None:
            worker.stop()
            for number in signal.SIGTERM, signal.SIGINT:
                loop.remove_signal_handler(number)
                if os.getpid() == 1:
                    # Linux takes no default action on a signal to a container's first process.
                    signal.signal(number, lambda number, _: os._exit(128 + number))

        for number in signal.SIGTERM, signal.SIGINT:
            loop.add_signal_handler(number, stop)
        os.register_at_fork(after_in_child=_forget_signals)
        with exiting_if_blocked(longest_block) if longest_block else contextlib.nullcontext():
            await worker.run()

    def exit_at_once(status: int) -> None:
        log.warning("this worker is ending without the threads and tasks of calls that have passed their time limits")
        stack.close()
        os._exit(status)

    with contextlib.ExitStack() as stack:
        runner, status = asyncio.Runner(), 1
        try:
            run_past_exits(runner.get_loop(), main(named(cluster) or stack.enter_context(local_cluster())))
            status = 0
        finally:
            # Closing waits for every task, and for the threads of `asyncio.to_thread`.
            timer = threading.Timer(_CLEAN_UP_SECONDS, exit_at_once, [status])
            timer.start()
            runner.close()
            timer.cancel()
