"""Steps that are transactions in the application's own PostgreSQL, and take effect exactly once.

It needs the extra `tidewater[postgres]`. `sdks/postgres/README.md` gives the protocol.
"""

import asyncio
import contextlib
import functools
import inspect
import json
import random
import re
from collections.abc import AsyncIterator, Awaitable, Callable
from importlib.resources import files
from typing import Any, Concatenate, Literal, ParamSpec, Protocol, TypeAlias, TypeVar, get_args

from psycopg import AsyncConnection, AsyncRawCursor
from psycopg.errors import DeadlockDetected, SerializationFailure
from psycopg.rows import tuple_row
from psycopg_pool import AsyncConnectionPool

from ._failure import from_wire, to_wire
from ._flow import Retry
from ._json import Json, dumps
from ._plain import BY_ARGUMENTS, CALL, ENDLESS, PlainStep, as_failure, define
from ._service import Call, Code, Limit, Service, Span, milliseconds

__all__ = ["Postgres", "Transaction"]

P = ParamSpec("P")
Out = TypeVar("Out")

Transaction: TypeAlias = AsyncConnection[Any]
"""A step's first parameter: a connection whose transaction is open."""
Isolation: TypeAlias = Literal["read committed", "repeatable read", "serializable"]

_SECTIONS = re.split(r"^-- name: (\w+)\n", files(__package__).joinpath("postgres.sql").read_text(), flags=re.M)
_SQL = dict(zip(_SECTIONS[1::2], _SECTIONS[2::2], strict=True))
_CONNECTIONS = 10
_TRIES_IN_A_CONFLICT = 10
# A node would refuse over 1 MiB, and only after the commit.
_LARGEST_OUTCOME = 1_000_000
_UNFINISHED = ["unfinished"]


class _Decorator(Protocol):
    def __call__(self, function: Callable[Concatenate[Transaction, P], Awaitable[Out]], /) -> PlainStep[P, Out]: ...


class Postgres:
    """One database, by its URL or by a pool of the application's. A URL gets ten connections, at its first use."""

    def __init__(self, database: str | AsyncConnectionPool[Any]) -> None:
        if not isinstance(database, str | AsyncConnectionPool):
            raise TypeError(f"give `Postgres` a URL or an `AsyncConnectionPool`, and not a {type(database).__name__}")
        self._database, self._has_table = database, False
        self._pools: dict[asyncio.AbstractEventLoop, AsyncConnectionPool[Any]] = {}

    def step(
        self,
        service: Service,
        /,
        *,
        name: str | None = None,
        isolation: Isolation | None = None,
        retry: Retry | None = None,
        undo: PlainStep[Any, Any] | None = None,
        deadline: Span | None = None,
        time_limit: Span | None = None,
        limit: Limit | None = None,
    ) -> _Decorator:
        """Makes `async def function(transaction, ...)` a step, which a workflow awaits as `function(...)`.

        The transaction commits if the function returns, and is rolled back if it raises. The function may run several
        times, so it must change nothing else. The other options are those of `Service.step`.
        """
        if not isinstance(service, Service):
            raise TypeError("name the step's service, as in `@database.step(shop)`")
        if isolation not in (None, *get_args(Isolation)):
            raise ValueError(f"`isolation` must be one of {get_args(Isolation)}, and is {isolation!r}")

        def declare(function: Callable[..., Any]) -> Any:
            alone = _without_first_parameter(function, lambda: self._transaction(isolation))
            step = _Step(service.name, alone, name, retry or ENDLESS, undo, deadline, is_elsewhere=False)
            step.database, step.isolation, step.body = self, isolation, function
            define(service, step, time_limit, limit, may_repeat_after_restore=False)
            return step

        return declare

    async def forget(self, older_than: Span) -> int:
        """Deletes the records of old steps, and gives their number. A step that is repeated after that runs again."""
        if milliseconds(older_than) < 86_400_000:
            raise ValueError(f"a step's record is needed for a day at the very least, and this is {older_than}")
        await self._create_table()
        total = 0
        while True:
            async with self._transaction() as transaction:
                count = (await _execute(transaction, "forget", milliseconds(older_than))).rowcount
            if not count:
                return total
            total += count

    async def close(self) -> None:
        """Closes the connections that this has opened on the running loop."""
        if pool := self._pools.pop(asyncio.get_running_loop(), None):
            await pool.close()

    def _pool(self) -> AsyncConnectionPool[Any]:
        if not isinstance(self._database, str):
            return self._database
        # A pool belongs to one event loop, and each test may have its own.
        if (loop := asyncio.get_running_loop()) not in self._pools:
            self._pools = {other: pool for other, pool in self._pools.items() if not other.is_closed()}
            self._pools[loop] = AsyncConnectionPool(self._database, min_size=1, max_size=_CONNECTIONS, open=False)
        return self._pools[loop]

    @contextlib.asynccontextmanager
    async def _transaction(self, isolation: Isolation | None = None) -> AsyncIterator[Transaction]:
        if (pool := self._pool()).closed:
            await pool.open()
        async with pool.connection() as connection, connection.transaction():
            if isolation:
                await connection.execute(f"SET TRANSACTION ISOLATION LEVEL {isolation}", prepare=False)
            yield connection

    async def _create_table(self) -> None:
        if not self._has_table:
            async with self._transaction() as transaction:
                await _execute(transaction, "create")
            self._has_table = True


async def _execute(transaction: Transaction, name: str, *values: object) -> AsyncRawCursor[tuple[Any, ...]]:
    return await AsyncRawCursor(transaction, row_factory=tuple_row).execute(_SQL[name], values or None)


def _without_first_parameter(function: Callable[..., Any], begin: Callable[[], Any]) -> Callable[..., Any]:
    """What the step is outside a workflow: the function in a transaction of its own, with no record."""
    parameters = list(inspect.signature(function).parameters.values())
    is_positional = parameters and parameters[0].kind <= inspect.Parameter.POSITIONAL_OR_KEYWORD
    if not inspect.iscoroutinefunction(function) or not is_positional:
        raise TypeError(f"{function!r} must be an async function whose first parameter takes the transaction")

    @functools.wraps(function)
    async def alone(*positional: object, **named: object) -> object:
        if CALL.get(None):
            raise TypeError(f"only a workflow can call `{function.__name__}`: from a step it could commit twice")
        async with begin() as transaction:
            return await function(transaction, *positional, **named)

    vars(alone)["__signature__"] = inspect.signature(function).replace(parameters=parameters[1:])
    return alone


class _Step(PlainStep[..., Any]):
    database: Postgres
    isolation: Isolation | None
    body: Callable[..., Any]

    def _code(self, function: Callable[..., Any]) -> Code:
        """A mock takes the place of the whole transaction."""
        return Code(self._attempt, 2) if function is self._function else super()._code(function)

    async def _attempt(self, _values: object, call: Call) -> object:
        """Any exception but a `Failure` leaves the outcome unknown, so the node calls again under the same key."""
        CALL.set(call)
        await self.database._create_table()
        match await _Attempt(self, call).outcome():
            case ["returned", value]:
                return self._step._output.read(value)
            case ["failed", wire]:
                failure = from_wire(wire)
                failure.new_key = True
            case _:
                reason = f"`{self.name}` ended its transaction by itself, so some of its writes may stand"
                failure = from_wire({"kind": "terminal", "reason": reason, "in_doubt": True})
        raise failure


class _Attempt:
    def __init__(self, step: _Step, call: Call) -> None:
        self._step, self._input, self._has_claimed = step, dumps(call._sent), False
        run = call.key.removeprefix(BY_ARGUMENTS)
        self._id = f"{call._key_scope}{call.idempotency_key}", run if run == call.key else run.rpartition(":")[0]

    async def outcome(self) -> Json:
        """The one outcome that the database has for this key."""
        try:
            outcome = await self._transact_despite_conflicts()
        except Exception as error:
            if not self._has_claimed:
                raise
            outcome = ["failed", to_wire(as_failure(self._step.name, error))]
        else:
            if outcome is not _UNFINISHED:
                return outcome
        # The commit may have got through after all, or a frozen attempt may be about to begin.
        async with self._step.database._transaction("read committed") as transaction:
            return await self._claim(transaction, dumps(outcome)) or outcome

    async def _transact_despite_conflicts(self) -> Json:
        for count in range(1, _TRIES_IN_A_CONFLICT):
            with contextlib.suppress(SerializationFailure, DeadlockDetected):
                return await self._transact()
            await asyncio.sleep(random.uniform(0, 2**count) / 1000)
        return await self._transact()

    async def _transact(self) -> Json:
        step, declared = self._step, self._step._step
        async with step.database._transaction(step.isolation) as transaction:
            if earlier := await self._claim(transaction, None):
                return earlier
            # Each try gets arguments of its own, since the function may change them.
            positional, named = declared.arguments.unpack(declared._input.read(json.loads(self._input)))
            outcome = ["returned", declared._output.write(await step.body(transaction, *positional, **named), 0)]
            if len((text := dumps(outcome)).encode()) > _LARGEST_OUTCOME:
                raise ValueError(f"its result may have {_LARGEST_OUTCOME} bytes at most")
            finished = await _execute(transaction, "finish", *self._id, text)
            return outcome if finished.rowcount else _UNFINISHED
        raise RuntimeError("the function has rolled its transaction back. Raise a `Failure` instead")

    async def _claim(self, transaction: Transaction, outcome: str | None) -> Json:
        """Takes the key, or gives the outcome that it has. This waits for any other attempt that holds the key."""
        if (await _execute(transaction, "claim", *self._id, self._step.name, self._input, outcome)).rowcount:
            self._has_claimed = True
            return None
        [(stored,)] = await (await _execute(transaction, "read", *self._id)).fetchall()
        return json.loads(stored)
