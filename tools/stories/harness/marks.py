"""How a story is declared, how it says that a promise is broken, and how an open bug is marked."""

from dataclasses import dataclass
from typing import Callable

STORIES = {}


class Broken(Exception):
    """The system has broken a promise. Any other exception means that the story has shown nothing."""


def demand(is_kept, otherwise):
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
    needs: tuple
    known_issue: KnownIssue = None

    @property
    def time_limit(self):
        return 2 * self.seconds + 120


def story(seconds, cores=2, needs=()):
    """Declares a function of one argument, which says whether to tell the control: the same story without the bug's cause.

    It usually takes at most `seconds`, gets `cores` to itself, and `needs` these commands.
    """

    def declare(tell):
        assert tell.__name__ not in STORIES, f"two stories are named {tell.__name__}"
        STORIES[tell.__name__] = Story(tell.__name__, tell, seconds, cores, tuple(needs))
        return STORIES[tell.__name__]

    return declare


def known_issue(page, expected, by_chance=False):
    """The story is expected to fail, with `expected` in its message. If it does so only `by_chance`, it may also pass."""

    def mark(story):
        story.known_issue = KnownIssue(page, expected, by_chance)
        return story

    return mark
