"""Carries a failure's class and attributes to the code that catches it, which may be in another language.

A class is known by its name alone. Nothing is imported by a name that was sent, and no constructor runs.
"""

import contextlib
import dataclasses
import functools
import logging
import typing
from typing import Any

from ._json import BadValue, Codec, Json
from ._values import codec_of

_OWN = frozenset({"reason", "kind", "keep_writes", "new_key", "in_doubt", "class_names", "args"})

_by_name: dict[str, dict[tuple[str, str], type]] = {}
"""The application's subclasses of `Failure`, by their names, and then by where each is defined."""


def register(kind: type[Exception]) -> None:
    if not kind.__module__.startswith(f"{__package__}."):
        _by_name.setdefault(kind.__name__, {})[kind.__module__, kind.__qualname__] = kind


def names_of(kind: type[BaseException]) -> tuple[str, ...]:
    """Most specific first, without the SDK's classes and those that every exception has."""
    bases = (it for it in kind.__mro__ if issubclass(it, BaseException) and it not in (Exception, BaseException))
    return tuple(dict.fromkeys(it.__name__ for it in bases if not it.__module__.startswith(f"{__package__}.")))


@functools.cache
def _all_of(kinds: tuple[type, ...]) -> type:
    """Where two modules use one name, a failure is an instance of both classes."""
    if len(kinds) > 1:
        with contextlib.suppress(TypeError):
            bases = tuple(sorted(kinds, key=lambda it: -len(it.__mro__)))
            return type(kinds[0].__name__, bases, {"__module__": __name__})
    return kinds[-1]


def class_named(names: list[str]) -> type[Any] | None:
    """The most specific that this program has."""
    return next((_all_of(tuple(_by_name[name].values())) for name in names if name in _by_name), None)


@functools.cache
def _codec(kind: type, name: str) -> Codec:
    try:
        return codec_of(typing.get_type_hints(kind).get(name, Any), keeps_fields=False, writes_unset=True)
    except (NameError, TypeError):
        return codec_of(Any)


def _is_data(name: str) -> bool:
    return name not in _OWN and not name.startswith("_")


def data_of(failure: Exception) -> Json:
    """Its public attributes, on top of any data that it came with."""
    kind: type = type(failure)
    fields = [it.name for it in dataclasses.fields(kind)] if dataclasses.is_dataclass(kind) else []
    received, data = vars(failure).get("_data"), {}
    for name in filter(_is_data, [*fields, *vars(failure)]):
        try:
            data[name] = _codec(kind, name).write(getattr(failure, name, None), 2)
        except BadValue as error:
            if not (isinstance(received, dict) and name in received):
                logging.getLogger("tidewater").warning("`%s.%s` is left out: %s", kind.__name__, name, error)
    return received | data if isinstance(received, dict) else data or received


def give_data(failure: Exception, data: Json) -> None:
    """A field that does not fit its hint stays plain JSON, since the failure must be raised all the same."""
    kind: type = type(failure)
    vars(failure)["_data"] = data
    for name in filter(_is_data, data if isinstance(data, dict) else ()):
        value = data[name]
        with contextlib.suppress(BadValue):
            value = _codec(kind, name).read(value)
        if not callable(getattr(kind, name, None)):
            with contextlib.suppress(AttributeError):
                object.__setattr__(failure, name, value)
