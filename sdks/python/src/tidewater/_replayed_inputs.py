"""Digests in place of a long replay's large inputs, which together would outgrow a frame."""

import hashlib

from . import _frames
from ._json import Json

_LARGE_BYTES = 1 << 10
_WHOLE_BYTES = 16 << 20


class ReplayedInputs:
    def __init__(self) -> None:
        self._bytes = 0

    def shorten(self, command: Json) -> Json:
        if command[0] != "chain" or len(input := _frames._encode(command[3])) < _LARGE_BYTES:
            return command
        self._bytes += len(input)
        if self._bytes <= _WHOLE_BYTES:
            return command
        return (*command[:3], f"sha256:{hashlib.sha256(input).hexdigest()}", *command[4:])
