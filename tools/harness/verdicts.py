"""How a story is counted, given what it found and its mark."""

from __future__ import annotations

from .marks import KnownIssue

HELD, BROKEN, NOTHING = "held", "broken", "nothing"


def judge(issue: KnownIssue | None, found: str, why: str) -> tuple[str, str]:
    """Gives the verdict, and what to say of it."""
    if found == NOTHING:
        return "failed", f"it could not be set up, and has shown nothing: {why}"
    if not issue:
        return ("passed", "") if found == HELD else ("failed", why)
    if found == HELD and issue.by_chance:
        return "known issue", f"{issue.page}: it did not show this time"
    if found == HELD:
        return "failed", f"the promise held. If {issue.page} is mended, take the mark off"
    if issue.expected not in why:
        return "failed", f"not in the way that {issue.page} is expected to: {why}"
    return "known issue", f"{issue.page}: {why}"
