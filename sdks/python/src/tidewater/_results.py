"""Records what has become of each result, so that the node undoes only what the workflow's code can no longer read.

A result is *held* while only asyncio's own tasks and futures have it. It is then *taken* by the workflow's code, or
*revoked*, once. A revoked result is dropped at the node, and never yields its value.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeAlias

Numbers: TypeAlias = int
"""A set of commands, in which bit N stands for command N."""


def each(numbers: Numbers) -> Iterator[int]:
    while numbers:
        lowest = numbers & -numbers
        yield lowest.bit_length() - 1
        numbers ^= lowest


@dataclass(slots=True)
class Results:
    held: Numbers = 0
    glimpsed: Numbers = 0
    """The code may know that these have come, as from `done()`, and so may rely on their steps."""
    revoked: Numbers = 0
    unreported: Numbers = 0
    """The commands that may have done work, and that the node counts as received."""

    def take(self, numbers: Numbers) -> None:
        self.held &= ~numbers

    def are_unseen(self, numbers: Numbers) -> bool:
        return not numbers & (~self.held | self.glimpsed)

    def revoke(self, numbers: Numbers) -> Numbers:
        """Gives the commands to send `drop` for."""
        numbers &= self.held
        self.held ^= numbers
        self.revoked |= numbers
        self.unreported &= ~numbers
        return numbers

    def lose(self, numbers: Numbers) -> Numbers:
        """Gives the commands to send `lost` for, which names their steps and undoes nothing."""
        numbers &= self.unreported & (~self.held | self.glimpsed)
        self.unreported ^= numbers
        self.take(numbers)
        return numbers
