"""What a client is told of a schedule. `docs/coding/schedules.md` describes the rules."""

from __future__ import annotations

from dataclasses import dataclass, fields
from datetime import datetime
from typing import Any, Literal, Required, TypedDict

from ._json import Json

Overlap = Literal["skip", "queue", "cancel", "allow"]
Missed = Literal["latest", "all", "skip"]


class ScheduleSettings(TypedDict, total=False):
    """When a schedule starts runs."""

    cron: Required[str]
    """Minute, hour, day, month and day of the week, with seconds in front if there are six."""
    time_zone: str
    """A name from the IANA database. The default is `UTC`."""
    overlap: Overlap
    """What to do at a time when the last run has not ended. The default is `skip`."""
    missed: Missed
    """Which to run of the times that could not be kept to within a minute. The default is `latest`."""


@dataclass(frozen=True)
class Schedule:
    """A schedule, and what it has done."""

    workflow: str
    id: str
    cron: str
    time_zone: str
    input: Any
    """As plain JSON."""
    overlap: Overlap
    missed: Missed
    paused: bool
    next_times: list[datetime]
    queued_runs: list[str]
    """The ids of the runs that wait for an earlier one's end."""
    recent_runs: list[str]
    """The ids of the last ten runs, newest first."""
    runs_started: int
    times_skipped: int
    times_missed: int


def schedule_of(answer: Json) -> Schedule:
    known = {it.name: answer[it.name] for it in fields(Schedule)}
    known["next_times"] = list(map(datetime.fromisoformat, known["next_times"]))
    return Schedule(**known)
