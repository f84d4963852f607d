"""Tells when a child that no code can await any more is in the way of later work.

A failed `gather` leaves its children running, since a retry may join them under their ids. But the undos of one that is
cancelled only at the run's end could reverse a second try, so it is given up as soon as the code begins one.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from ._json import Json


def _keys_in(value: Json) -> Iterator[str]:
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _keys_in(item)
    elif type(value) in (str, int):
        yield str(value)


def _names_in(value: Json) -> Iterator[str]:
    if isinstance(value, dict):
        yield from value
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from _names_in(item)


def _is_second_try(command: Json, child: Json) -> bool:
    keys = {child[4], *_keys_in(child[5])}
    if command[0] == "chain":
        keys.update(_names_in(child[5]))
        return any(undo and key in keys for _, key, undo in command[4])
    return command[0] == "child" and not keys.isdisjoint(_keys_in(command[5]))


@dataclass(slots=True)
class Children:
    open: dict[int, Json] = field(default_factory=dict)
    """Their commands, by number."""
    discarded: list[int] = field(default_factory=list)

    def take_those_in_the_way(self, later: list[Json]) -> list[int]:
        """`later` are the chains and the children that the code has just asked for."""
        found = []
        for number in [it for it in self.discarded if it in self.open]:
            child = self.open[number]
            others = [it for it in later if it[1] > number]
            if any(it[0] == "child" and it[3:5] == child[3:5] for it in others):
                self.discarded.remove(number)
            elif any(_is_second_try(it, child) for it in others):
                found.append(number)
        self.discarded = [it for it in self.discarded if it in self.open and it not in found]
        return found
