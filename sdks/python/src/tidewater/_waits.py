"""Lets any number of waits for runs share a few connections.

A few waits are held open by the ingress, each on its own connection, since that is quickest. The others are sent in
batches to `/v1/waits`, whose answer has a line for each run as soon as there is news of it.
"""

import asyncio
import contextlib
import json
from collections.abc import Awaitable, Callable, Iterator
from typing import Literal, TypeAlias

from ._json import dumps

News: TypeAlias = Literal["running", "ready", "unknown"]
"""`ready` means that the run's own route has a final answer."""
Send: TypeAlias = Callable[[str, str, Callable[[bytes], None]], Awaitable[News | Exception]]
"""Takes a workflow's name, a body, and what hears each line. It gives what holds for the runs that got no line."""
_Batch: TypeAlias = dict[str, list[asyncio.Future[News | Exception]]]

MOST_HELD_STARTS, MOST_HELD_WAITS = 96, 16
"""A start may be held open while fewer requests than the first are. So long waits leave it a place."""
_MOST_IDS, _MOST_BYTES = 1000, 60_000
# A batch gathers for longer the more are open. One lasts five seconds, so about fourteen are open at most.
_FIRST_LINGER, _LINGER_GROWTH, _LONGEST_LINGER = 0.001, 1.5, 0.5


class Waits:
    def __init__(self, send: Send) -> None:
        self._send = send
        self._held = 0
        self._gathering: dict[str, _Batch] = {}
        self._linger: asyncio.TimerHandle | None = None
        self._open: set[asyncio.Task[None]] = set()

    @contextlib.contextmanager
    def place(self, most_held: int) -> Iterator[bool]:
        """Says whether a request may be held open by the ingress."""
        has_place = self._held < most_held
        self._held += has_place
        try:
            yield has_place
        finally:
            self._held -= has_place

    async def ask(self, workflow: str, id: str) -> News | Exception:
        loop = asyncio.get_running_loop()
        self._gathering.setdefault(workflow, {}).setdefault(id, []).append(news := loop.create_future())
        if not self._linger:
            seconds = _FIRST_LINGER * _LINGER_GROWTH ** min(len(self._open), 32)
            self._linger = loop.call_later(min(seconds, _LONGEST_LINGER), self._send_gathered)
        return await news  # type: ignore[no-any-return]

    async def close(self) -> None:
        self._send_gathered()
        for task in self._open:
            task.cancel()
        await asyncio.gather(*self._open, return_exceptions=True)

    def _send_gathered(self) -> None:
        gathered, self._gathering, self._linger = self._gathering, {}, None
        for workflow, waits in gathered.items():
            for batch in _batches_of(waits):
                self._begin(workflow, batch)

    def _begin(self, workflow: str, batch: _Batch) -> None:
        def hear(line: bytes) -> None:
            said = json.loads(line)
            _tell(batch.pop(said["id"], []), said["status"])

        def tell_the_rest(news: News | Exception) -> None:
            while batch:
                _tell(batch.popitem()[1], news)

        async def send() -> None:
            tell_the_rest(await self._send(workflow, dumps(list(batch)), hear))

        self._open.add(task := asyncio.create_task(send()))
        task.add_done_callback(self._open.discard)
        task.add_done_callback(lambda _: tell_the_rest("unknown"))


def _tell(waits: list[asyncio.Future[News | Exception]], news: News | Exception) -> None:
    for wait in waits:
        if not wait.done():
            wait.set_result(news)


def _batches_of(waits: _Batch) -> Iterator[_Batch]:
    batch: _Batch = {}
    size = 0
    for id, futures in waits.items():
        own_size = len(dumps(id).encode()) + 1
        if batch and (len(batch) == _MOST_IDS or size + own_size > _MOST_BYTES):
            yield batch
            batch, size = {}, 0
        batch[id], size = futures, size + own_size
    yield batch
