"""Tidewater's SDK for Python: services, workflows, a worker to serve them, and clients of the HTTP API."""

from ._client import (
    AsyncClient,
    Client,
    ClientError,
    Conflict,
    Delivery,
    Mismatch,
    NoReply,
    NotFound,
    Rejected,
    RunFailed,
    Status,
    Unavailable,
)
from ._cluster import Cluster
from ._failure import Cancelled, Failure
from ._flow import Chain, Flow, Retry
from ._history import History, RunEvent, RunFilter, Runs, RunSummary, StepRecord
from ._json import BadValue
from ._local import local_cluster
from ._map import FailedItem
from ._plain import PlainStep, current_call
from ._questions import Asked, Question
from ._repairs import Fork, Repaired, Settle
from ._schedules import Schedule, ScheduleSettings
from ._service import Call, Elsewhere, Limit, Limiter, Service, Signal, Step, View, Workflow
from ._state import Counter, Pool, Row, State, Table
from ._streams import Stream, StreamEvent
from ._worker import Refused, Worker, serve

__all__ = [
    "Asked",
    "AsyncClient",
    "BadValue",
    "Call",
    "Cancelled",
    "Chain",
    "Client",
    "ClientError",
    "Cluster",
    "Conflict",
    "Counter",
    "Delivery",
    "Elsewhere",
    "FailedItem",
    "Failure",
    "Flow",
    "Fork",
    "History",
    "Limit",
    "Limiter",
    "Mismatch",
    "NoReply",
    "NotFound",
    "PlainStep",
    "Pool",
    "Question",
    "Refused",
    "Rejected",
    "Repaired",
    "Retry",
    "Row",
    "RunEvent",
    "RunFailed",
    "RunFilter",
    "RunSummary",
    "Runs",
    "Schedule",
    "ScheduleSettings",
    "Service",
    "Settle",
    "Signal",
    "State",
    "Status",
    "Step",
    "StepRecord",
    "Stream",
    "StreamEvent",
    "Table",
    "Unavailable",
    "View",
    "Worker",
    "Workflow",
    "current_call",
    "local_cluster",
    "serve",
]
