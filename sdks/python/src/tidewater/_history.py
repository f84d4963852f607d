"""What the operator's routes tell of runs. `docs/operating/history.md` describes each field."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any, Literal, TypedDict
from urllib.parse import urlencode

from ._json import Json
from ._service import Workflow

RunState = Literal["running", "cancelling", "paused", "killing", "succeeded", "failed", "cancelled"]

_EPOCH = datetime.fromtimestamp(0, UTC)


class RunFilter(TypedDict, total=False):
    """A run must pass every filter that is given. Its time is that of its end or, until it has one, of its start."""

    id: str
    workflow: Workflow[Any, Any]
    state: RunState | Literal["sleeping", "stuck"]
    ended: bool
    labels: Mapping[str, str]
    since: datetime
    until: datetime


@dataclass(frozen=True)
class RunSummary:
    """One run, as a search finds it."""

    workflow: str
    id: str
    state: RunState
    status: str
    """Its state for people, in the application's words if it has a label `status`."""
    is_sleeping: bool
    is_stuck: bool
    reason: str | None
    waiting_for: tuple[str, ...]
    started: datetime | None
    ended: datetime | None
    labels: Mapping[str, str]
    rollbacks: int
    stuck_steps: tuple[tuple[int, str], ...] = ()
    """The number and the name of each step that an operator may settle."""


class Runs(list[RunSummary]):
    """What a search has found, and why that may not be all."""

    incomplete: bool = False
    """Runs that ended during the search may be missing: thousands did, or a home's clock is over a minute behind."""
    silent: tuple[str, ...] = ()
    """The shards that did not answer. They have no workflow now, but may have runs of an earlier build."""


@dataclass(frozen=True)
class StepRecord:
    """One step of a history. Each try of a retry is a step of its own."""

    name: str
    outcome: Literal["succeeded", "failed", "in_doubt", "not_run", "under_way", "left_running"]
    attempts: int
    error: str | None
    last_call_error: str | None
    child_id: str | None
    sent: datetime | None
    returned: datetime | None
    is_settled: bool = False
    """Its outcome is one that an operator gave it."""
    is_reused: bool = False
    """The run is a fork, and did not send this step."""
    key: str | None = None
    """This and the next two come only with `values=True`. A chain has only its first input and its last result."""
    input: Json = None
    result: Json = None


@dataclass(frozen=True)
class RunEvent:
    """A signal, a timer, a rollback, or anything else in a history that is not a step."""

    kind: str
    what: str
    time: datetime | None


@dataclass(frozen=True)
class History:
    """What a run has done."""

    run: RunSummary
    is_kept: bool
    """False for a run that ended under a version without histories. The rest is then empty."""
    input: Json
    output: Json
    steps: tuple[StepRecord, ...]
    events: tuple[RunEvent, ...]
    no_values: str | None = None
    """Why its steps have no values, though those were asked for."""


def query_of(filters: RunFilter, limit: int, after: str | None) -> str:
    if unknown := filters.keys() - RunFilter.__optional_keys__:
        raise TypeError(f"there is no filter `{min(unknown)}`")
    pairs = [("limit", str(limit)), ("state", filters.get("state", "any"))]
    pairs += [("label", f"{name}:{value}") for name, value in filters.get("labels", {}).items()]
    others = {
        "id": filters.get("id"),
        "workflow": filters["workflow"].name if "workflow" in filters else None,
        "ended": str(filters["ended"]).lower() if "ended" in filters else None,
        "since": filters["since"].astimezone(UTC).isoformat() if "since" in filters else None,
        "until": filters["until"].astimezone(UTC).isoformat() if "until" in filters else None,
        "from": after,
    }
    return urlencode(pairs + [(name, value) for name, value in others.items() if value is not None])


def _time(unix_micros: int | None) -> datetime | None:
    return None if unix_micros is None else _EPOCH + timedelta(microseconds=unix_micros)


def summary_of(run: Json) -> RunSummary:
    return RunSummary(
        workflow=run["workflow"],
        id=run["id"],
        state=run["state"],
        status=run["status"],
        is_sleeping=run.get("sleeping", False),
        is_stuck=run.get("stuck", False),
        reason=run["reason"],
        waiting_for=tuple(run["waiting_for"]),
        started=_time(run["started_unix_micros"]),
        ended=_time(run["ended_unix_micros"]),
        labels=run["labels"],
        rollbacks=run["rollbacks"],
        stuck_steps=tuple((it["position"], it["name"]) for it in run.get("stuck_steps", ())),
    )


def _step_of(step: Json) -> StepRecord:
    return StepRecord(
        name=step["name"],
        outcome=step["outcome"],
        attempts=step["attempts"],
        error=step["error"],
        last_call_error=step["last_call_error"],
        child_id=step.get("child", {}).get("id"),
        sent=_time(step["sent_unix_micros"]),
        returned=_time(step["returned_unix_micros"]),
        is_settled=step.get("settled", False),
        is_reused=step.get("reused", False),
        key=step.get("key"),
        input=step.get("input"),
        result=step.get("result"),
    )


def history_of(run: Json) -> History:
    history = run.get("history", {})
    return History(
        run=summary_of(run),
        is_kept="history" in run,
        input=history.get("input"),
        output=history.get("output"),
        steps=tuple(map(_step_of, history.get("steps", ()))),
        events=tuple(RunEvent(it["kind"], it["what"], _time(it["unix_micros"])) for it in history.get("events", ())),
        no_values=history.get("no_values"),
    )
