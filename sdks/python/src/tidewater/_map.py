"""Asks for a map, and reads its failures. The node divides the items, bounds them and paces them."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from ._failure import Failure, defect, from_wire
from ._json import BadValue, Json, text
from ._service import Step, Workflow, checked_count

Item = TypeVar("Item")


@dataclass(frozen=True, slots=True)
class FailedItem(Generic[Item]):
    """An item of a map that has failed."""

    index: int
    """Its place among the items, from 0."""
    item: Item
    failure: Failure


def map_details(
    step: Any, items: list[Any], key: Callable[[Any], str] | None, concurrency: int, retry: Json
) -> tuple[Json, ...]:
    """What the command has after its flags."""
    deadline_ms, inputs = None, items
    if isinstance(step, Step):
        if not callable(key):
            raise TypeError(f"`{step.name}` needs a key for each item. Write `key=lambda item: ...`")
    elif not isinstance(step, Workflow) and not hasattr(step, "_chain"):
        raise TypeError(f"{step!r} is no step or workflow. Declare it in a service, as with `@service.step`")
    elif key is not None:
        raise TypeError(f"`{step.name}` is no handler or effect, so leave `key` out")
    elif isinstance(step, Workflow):
        if retry:
            raise TypeError(f"a map cannot retry the workflow `{step.name}`. Retry inside that")
    elif step._undo:
        raise TypeError(f"a map runs no undos, and `{step.name}` has one. Map a workflow that calls it")
    else:
        retry, deadline_ms, step = retry or step._retry, step._deadline_ms, step._step
        inputs = [step.arguments.pack((item,), {}) for item in items]
    keys = [key(item) for item in items] if key else []
    if any(type(it) is not str for it in keys):
        raise TypeError(f"the `key` of a map of `{step.name}` must give a str")
    try:
        written = [step._input.write(it, 0) for it in inputs]
    except BadValue as error:
        raise defect(f"cannot write an item for `{step.name}`: {error}") from error
    return step.name, written, [text(it) for it in keys], checked_count("concurrency", concurrency), retry, deadline_ms


def failed_items(result: Json, items: list[Item]) -> list[FailedItem[Item]]:
    failed = [FailedItem(index, items[index], from_wire(wire)) for wire, indexes in result for index in indexes]
    return sorted(failed, key=lambda it: it.index)
