"""How a story is declared, how it says that a promise is broken, and how an open bug is marked."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass

STORIES: dict[str, Story] = {}


class Broken(Exception):
    """The system has broken a promise. Any other exception means that the story has shown nothing."""


def demand(is_kept: object, otherwise: object) -> None:
    if not is_kept:
        raise Broken(otherwise)


@dataclass
class KnownIssue:
    page: str
    expected: str
    by_chance: bool


@dataclass
class Story:
    name: str
    tell: Callable[[bool], None]
    seconds: int
    cores: int
    needs: tuple[str, ...]
    known_issue: KnownIssue | None = None

    @property
    def time_limit(self) -> int:
        return 2 * self.seconds + 120


def story(seconds: int, cores: int = 2, needs: Iterable[str] = ()) -> Callable[[Callable[[bool], None]], Story]:
    """Declares a function of one argument, which says whether to tell the control: the same story without the bug's cause.

    It usually takes at most `seconds`, gets `cores` to itself, and `needs` these commands.
    """

    def declare(tell: Callable[[bool], None]) -> Story:
        assert tell.__name__ not in STORIES, f"two stories are named {tell.__name__}"
        STORIES[tell.__name__] = Story(tell.__name__, tell, seconds, cores, tuple(needs))
        return STORIES[tell.__name__]

    return declare


def known_issue(page: str, expected: str, by_chance: bool = False) -> Callable[[Story], Story]:
    """The story is expected to fail, with `expected` in its message. If it does so only `by_chance`, it may also pass."""

    def mark(story: Story) -> Story:
        story.known_issue = KnownIssue(page, expected, by_chance)
        return story

    return mark
