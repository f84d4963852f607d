"""Reads the signatures of an application's functions."""

import contextlib
import inspect
import re
import typing
from collections.abc import Callable
from inspect import Parameter
from typing import Any


def hints_of(code: Callable[..., Any]) -> tuple[list[Any], Any]:
    """The types of a function's parameters and of its result."""
    hints = typing.get_type_hints(code)
    return [hints.get(name, Any) for name in inspect.signature(code).parameters], hints.get("return", Any)


def arity_of(code: Callable[..., Any], shape: str, allowed: tuple[int, ...], *, may_block: bool = False) -> int:
    """How many arguments the function is to be given. Its keyword-only parameters keep their defaults."""
    parameters = inspect.signature(code).parameters.values()
    kinds = [it.kind for it in parameters if it.kind is not Parameter.KEYWORD_ONLY]
    # A wrapper of the form `(*args, **kwargs)` is given two.
    count = len(kinds) - (Parameter.VAR_KEYWORD in kinds and Parameter.VAR_POSITIONAL not in kinds)
    needs_keyword = any(it.kind is Parameter.KEYWORD_ONLY and it.default is Parameter.empty for it in parameters)
    if count not in allowed or needs_keyword or not (may_block or inspect.iscoroutinefunction(code)):
        raise TypeError(f"`{getattr(code, '__name__', code)}` must be {shape}")
    return count


def takes_second(code: Callable[..., Any], kind: type) -> bool:
    """Whether the second parameter is for an instance of `kind`, and not a setting that should keep its default."""
    second = list(inspect.signature(code).parameters.values())[1]
    hint = Any if second.annotation is Parameter.empty else second.annotation
    # The input's hint may name a class that is defined further down.
    with contextlib.suppress(NameError):
        hint = hints_of(code)[0][1]
    if second.default is Parameter.empty:
        if hint in (bool, int, float, str, list, dict):
            raise TypeError(f"`{second.name}`, the second parameter of `{code.__name__}`, must be a `{kind.__name__}`")
        return True
    if hint in (Any, object):
        return second.default is None or isinstance(second.default, kind)
    return kind in (hint, *typing.get_args(hint)) or (isinstance(hint, str) and kind.__name__ in re.split(r"\W", hint))
