"""Tells when a child that no code can await any more is in the way of later work.

A failed `gather` leaves its children running, since a retry may join them under their ids. But the undos of one that is
cancelled only at the run's end could reverse a second try, so it is given up as soon as the code begins one.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from ._failure import Failure, defect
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


def _code_of(command: Json) -> tuple[str, ...]:
    return tuple(name for name, _, _ in command[4]) if command[0] == "chain" else (command[3],)


def _keys_of(command: Json) -> set[str]:
    """The keys on which this chain or child may do work that an undo could reverse."""
    return {key for _, key, undo in command[4] if undo} if command[0] == "chain" else set(_keys_in(command[5]))


def _shared_keys(command: Json, child: Json) -> set[str]:
    names = _names_in(child[5]) if command[0] == "chain" else ()
    return _keys_of(command) & {child[4], *_keys_of(child), *names}


@dataclass(slots=True)
class Children:
    open: dict[int, Json] = field(default_factory=dict)
    """Their commands, by number."""
    discarded: list[int] = field(default_factory=list)
    _failed: list[tuple[Json, int]] = field(default_factory=list)
    """The chains and children that have failed beside an open child, each with the newest command's number then."""
    _given_up: set[tuple[str, str]] = field(default_factory=set)
    """The workflows and ids of those that were in the way."""

    def explain_cancellation(self, workflow: str, id: str | None, cancellation: Failure) -> Failure | None:
        """Nobody has asked for such a cancellation, so it must not pass for that of the run which joins the child."""
        if id is None or (workflow, id) not in self._given_up:
            return None
        failure = defect(
            f"`{workflow}` with id `{id}` was given up after its `gather` failed, since later work shares a key with"
            f" it. To keep a child, give `gather` a task for it, and await that. Its ending: {cancellation.reason}"
        )
        failure.in_doubt = cancellation.in_doubt
        return failure

    def note_failure(self, command: Json, newest: int) -> None:
        if self.open and command[0] in ("chain", "child"):
            self._failed.append((command, newest))

    def _is_second_try(self, command: Json, child: Json) -> bool:
        """Work that has failed beside the child may be tried again, since the code has run the two together before."""
        if not (shared := _shared_keys(command, child)):
            return False
        if _code_of(command) == _code_of(child) and shared >= _keys_of(child):
            return True
        return not any(
            child[1] <= newest and _code_of(failed) == _code_of(command) and shared <= _keys_of(failed)
            for failed, newest in reversed(self._failed)
        )

    def take_those_in_the_way(self, later: list[Json]) -> list[int]:
        """`later` are the chains and the children that the code has just asked for."""
        found = []
        for number in [it for it in self.discarded if it in self.open]:
            child = self.open[number]
            others = [it for it in later if it[1] > number]
            if child[4] is not None and any(it[0] == "child" and it[3:5] == child[3:5] for it in others):
                self.discarded.remove(number)
            elif any(self._is_second_try(it, child) for it in others):
                found.append(number)
                self._given_up.add(child[3:5])
        self.discarded = [it for it in self.discarded if it in self.open and it not in found]
        return found
