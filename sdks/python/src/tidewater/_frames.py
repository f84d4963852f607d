"""Frames on a socket: a length, an id and one JSON array. Writes are batched."""

import asyncio
import contextlib
import json
import re
import struct
from collections.abc import Callable

from ._failure import log
from ._json import Json, dumps

LARGEST_FRAME = 64 << 20
_HEAD = struct.Struct("<II")
# Past this many frames the node may as well begin on them, while the worker does the rest.
_BATCH = 32

_raw_decode = json.JSONDecoder().raw_decode


def parse_by_standard_library(body: bytearray) -> Json:
    text = body.decode().strip()
    message, parsed = _raw_decode(text)
    if parsed < len(text):
        raise ValueError("a frame has more than one value")
    return message


def encode_by_standard_library(message: Json) -> bytes:
    return dumps(message).encode()


_parse: Callable[[bytearray], Json] = parse_by_standard_library
_encode: Callable[[Json], bytes] = encode_by_standard_library
# msgspec takes a third of the time, and is optional. Before 0.19 it rounds or refuses integers of over 64 bits.
with contextlib.suppress(ImportError):
    import msgspec

    if tuple(map(int, re.findall(r"\d+", msgspec.__version__)[:2])) >= (0, 19):
        _parse, _encode = msgspec.json.Decoder().decode, msgspec.json.Encoder().encode


class FrameTooLarge(ValueError):
    pass


class Frames(asyncio.BufferedProtocol):
    """`buffer` may be shared by the connections of one thread, since each read is used up at once."""

    def __init__(self, buffer: memoryview) -> None:
        self.loop = asyncio.get_running_loop()
        self.has_heard = False
        self._buffer = buffer
        self._partial = bytearray()
        self._out: list[bytes] = []
        self._will_flush = False
        self._transport: asyncio.Transport | None = None

    def receive(self, id: int, message: Json) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport  # type: ignore[assignment]

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self.has_heard = True
        data = self._partial
        data += self._buffer[:nbytes]
        at, end = 0, len(data)
        # The flush comes below, so that one write takes the replies to all these frames.
        was_queued, self._will_flush = self._will_flush, True
        try:
            while end - at >= 8 and self._transport:
                length, id = _HEAD.unpack_from(data, at)
                if length > LARGEST_FRAME:
                    raise FrameTooLarge(f"a frame has {length} bytes")
                if at + 8 + length > end:
                    break
                message = _parse(data[at + 8 : at + 8 + length])
                at += 8 + length
                if type(message) is not list:
                    raise ValueError("a frame is not one array")
                self.receive(id, message)
        except (ValueError, TypeError, LookupError, AttributeError, RecursionError) as error:
            log.warning("closing a connection on which a node sent a malformed frame: %r", error)
            self.close()
        del data[:at]
        if not was_queued:
            self._flush_queued()

    def send(self, id: int, message: Json) -> None:
        body = _encode(message)
        if len(body) > LARGEST_FRAME:
            raise FrameTooLarge(f"a message to the node would have {len(body)} bytes")
        self._out.append(_HEAD.pack(len(body), id) + body)
        if len(self._out) >= _BATCH:
            self.flush()
        elif not self._will_flush:
            self._will_flush = True
            self.loop.call_soon(self._flush_queued)

    def _flush_queued(self) -> None:
        self._will_flush = False
        self.flush()

    def flush(self) -> None:
        if self._out and self._transport and not self._transport.is_closing():
            self._transport.write(b"".join(self._out))
        self._out.clear()

    def close(self) -> None:
        """Does not wait for unsent bytes, which a silent node might never take."""
        self.flush()
        if self._transport:
            self._transport.abort()
            self._transport = None
