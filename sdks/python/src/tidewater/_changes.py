"""The differences between two JSON values, so that a journal need not hold a large value twice."""

import json
from collections.abc import Iterator

from ._json import Json, dumps

# Begins a list of changes, each `[path, part]` or for a removal `[path]`. Any other text is a whole value.
_CHANGES = "+"


def text_for(before: Json, after: Json) -> str:
    return min(dumps(after), _CHANGES + dumps(list(_changes(before, after, []))), key=len)


def value_from(before: Json, text: str) -> Json:
    if not text.startswith(_CHANGES):
        return json.loads(text)
    holder = [json.loads(dumps(before))]
    for path, *part in json.loads(text.removeprefix(_CHANGES)):
        keys: list[Json] = [0, *path]
        *outer, last = keys
        inner: Json = holder
        for key in outer:
            inner = inner[key]
        if part:
            inner[last] = part[0]
        else:
            del inner[last]
    return holder[0]


def _changes(before: Json, after: Json, path: list[Json]) -> Iterator[Json]:
    if type(before) is type(after) is dict:
        yield from ([[*path, name]] for name in before if name not in after)
        for name, item in after.items():
            yield from _changes(before[name], item, [*path, name]) if name in before else [[[*path, name], item]]
    elif type(before) is type(after) is list and len(before) == len(after):
        for place, pair in enumerate(zip(before, after, strict=True)):
            yield from _changes(pair[0], pair[1], [*path, place])
    elif type(before) is not type(after) or before != after:
        yield [path, after]
