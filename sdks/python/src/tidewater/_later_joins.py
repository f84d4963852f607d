"""Reads from a workflow's bytecode whether it cannot succeed without a successful join of one of its children.

This is a must-analysis of the function's control flow graph. Whatever it cannot show counts as no.
"""

import dis
import functools
from collections.abc import Collection
from types import CodeType

_JUMPS = frozenset(dis.hasjrel + dis.hasjabs)
_NEVER_FALL_THROUGH = "JUMP_FORWARD", "JUMP_BACKWARD", "RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"
# What only puts text together from constants and local variables.
_STEADY = "LOAD_CONST", "LOAD_SMALL_INT", "LOAD_FAST", "FORMAT_", "BUILD_STRING"
_ID_AND_PLUS = ("LOAD_ATTR", "id"), ("BINARY_OP", 0)
# Another task may continue.
_MAY_END_THE_RUN = "continue_as", "create_task", "ensure_future"


class _Graph:
    """Instructions go by their places in the function."""

    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self.code, self.instructions = code, list(bytecode)
        self.places = {it.offset: place for place, it in enumerate(self.instructions)}
        self.handlers = bytecode.exception_entries  # type: ignore[attr-defined]

    def place_of(self, offset: int) -> int:
        return self.places[max(it for it in self.places if it <= offset)]

    def catchers(self, place: int) -> list[int]:
        offset = self.instructions[place].offset
        return [self.places[entry.target] for entry in self.handlers if entry.start <= offset < entry.end]

    def successors(self, place: int) -> list[int]:
        it = self.instructions[place]
        jumps = [self.places[it.argval]] if it.opcode in _JUMPS else []
        is_last = it.opname.startswith(_NEVER_FALL_THROUGH) or place + 1 == len(self.instructions)
        return ([] if it.opname == "NOP" else self.catchers(place)) + jumps + ([] if is_last else [place + 1])

    def reachable(self, start: int, stops: Collection[int]) -> set[int]:
        seen, pending = set[int](), self.successors(start)
        while pending:
            if (place := pending.pop()) not in seen:
                seen.add(place)
                pending += [] if place in stops else self.successors(place)
        return seen

    def expression(self, last: int) -> range:
        """The places that compute the value which this one leaves."""
        first = last
        while first and _contains(self.instructions[last], self.instructions[first - 1]):
            first -= 1
        return range(first, last + 1)

    def text(self, places: range) -> list[tuple[str, object]]:
        """It is the same for two equal expressions."""
        instructions = [self.instructions[place] for place in places]
        return [
            ("LOAD_FAST" if it.opname.startswith("LOAD_FAST") else it.opname, self._argument(it))
            for it in instructions
            if it.opname != "EXTENDED_ARG"
        ]

    def _argument(self, it: dis.Instruction) -> object:
        return self.code.co_consts[it.arg or 0] if it.opname == "KW_NAMES" else it.argval

    def has_steady_id(self, call: range) -> bool:
        """Whether the call's last argument is `id`, and nothing but an assignment could change that."""
        for place in reversed(call):
            names = self._argument(self.instructions[place])
            if isinstance(names, tuple):
                id = self.text(self.expression(place - 1))
                return names[-1:] == ("id",) and all(it[0].startswith(_STEADY) or it in _ID_AND_PLUS for it in id)
        return False

    def may_end_well(self, place: int, flow: tuple[str, object]) -> bool:
        """A wait for anything but the `flow` may be for a helper that continues."""
        it = self.instructions[place]
        if it.opname == "YIELD_VALUE":
            return self.text(self.expression(place))[0] != flow
        return "RETURN_" in it.opname or it.argval in _MAY_END_THE_RUN

    def must_succeed(self, call: range, flow: tuple[str, object]) -> bool:
        """Whether the call is awaited at once, and its failure is the run's. A child that fails runs its undos."""
        after_failure = {it for catcher in self.catchers(call.stop) for it in self.reachable(catcher, ())}
        is_awaited = self.instructions[call.stop].opname == "GET_AWAITABLE"
        return is_awaited and not any(self.may_end_well(it, flow) for it in after_failure)


def _contains(outer: dis.Instruction, inner: dis.Instruction) -> bool:
    if not outer.positions or not inner.positions or None in (*outer.positions, *inner.positions):
        return False
    (line, end_line, column, end_column), (first, last, start, end) = outer.positions, inner.positions
    return (line, column) <= (first, start) and (last, end) <= (end_line, end_column)


def _names(argument: object) -> set[str]:
    """One instruction may stand for two."""
    return {it for it in (argument if isinstance(argument, tuple) else [argument]) if isinstance(it, str)}


@functools.lru_cache(maxsize=1024)
def is_joined_later(code: CodeType, made_at: int, waits_at: int) -> bool:
    """Whether every way from the offset `waits_at` to a success repeats and awaits the call of `child` at `made_at`."""
    graph = _Graph(code)
    made, now = graph.place_of(made_at), graph.place_of(waits_at)
    text = graph.text(graph.expression(made))
    if "child" not in [argument for _, argument in text] or not graph.has_steady_id(graph.expression(made)):
        return False
    instructions = dict(enumerate(graph.instructions))
    calls = [graph.expression(place) for place, it in instructions.items() if it.opname == text[-1][0]]
    joins = {call.start for call in calls if graph.text(call) == text and graph.must_succeed(call, text[0])}
    ahead = graph.reachable(now, joins)
    ends = [it for it in (now, *ahead) if graph.may_end_well(it, text[0])]
    variables = {name for operation, argument in text if operation != "LOAD_CONST" for name in _names(argument)}
    stores = [place for place, it in instructions.items() if "STORE_" in it.opname and variables & _names(it.argval)]
    since = graph.reachable(made, joins)
    may_differ = any(it in ahead or (it in since and now in graph.reachable(it, joins)) for it in stores)
    return bool(ahead & joins) and not ends and not may_differ
