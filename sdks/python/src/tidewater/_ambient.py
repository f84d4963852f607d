"""Gives a workflow the flow's time and random numbers where it asks the standard library for the real ones.

A replay could not repeat the real ones. Each such function is replaced for the whole process, by one that calls the
original unless a workflow's code is running on this thread. What is meant for secrets raises there instead.
"""

import asyncio
import contextlib
import datetime
import gc
import hashlib
import os
import random
import sys
import time
import types
from collections import Counter
from collections.abc import Callable
from typing import Any

_running_loop = asyncio._get_running_loop
_DATE, _DATETIME = datetime.date, datetime.datetime
# These draw on behalf of their callers.
_GO_BETWEENS = frozenset({"random", "secrets", "uuid", __name__})
_OWN = ""
"""Stands for the application among the names of packages."""

_replacements: dict[tuple[int, str], object] = {}
"""By the owner and the name of each built-in function."""


class Ambient:
    """One run's clock, and its draws by other means than the flow."""

    def __init__(self, seed: str, time_ms: int) -> None:
        self.seed, self.time_ms = seed, time_ms
        self.package = ""
        """That of the workflow. It is the application's, wherever it is installed."""
        self.is_suspended = False
        self.other_draws: Counter[str] | None = None
        """By package, so that a library which draws only now and then, as a tracer does, shifts nobody else's."""

    def count_other_draws(self) -> int:
        return self.other_draws[_OWN] if self.other_draws else 0

    def draw_bytes(self, package: str, size: int) -> bytes:
        self.other_draws = self.other_draws or Counter()
        self.other_draws[package] += 1
        return hashlib.shake_256(f"{self.seed}:{package}:{self.other_draws[package]}".encode()).digest(size)

    def draw_bits(self, package: str, count: int) -> int:
        return int.from_bytes(self.draw_bytes(package, (count + 7) // 8)) >> (-count % 8)

    def now(self, kind: type[datetime.datetime], tz: datetime.tzinfo | None = None) -> datetime.datetime:
        return kind.fromtimestamp(self.time_ms // 1000, tz).replace(microsecond=self.time_ms % 1000 * 1000)


def _asking_package(run: Ambient) -> str | None:
    """`None` for the callers that get real values: the SDK, an import, and the standard library, as when it logs."""
    frame = sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    package: str = frame.f_globals.get("__name__", "").partition(".")[0]
    if frame.f_code.co_name == "<module>" or run.is_suspended:
        return None
    if package == run.package:
        return _OWN
    if package in sys.stdlib_module_names or package == __package__:
        return None
    return package if "-packages" in frame.f_code.co_filename else _OWN


def _guarded(real: Callable[..., Any], stand_in: Callable[..., Any], *, for_libraries: bool = True) -> Any:
    def guarded(*arguments: Any, **options: Any) -> Any:
        run = _running_loop()
        if isinstance(run, Ambient):
            package = _asking_package(run)
            if package is not None and (for_libraries or package == _OWN):
                return stand_in(run, package, *arguments, **options)
        return real(*arguments, **options)

    guarded.__name__ = guarded.__qualname__ = real.__name__
    return guarded


def _replace(owner: object, name: str, stand_in: Callable[..., Any], *, for_libraries: bool = True) -> None:
    real = getattr(owner, name)
    # Like a built-in function, it must not become a method where a class keeps it.
    guarded = staticmethod(_guarded(real, stand_in, for_libraries=for_libraries))
    setattr(owner, name, guarded)
    if isinstance(real, types.BuiltinFunctionType):
        _replacements[id(real.__self__), real.__name__] = guarded


def _replace_class_method(kind: type, name: str, stand_in: Callable[..., Any]) -> None:
    """A built-in class refuses `setattr`, so this writes to its dictionary, and has the interpreter drop its caches."""
    import ctypes

    note_change, real = ctypes.pythonapi.PyType_Modified, vars(kind)[name]
    gc.get_referents(vars(kind))[0][name] = classmethod(_guarded(real, stand_in))
    note_change(ctypes.py_object(kind))
    _replacements[id(kind), name] = getattr(kind, name)


def _replace_clocks() -> None:
    gmtime, localtime, ctime, asctime, strftime = time.gmtime, time.localtime, time.ctime, time.asctime, time.strftime

    def seconds(run: Ambient, given: float | None = None) -> float:
        return run.time_ms / 1000 if given is None else given

    for name in "time", "monotonic", "perf_counter":
        # A library may compare two readings of a steady clock, of which only one was made in a workflow.
        _replace(time, name, lambda run, _: seconds(run), for_libraries=name == "time")
        _replace(time, f"{name}_ns", lambda run, _: run.time_ms * 1_000_000, for_libraries=name == "time")
    _replace(time, "gmtime", lambda run, _, given=None: gmtime(seconds(run, given)))
    _replace(time, "localtime", lambda run, _, given=None: localtime(seconds(run, given)))
    _replace(time, "ctime", lambda run, _, given=None: ctime(seconds(run, given)))
    _replace(time, "asctime", lambda run, _, given=None: asctime(given or localtime(seconds(run))))
    _replace(time, "strftime", lambda run, _, form, given=None: strftime(form, given or localtime(seconds(run))))
    # Some builds of Python lack ctypes.
    with contextlib.suppress(ImportError, AttributeError):
        _replace_class_method(_DATETIME, "now", lambda run, _, kind, tz=None: run.now(kind, tz))
        _replace_class_method(
            _DATETIME, "utcnow", lambda run, _, kind: run.now(kind, datetime.UTC).replace(tzinfo=None)
        )
        _replace_class_method(_DATE, "today", lambda run, _, kind: kind.fromtimestamp(seconds(run)))


def _bytes_for_a_uuid(run: Ambient, package: str, size: int) -> bytes:
    if sys._getframe(2).f_globals.get("__name__") != "uuid":
        raise RuntimeError("a workflow cannot make a secret, since no replay could repeat it. Make it in a handler")
    return run.draw_bytes(package, size)


class _SharedGenerator(random.Random):
    """`gauss` draws two values, and keeps one for the next caller. A workflow neither takes nor leaves that one."""

    @property
    def gauss_next(self) -> float | None:
        return None if isinstance(_running_loop(), Ambient) else vars(self).get("gauss_next")

    @gauss_next.setter
    def gauss_next(self, spare: float | None) -> None:
        if not isinstance(_running_loop(), Ambient):
            vars(self)["gauss_next"] = spare


def _replace_draws() -> None:
    random._inst.__class__ = _SharedGenerator
    # The module's other functions are methods of this object, and call these two.
    for owner in random._inst, random:
        _replace(owner, "random", lambda run, package: run.draw_bits(package, 53) / (1 << 53))
        _replace(owner, "getrandbits", Ambient.draw_bits)
    _replace(os, "urandom", _bytes_for_a_uuid)
    _replace(random, "_urandom", _bytes_for_a_uuid)
    seed = random.Random.seed

    def seed_from_flow(run: Ambient, package: str, generator: random.Random, a: Any = None, version: int = 2) -> None:
        seed(generator, run.draw_bytes(package, 32) if a is None else a, version)

    random.Random.seed = _guarded(seed, seed_from_flow)  # type: ignore[method-assign]


def _is_exempt(module: object) -> bool:
    package = str(module).partition(".")[0]
    return package in sys.stdlib_module_names or package == __package__


def _replacement_of(value: object) -> object:
    if type(value) is not types.BuiltinFunctionType:
        return value
    return _replacements.get((id(value.__self__), value.__name__), value)


def _replace_among(names: dict[str, Any]) -> None:
    for name, value in list(names.items()):
        if (replacement := _replacement_of(value)) is not value:
            names[name] = replacement


def _replace_imported_names() -> None:
    """For `from time import time`, in the modules that have been imported already."""
    for name, module in list(sys.modules.items()):
        if type(module) is types.ModuleType and not _is_exempt(name):
            _replace_among(vars(module))


def _replace_stored_functions() -> None:
    """For a parameter's default and a closure, which is where a dataclass keeps its `default_factory`."""
    for function in gc.get_objects():
        if type(function) is not types.FunctionType or _is_exempt(function.__module__):
            continue
        if any(_replacement_of(it) is not it for it in function.__defaults__ or ()):
            function.__defaults__ = tuple(map(_replacement_of, function.__defaults__ or ()))
        _replace_among(function.__kwdefaults__ or {})
        for cell in function.__closure__ or ():
            # A cell may be empty.
            with contextlib.suppress(ValueError):
                if (replacement := _replacement_of(value := cell.cell_contents)) is not value:
                    cell.cell_contents = replacement


def replace_clocks_and_draws() -> None:
    """Does so once."""
    if not _replacements:
        _replace_clocks()
        _replace_draws()
        _replace_imported_names()
        _replace_stored_functions()
