"""A client's connections. httpx scans its whole pool at each request, so each open request gets a pool of its own."""

from __future__ import annotations

import socket
import ssl
import struct
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from ._verdicts import ANSWER_HEADER

if TYPE_CHECKING:
    import httpx

_MOST_IDLE = 64
# After a plain close, the kernel would go on sending a request that no ingress has had yet.
_RESET_ON_CLOSE = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)


class Pool:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls = tls
        self._idle: list[tuple[str, httpx.AsyncClient]] = []
        """Each with its host, so that it keeps one connection. The least recently used is first."""
        self._all: set[httpx.AsyncClient] = set()
        self._is_closed = False

    async def request(
        self, method: str, url: str, hear_line: Callable[[bytes], None] | None = None, **options: Any
    ) -> httpx.Response:
        """With `hear_line`, a success of the cluster's is given to that as it comes, and the response has no body."""
        # Imported here, so that a worker needs only the standard library.
        import httpx

        if self._is_closed:
            raise RuntimeError("this client has been closed")
        host = url.split("/", 3)[2]
        place = next((it for it in reversed(range(len(self._idle))) if self._idle[it][0] == host), None)
        if place is None:
            transport = httpx.AsyncHTTPTransport(verify=self._tls, socket_options=[_RESET_ON_CLOSE])
            self._all.add(http := httpx.AsyncClient(transport=transport, timeout=None, trust_env=False))
        else:
            _, http = self._idle.pop(place)
        try:
            if not hear_line:
                return await http.request(method, url, **options)
            async with http.stream(method, url, **options) as response:
                await _read_lines(response, hear_line)
            return response
        finally:
            self._idle.append((host, http))
            if len(self._idle) > _MOST_IDLE:
                self._all.discard(oldest := self._idle.pop(0)[1])
                await oldest.aclose()

    async def close(self) -> None:
        self._is_closed = True
        while self._all:
            await self._all.pop().aclose()


async def _read_lines(response: httpx.Response, hear_line: Callable[[bytes], None]) -> None:
    if not (response.is_success and ANSWER_HEADER in response.headers):
        await response.aread()
        return
    rest = b""
    async for piece in response.aiter_bytes():
        *lines, rest = (rest + piece).split(b"\n")
        for line in lines:
            hear_line(line)
