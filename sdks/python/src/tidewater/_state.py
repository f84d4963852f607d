"""A handler's view of its key's state. It answers from hints, and notes each use for the node to validate."""

import asyncio
import functools
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import Any, Generic, Self, TypeAlias, TypeVar

from ._failure import defect, shorten, to_wire
from ._fallbacks import fallback_in, read_row
from ._json import BadValue, Codec, Json, LossyValue, text, whole_key
from ._untyped_rows import ADVICE, declares_no_fields, has_object

T = TypeVar("T")
RowName: TypeAlias = tuple[str, str | None]

_LARGEST_AMOUNT = 2**63 - 1
_LARGEST_ITEM = 2**32 - 1


# A frozen one takes several times as long to make.
@dataclass(unsafe_hash=True, slots=True)
class Row(Generic[T]):
    """One value of a key's. It comes from `Service.value`, or from indexing a `Table`."""

    service: str
    name: str
    row: str | None
    _get_codec: Callable[[], Codec]
    _is_unchecked: bool
    _lifetime_seconds: int | None

    @property
    def codec(self) -> Codec:
        return self._get_codec()


@dataclass(frozen=True, slots=True)
class Table(Generic[T]):
    """Named rows that are nested under a key: `table[name]` is one of them."""

    service: str
    name: str
    _get_codec: Callable[[], Codec]
    _is_unchecked: bool
    _lifetime_seconds: int | None

    def __getitem__(self, row: str) -> Row[T]:
        return Row(self.service, self.name, text(row), self._get_codec, self._is_unchecked, self._lifetime_seconds)


@dataclass(frozen=True, slots=True)
class _Stock:
    service: str
    name: str
    row: str | None = None

    def __getitem__(self, row: str) -> Self:
        """Another one, which is nested under the key by this name."""
        if self.row is not None:
            raise TypeError(f"`{self.name}` is indexed twice")
        return replace(self, row=text(row))


class Counter(_Stock):
    """How much of a key's stock is in use. Takes that fit do not depend on one another."""


class Pool(_Stock):
    """Which of a key's numbered items are taken. Takes of different items do not depend on one another."""


_Part = TypeVar("_Part", Row[Any], Counter, Pool)


class Hints:
    """What is known of one key's state: from the node, and from earlier steps of the same line."""

    __slots__ = ("counters", "left", "pools", "rows")

    def __init__(self, wire: Json) -> None:
        self.rows: dict[str, Json] = wire.get("rows") or {}
        self.counters: dict[str, int] = wire.get("counters") or {}
        self.pools: dict[str, list[int]] = wire.get("pools") or {}
        self.left: dict[RowName, Json] = {}

    def clear(self) -> None:
        self.rows, self.counters, self.pools, self.left = {}, {}, {}, {}


def _within(number: int, largest: int) -> int:
    if type(number) is not int or not 0 <= number <= largest:
        raise ValueError(f"expected an integer from 0 to {largest}, and found {number!r}")
    return number


_Read = TypeVar("_Read", bound=Callable[..., Any])


def _must_be_awaited(read: _Read) -> _Read:
    """Counts a read from its call until it runs. A coroutine is true, so `if state.take(…)` would always pass."""

    @functools.wraps(read)
    def counted(state: "State", *arguments: Any, **options: Any) -> Any:
        coroutine = read(state, *arguments, **options)
        state._unawaited += 1
        return coroutine

    return counted  # type: ignore[return-value]


class State:
    """What a handler reads and writes through. All that it does here is atomic, and belongs to its step's key."""

    __slots__ = (
        "_answers",
        "_changes",
        "_converted",
        "_hints",
        "_id",
        "_is_open",
        "_key",
        "_read",
        "_send",
        "_service",
        "_unawaited",
        "_uses",
        "_verdict",
        "_written",
        "step_id",
    )

    def __init__(
        self, send: Callable[[int, Json], None], request: int, service: str, key: str, step: str | None, hints: Hints
    ) -> None:
        self._key = key
        self.step_id = step
        """No other step in the cluster's life has this id. It is `None` in a query."""
        self._send, self._id, self._service, self._hints = send, request, service, hints
        self._is_open = True
        self._unawaited = 0
        self._uses: list[Json] = []
        # A row is `[value]` or `[]`, as on the wire.
        self._read: dict[RowName, Json] = {}
        self._written: dict[RowName, Json] = {}
        self._changes: dict[str, int] = {}
        self._answers: deque[asyncio.Future[Json]] | None = None
        # What is stored in the rows whose reading has replaced a scalar.
        self._converted: dict[RowName, Json] | None = None
        # The reply that a row which cannot be read forces, even if the code catches the exception.
        self._verdict: Json = None

    @property
    def key(self) -> str:
        """The key that the step was sent to. It raises if that has over 1,024 bytes."""
        return whole_key(self._key)

    @property
    def run_id(self) -> str:
        """No other run in the cluster's life has this id. A step and its undo share it."""
        if self.step_id is None:
            raise RuntimeError("a query belongs to no run")
        return self.step_id.rpartition("/")[0]

    @_must_be_awaited
    async def get(self, row: Row[T]) -> T | None:
        """Reads a row, or gives `None` if there is none."""
        self._unawaited -= 1
        row = self._own(row)
        name = row.name, row.row
        found = self._written.get(name)
        if found is None:
            found = self._read.get(name)
        if found is None:
            found = self._hints.left.get(name)
            if found is None and row.row is None:
                found = self._hints.rows.get(row.name)
            if found is None:
                found = await self._ask("get", *name)
            else:
                self._uses.append(("get", *name))
            self._read[name] = found
        if not found:
            return None
        try:
            reading, is_converted = read_row(row.codec, found[0])
        except BadValue as error:
            # Some build has written the row, and so can read it.
            self._wait(f"cannot read a row of `{row.name}`: {error}")
            raise
        if is_converted:
            self._converted = self._converted or {}
            self._converted[name] = found[0]
        return reading  # type: ignore[return-value]

    def set(self, row: Row[T], value: T) -> None:
        """Writes a copy of the value."""
        row = self._own(row)
        written = row.codec.write(value, 0)
        if has_object(written) and not row._is_unchecked and declares_no_fields(row.codec.schema):
            self._wait(why := f"`{row.name}` declares no fields, and cannot hold an object. {ADVICE}")
            raise BadValue(why)
        stored = self._converted and self._converted.pop((row.name, row.row), None)
        if stored and (path := fallback_in(row.codec, stored)) is not None:
            self._wait(why := f"cannot rewrite a row of `{row.name}`: its type's fallback would replace `{path}`")
            raise BadValue(why)
        self._written[row.name, row.row] = [written]
        if row._lifetime_seconds is not None:
            self._uses.append(("lifetime", row.name, row.row, row._lifetime_seconds))
        self._uses.append(("set", row.name, row.row, written))

    def delete(self, row: Row[Any]) -> None:
        """Removes a row, if there is one."""
        row = self._own(row)
        self._written[row.name, row.row] = []
        self._uses.append(("delete", row.name, row.row))

    @_must_be_awaited
    async def take(self, counter: Counter, amount: int = 1, *, of: int) -> bool:
        """Adds `amount` to what is in use, unless that would pass the limit `of`."""
        self._unawaited -= 1
        counter = self._own(counter)
        use = "take", counter.name, counter.row, _within(amount, _LARGEST_AMOUNT), _within(of, _LARGEST_AMOUNT)
        total = self._total(counter)
        if total is None:
            return bool(await self._ask(*use))
        fits = total + amount <= of
        if fits:
            self._change(counter, amount)
        self._uses.append((*use, fits))
        return fits

    def give_back(self, counter: Counter, amount: int = 1) -> None:
        """Subtracts `amount` from what is in use, which may go below zero."""
        counter = self._own(counter)
        self._uses.append(("give-back", counter.name, counter.row, _within(amount, _LARGEST_AMOUNT)))
        self._change(counter, -amount)

    @_must_be_awaited
    async def used(self, counter: Counter) -> int:
        """The exact amount in use. This depends on every unsaved take, so it suits queries best."""
        self._unawaited -= 1
        counter = self._own(counter)
        total = self._total(counter)
        if total is None:
            return int(await self._ask("used", counter.name, counter.row))
        self._uses.append(("used", counter.name, counter.row, total))
        return total

    @_must_be_awaited
    async def take_any(self, pool: Pool, count: int = 1, *, of: int) -> list[int] | None:
        """Takes `count` free items from 1 to `of`, all or none. They need not be the lowest."""
        self._unawaited -= 1
        pool = self._own(pool)
        use = "take-any", pool.name, pool.row, _within(count, _LARGEST_ITEM), _within(of, _LARGEST_ITEM)
        offer = self._offer(pool)
        items = [item for item in offer if 1 <= item <= of][:count]
        if len(items) < count:
            return await self._ask(*use)  # type: ignore[no-any-return]
        for item in items:
            offer.remove(item)
        self._uses.append((*use, tuple(items)))
        return items

    @_must_be_awaited
    async def take_these(self, pool: Pool, items: Iterable[int]) -> bool:
        """Takes exactly these items, all or none."""
        self._unawaited -= 1
        pool = self._own(pool)
        wanted, offer = [_within(item, _LARGEST_ITEM) for item in items], self._offer(pool)
        if len(frozenset(wanted).intersection(offer)) < len(wanted):
            return bool(await self._ask("take-these", pool.name, pool.row, wanted))
        for item in wanted:
            offer.remove(item)
        self._uses.append(("take-these", pool.name, pool.row, wanted, True))
        return True

    def put_back(self, pool: Pool, items: Iterable[int]) -> None:
        """Frees those of the items that are taken."""
        pool = self._own(pool)
        self._uses.append(("put-back", pool.name, pool.row, [_within(item, _LARGEST_ITEM) for item in items]))

    @_must_be_awaited
    async def taken(self, pool: Pool) -> int:
        """How many items are taken. This depends on every unsaved take, so it suits queries best."""
        self._unawaited -= 1
        pool = self._own(pool)
        return int(await self._ask("taken", pool.name, pool.row))

    def _own(self, part: _Part) -> _Part:
        """Checks that the step may use the part. One that the key names gets a single spelling, for the caches."""
        if not self._is_open:
            raise RuntimeError("this step is over, and its state cannot be used")
        if part.service != self._service:
            raise ValueError(f"`{part.name}` belongs to `{part.service}`, and this step to `{self._service}`")
        return replace(part, row=None) if part.row == self._key else part

    def _total(self, counter: Counter) -> int | None:
        hinted = self._hints.counters.get(counter.name) if counter.row is None else None
        return None if hinted is None else hinted + self._changes.get(counter.name, 0)

    def _change(self, counter: Counter, amount: int) -> None:
        if counter.row is None:
            self._changes[counter.name] = self._changes.get(counter.name, 0) + amount

    def _offer(self, pool: Pool) -> list[int]:
        return self._hints.pools.get(pool.name, []) if pool.row is None else []

    def _wait(self, why: str) -> None:
        self._verdict = self._verdict or ("unfit", shorten(why))

    def _decode(self, what: str, codec: Codec, value: Json) -> Any:
        try:
            return codec.read(value)
        except BadValue as error:
            why = shorten(f"cannot read {what}: {error}")
            waits = isinstance(error, LossyValue)
            self._verdict = self._verdict or (("unfit", why) if waits else ("failed", to_wire(defect(why))))
            raise

    def _ask(self, *question: Json) -> asyncio.Future[Json]:
        self._send(self._id, ("read", self._uses, question))
        self._uses = []
        self._hints.clear()
        if self._answers is None:
            self._answers = deque()
        self._answers.append(answer := asyncio.get_running_loop().create_future())
        return answer

    def _hear(self, value: Json) -> None:
        if not self._answers:
            raise ValueError("a value came that no read had asked for")
        if not (answer := self._answers.popleft()).done():
            answer.set_result(value)

    def _open_reads(self) -> list[asyncio.Future[Json]]:
        return [answer for answer in self._answers or () if not answer.done()]

    def _close(self) -> None:
        self._is_open = False
        for answer in self._answers or ():
            answer.cancel()

    def _leave(self, *, keeps_writes: bool) -> None:
        """Hands what this step knows to the next of its line."""
        hints = self._hints
        hints.left.update(self._read)
        if keeps_writes:
            hints.left.update(self._written)
            for name in self._changes.keys() & hints.counters.keys():
                hints.counters[name] += self._changes[name]
