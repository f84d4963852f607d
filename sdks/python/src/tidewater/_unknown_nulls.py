"""Keeps a row's null fields that the code's type lacks, when the code rewrites that row.

A build that has such a field may give it another default, which it would read if the field were left out.
"""

import contextlib
from collections.abc import Iterator

from ._json import BadValue, Codec, Json


def with_unknown_nulls(codec: Codec, stored: Json, written: Json) -> Json:
    if not (nulls := set(_nulls_in(stored))) or nulls <= set(_nulls_in(written)):
        return written
    with contextlib.suppress(BadValue):
        restored = _restored(stored, codec.write(codec.read(stored), 0), written)
        # In a union, a field may change which member is read.
        if codec.write(codec.read(restored), 0) == written:
            return restored
    return written


def _nulls_in(value: Json, path: tuple[str, ...] = ()) -> Iterator[tuple[str, ...]]:
    if type(value) is dict:
        for name, item in value.items():
            if item is None:
                yield *path, name
            elif type(item) in (dict, list):
                yield from _nulls_in(item, (*path, name))
    elif type(value) is list:
        for item in value:
            if type(item) in (dict, list):
                yield from _nulls_in(item, path)


def _restored(stored: Json, known: Json, written: Json) -> Json:
    """`known` is what the type keeps of `stored`."""
    if type(stored) is type(known) is type(written) is dict:
        unknown = {name: None for name, item in stored.items() if item is None and name not in known}
        return unknown | {name: _restored(stored.get(name), known.get(name), item) for name, item in written.items()}
    if not (type(stored) is type(known) is type(written) is list and len(stored) == len(known)):
        return written
    # An item is known by its value, or if it has been changed, by its place in a list of the same length.
    places: dict[str, list[int]] = {}
    for place in reversed(range(len(known))):
        places.setdefault(repr(known[place]), []).append(place)
    origins = [found.pop() if (found := places.get(repr(item))) else None for item in written]
    changed = {place for left in places.values() for place in left} if len(written) == len(known) else set()
    origins = [place if origin is None and place in changed else origin for place, origin in enumerate(origins)]
    return [
        item if origin is None else _restored(stored[origin], known[origin], item)
        for origin, item in zip(origins, written, strict=True)
    ]
