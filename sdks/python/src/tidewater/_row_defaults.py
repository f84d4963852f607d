"""Stores the defaults that a step has read for a row, if the next reading would give others."""

import contextlib
from collections.abc import Iterator
from typing import TypeVar

from ._json import BadValue, Codec, Json, dumps
from ._round_trip import read_and_fill

_Name = TypeVar("_Name")

# Half of what a step may write and return. A default must not make a step fail.
_MOST_BYTES = 512 << 10
_BYTES_PER_ROW = 128


def read_row(codec: Codec, stored: Json) -> tuple[object, list[Json]]:
    """Gives a reading, and if the next could differ, a list with the row from which this one can be had again."""
    reading, filled = read_and_fill(codec, stored)
    with contextlib.suppress(BadValue):
        if filled and codec.write(codec.read(row := _with_gaps_filled(stored, filled[0])), 0) == filled[0]:
            return reading, [row]
    return reading, []


def _with_gaps_filled(stored: Json, filled: Json) -> Json:
    """The code has only read the row, so nothing that is stored may change."""
    if type(stored) is type(filled) is dict:
        return stored | {name: _with_gaps_filled(stored.get(name), item) for name, item in filled.items()}
    if type(stored) is type(filled) is list and len(stored) == len(filled):
        return list(map(_with_gaps_filled, stored, filled))
    return filled if stored is None else stored


def those_that_fit(rows: dict[_Name, Json], key: str, beside: Json) -> Iterator[_Name]:
    room = _MOST_BYTES - len(dumps(beside).encode())
    for name, row in rows.items():
        room -= len(dumps([key, name, row]).encode()) + _BYTES_PER_ROW
        if room >= 0:
            yield name
