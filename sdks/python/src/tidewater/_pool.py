"""A client's connections. httpx scans its whole pool at each request, so each open request gets a pool of its own."""

from __future__ import annotations

import socket
import ssl
import struct
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import httpx

_MOST_IDLE = 64
# After a plain close, the kernel would go on sending a request that no ingress has had yet.
_RESET_ON_CLOSE = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)


class Pool:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls = tls
        self._idle: list[httpx.AsyncClient] = []
        self._all: set[httpx.AsyncClient] = set()
        self._is_closed = False

    async def request(self, method: str, url: str, **options: Any) -> httpx.Response:
        # Imported here, so that a worker needs only the standard library.
        import httpx

        if self._is_closed:
            raise RuntimeError("this client has been closed")
        if not self._idle:
            transport = httpx.AsyncHTTPTransport(verify=self._tls, socket_options=[_RESET_ON_CLOSE])
            self._idle.append(httpx.AsyncClient(transport=transport, timeout=None, trust_env=False))
        http = self._idle.pop()
        self._all.add(http)
        try:
            return await http.request(method, url, **options)
        finally:
            if len(self._idle) < _MOST_IDLE:
                self._idle.append(http)
            else:
                self._all.discard(http)
                await http.aclose()

    async def close(self) -> None:
        self._is_closed = True
        while self._all:
            await self._all.pop().aclose()
