"""Tells the node whether the code has had a chain's result, when the code uses that chain's key again.

The node undoes a loser only if the code had received every other try's result before it asked for the loser. It cannot
see into a combinator or an unread task.
"""

from collections import defaultdict
from collections.abc import Iterator

from ._json import Json
from ._results import Numbers, Results, each


class Receipts:
    def __init__(self) -> None:
        self._come: defaultdict[str, Numbers] = defaultdict(int)
        self._told_as_taken: Numbers = 0
        self._told_as_held: Numbers = 0

    def note_result(self, number: int, steps: Json) -> None:
        for _, key, _ in steps:
            self._come[key] |= 1 << number

    def before(self, steps: Json, results: Results, known: Numbers) -> Iterator[str]:
        """Gives the patches to send before a chain. `known` has the results that have reached the task which asks."""
        earlier = 0
        for _, key, undo in steps:
            earlier |= self._come.get(key, 0) if undo else 0
        taken = earlier & known & ~self._told_as_taken
        self._told_as_taken |= taken
        unseen = results.held & ~results.glimpsed
        changed = earlier & ~self._told_as_taken & (unseen ^ self._told_as_held)
        self._told_as_held ^= changed
        yield from (f"tidewater.taken {number}" for number in each(taken))
        yield from (f"tidewater.held {number}" for number in each(changed & unseen))
        yield from (f"tidewater.seen {number}" for number in each(changed & ~unseen))
