"""What an operator can do to runs. `docs/operating/repair.md` has the rules, which are all the cluster's."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

from ._json import Json, dumps
from ._service import Step

_NO_RESULT: Any = object()


@dataclass(frozen=True)
class Settle:
    """Gives a stuck step a `result` or a `failure`, unless the step gets its own outcome first."""

    step: Step[Any, Any] | str | int
    """The step, its name as `service/name`, or its number in the run's history."""
    result: Any = field(default=_NO_RESULT, kw_only=True)
    """A value of the step's output type, or JSON if the step is given by its name or number."""
    failure: str | None = field(default=None, kw_only=True)
    in_doubt: bool = field(default=False, kw_only=True)
    """With a failure: the step may have acted, and the run's ending is to say so."""

    def __post_init__(self) -> None:
        if (self.result is _NO_RESULT) == (self.failure is None):
            raise TypeError("give either `result=` or `failure=`")


@dataclass(frozen=True, kw_only=True)
class Fork:
    """Runs an ended run again under a new id, with the results of the steps that still stand."""

    from_step: int | None = None
    """The first step to run again. Without it, only the steps that were undone and those that ended the run do."""
    undone: Sequence[int] | None = None
    """All the steps that are undone. A refusal says when this is needed."""


Repair: TypeAlias = Settle | Fork | Literal["retry", "cancel", "kill"]


@dataclass(frozen=True)
class Repaired:
    """What came of the repair of one run."""

    workflow: str
    id: str
    outcome: Literal["done", "ended", "refused", "unknown"]
    """`ended` means that the run was over. After `unknown`, it is safe to ask again."""
    fork: str | None
    """The id of its fork."""
    reason: str | None


def request_of(repair: Repair) -> tuple[str, str | None]:
    """The last segment of its route, and its body."""
    if isinstance(repair, Fork):
        undone = None if repair.undone is None else list(repair.undone)
        return "fork", dumps({"from_step": repair.from_step, "undone": undone})
    if isinstance(repair, Settle):
        return "settle", dumps(_settlement_of(repair))
    if repair not in ("retry", "cancel", "kill"):
        raise TypeError('a repair is "retry", "cancel", "kill", a `Settle` or a `Fork`')
    return repair, None


def _settlement_of(settle: Settle) -> Json:
    step = settle.step
    body: dict[str, Json] = {"step": step if isinstance(step, str | int) else step.name, "in_doubt": settle.in_doubt}
    if settle.failure is not None:
        return body | {"failure": settle.failure}
    is_typed = not isinstance(step, str | int)
    return body | {"result": step._output.write(settle.result, 0) if is_typed else settle.result}  # type: ignore[union-attr]


def repaired_of(run: Json) -> Repaired:
    return Repaired(run["workflow"], run["id"], run["outcome"], run.get("fork"), run.get("reason"))
