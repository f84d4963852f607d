"""Keeps a permit until the steps that were sent under it are over, though its block may end before them.

The node does that for steps that were given up. It cannot tell under which permit an awaited step was sent.
"""

from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field

PATCH = "tidewater.permits-outlast-open-steps"


@dataclass(slots=True, eq=False)
class HeldPermit:
    give_back: Callable[[], None]
    open_steps: set[int] = field(default_factory=set)
    has_block_ended: bool = False

    def note_sent(self, number: int) -> None:
        if not self.has_block_ended:
            self.open_steps.add(number)

    def note_over(self, number: int) -> None:
        if number in self.open_steps:
            self.open_steps.remove(number)
            if self.has_block_ended and not self.open_steps:
                self.give_back()

    def end_block(self, may_keep: Callable[[], bool]) -> None:
        self.has_block_ended = True
        if not (self.open_steps and may_keep()):
            self.open_steps.clear()
            self.give_back()


HELD: ContextVar[tuple[HeldPermit, ...]] = ContextVar("the permits whose blocks this code is in", default=())
