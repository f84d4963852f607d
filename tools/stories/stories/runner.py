"""The runner's own verdicts."""

from harness import demand, story
from harness.marks import KnownIssue
from harness.verdicts import BROKEN, HELD, NOTHING, judge


@story(seconds=1, cores=1)
def a_mark_excuses_only_the_failure_that_it_names(is_control: bool) -> None:
    """The mark has `by_chance`, so the promise may also hold. Control: a plain mark."""
    issue = KnownIssue("a page", "out of memory", by_chance=not is_control)
    for found, why, fails in [
        (BROKEN, "a node ran out of memory", False),
        (BROKEN, "an answer was wrong", True),
        (NOTHING, "the story ran out of memory", True),
        (HELD, "", is_control),
    ]:
        verdict, _ = judge(issue, found, why)
        demand((verdict == "failed") == fails, f"{found} ({why}) was counted as {verdict}")
