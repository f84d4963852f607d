"""How code refuses, and how refusals and exceptions are told to a node."""

import logging
from typing import TYPE_CHECKING

from ._failure_classes import class_named, data_of, give_data, names_of, register
from ._json import Json

log = logging.getLogger("tidewater")

INTERRUPTIONS = KeyboardInterrupt, GeneratorExit
"""Any other exception is the code's own, even if it is no `Exception`, as an extension's panic is not."""

_LONGEST_REASON = 4096
_DEFAULTS = {"kind": "terminal", "keep_writes": False, "new_key": False, "in_doubt": False}


class Failure(Exception):
    """A refusal by a handler, an effect or a workflow. It is remembered like any result, and stops a chain.

    A `retryable` one is tried again by a step that has a `Retry`. With `keep_writes`, a handler's writes are logged
    although it fails, as for a declined card.

    The next try of an idempotent call has the same idempotency key. Ask for a `new_key` only if the external system has
    said that it did nothing, and would give that key the same refusal again.

    A subclass reaches the workflow, its parent and the client as itself, with its public attributes.
    """

    def __init_subclass__(cls, **options: object) -> None:
        super().__init_subclass__(**options)
        register(cls)

    def __init__(
        self, reason: str, *, retryable: bool = False, keep_writes: bool = False, new_key: bool = False
    ) -> None:
        super().__init__(reason)
        self.reason = str(reason)
        self.kind = "retryable" if retryable else "terminal"
        """One of `terminal`, `retryable`, `defect`, `cancelled`, `over-limit` and `killed`."""
        self.keep_writes = keep_writes
        self.new_key = new_key
        self.in_doubt = False
        """Whether some of the work may have been done all the same."""

    @property
    def class_names(self) -> tuple[str, ...]:
        """The names of the class that was raised and of its bases, even if this program lacks them."""
        names: tuple[str, ...] = vars(self).get("_class_names") or names_of(type(self))
        return names

    if not TYPE_CHECKING:
        # For a subclass with a constructor of its own. A dataclass would take class attributes for defaults.
        def __getattr__(self, name: str) -> object:
            if name == "reason":
                return str(self) or repr(self)
            return _DEFAULTS[name] if name in _DEFAULTS else super().__getattribute__(name)


class Cancelled(Failure):
    """The workflow, or the child that it awaited, was cancelled."""


def defect(reason: str) -> Failure:
    failure = Failure(reason)
    failure.kind = "defect"
    return failure


def from_wire(wire: Json) -> Failure:
    named = wire.get("class")
    kind = Cancelled if wire["kind"] == "cancelled" else (named and class_named(named["names"])) or Failure
    failure: Failure = Exception.__new__(kind, wire["reason"])
    vars(failure).update(_DEFAULTS, kind=wire["kind"], in_doubt=wire.get("in_doubt", False), reason=wire["reason"])
    if named:
        vars(failure)["_class_names"] = tuple(named["names"])
        give_data(failure, named["data"])
    return failure


def to_wire(failure: Failure) -> Json:
    wire: Json = {"kind": failure.kind, "reason": shorten(failure.reason)}
    if failure.in_doubt:
        wire["in_doubt"] = True
    if failure.keep_writes:
        wire["keep_writes"] = True
    if failure.new_key:
        wire["new_key"] = True
    if names := failure.class_names:
        wire["class"] = {"names": names, "data": data_of(failure)}
    return wire


def failure_in(error: BaseException, *, counts_timeouts: bool = False) -> Failure | None:
    """A `TaskGroup` wraps its tasks' failures. The first stands for them all, unless one is another exception."""
    if isinstance(error, BaseExceptionGroup):
        failures = [failure_in(it, counts_timeouts=counts_timeouts) for it in error.exceptions]
        return None if None in failures else failures[0]
    if counts_timeouts and isinstance(error, TimeoutError) and not isinstance(error, Failure):
        return Failure("timed out")
    return error if isinstance(error, Failure) else None


def shorten(reason: str) -> str:
    return reason[:_LONGEST_REASON].encode(errors="replace").decode()


def report(name: str, error: BaseException) -> str:
    """Logs an exception with its traceback, and gives the line that the node shows."""
    log.error("`%s` raised an exception", name, exc_info=error)
    while isinstance(error, BaseExceptionGroup):
        error = next((it for it in error.exceptions if not failure_in(it)), error.exceptions[0])
    try:
        detail = str(error)
    except Exception:
        detail = "(its text cannot be shown)"
    return shorten(f"`{name}` raised {type(error).__name__}: {detail}")
