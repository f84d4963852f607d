"""Reads the signatures of an application's functions."""

import contextlib
import inspect
import re
import types
import typing
from collections.abc import Callable
from inspect import Parameter
from typing import Any

_PLACEHOLDER = re.compile(r"_*(call|ctx|context|)")
"""A parameter with such a name needs no hint to be given a `Call`."""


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
    yields = inspect.isgeneratorfunction(code) or inspect.isasyncgenfunction(code)
    if count not in allowed or needs_keyword or yields or not (may_block or inspect.iscoroutinefunction(code)):
        raise TypeError(f"`{getattr(code, '__name__', code)}` must be {shape}")
    return count


def behind_wrappers(code: Callable[..., Any], depth: int = 8) -> Callable[..., Any]:
    """The function to which one of the form `(*args, **kwargs)` passes just those, if its source shows that."""
    # The source may be missing, or be a part of a line that cannot be parsed.
    with contextlib.suppress(Exception):
        wrapper = inspect.unwrap(code.__func__ if inspect.ismethod(code) else code)
        rest = next(iter(inspect.signature(wrapper).parameters.values()), None)
        if not depth or not rest or rest.kind is not Parameter.VAR_POSITIONAL:
            return code
        source = inspect.getsource(wrapper)
        names = set(re.findall(rf"(?<![.\w])(?<!def )(\w+)\(\*{rest.name}(?:, \*\*\w+)?\)", source))
        adds_arguments = re.search(rf"\b{rest.name} \+?= |\] = | \|= |\.(setdefault|update)\(", source)
        if len(names) == 1 and not adds_arguments:
            inner = {**wrapper.__globals__, **inspect.getclosurevars(wrapper).nonlocals}[names.pop()]
            if inspect.isfunction(inner) or inspect.ismethod(inner):
                bound = types.MethodType(inner, code.__self__) if inspect.ismethod(code) else inner
                return behind_wrappers(bound, depth - 1)
    return code


def _hint_of(code: Callable[..., Any], place: int) -> Any:
    """It is still text if it cannot be looked up yet."""
    # A hint may name a class that is not defined yet, and `typing` reads no hints of a `partial`.
    with contextlib.suppress(NameError, AttributeError, TypeError):
        return hints_of(code)[0][place]
    written = list(inspect.signature(code).parameters.values())[place].annotation
    return Any if written is Parameter.empty else written


def _names(hint: Any, name: str) -> bool:
    """Whether the hint is the SDK's class of this name, or a union with it."""
    if isinstance(hint, str):
        return name in re.split(r"\W", hint)
    members = typing.get_args(hint) if typing.get_origin(hint) in (typing.Union, types.UnionType) else [hint]
    return any(getattr(it, "__name__", "") == name and it.__module__.startswith(f"{__package__}.") for it in members)


def names_sdk_class(annotation: Any, name: str) -> bool:
    """Likewise for a hint as it was written. As text it may name the application's own class, unless it says whose."""
    return annotation == f"{__package__}.{name}" if isinstance(annotation, str) else _names(annotation, name)


def _refusal(code: Callable[..., Any], parameter: Parameter, name: str) -> TypeError:
    function = getattr(code, "__name__", code)
    return TypeError(
        f"`{parameter.name}`, a parameter of `{function}`, would be given a `{name}`. If it is for that, give it that"
        " hint. A step or a workflow has one input, so pass several values as a dataclass or a tuple"
    )


def check_first(code: Callable[..., Any], name: str) -> None:
    """Refuses a function whose first parameter is not for the SDK's class of this name."""
    hint = _hint_of(code, 0)
    if (
        hint not in (Any, object, "Any", "object")
        and not _names(hint, name)
        and not getattr(hint, "_is_protocol", False)
    ):
        raise _refusal(code, next(iter(inspect.signature(code).parameters.values())), name)


def takes_call(code: Callable[..., Any]) -> bool:
    """Whether the second parameter is for a `Call`, and not a setting that should keep its default."""
    second, hint = list(inspect.signature(code).parameters.values())[1], _hint_of(code, 1)
    if second.kind in (Parameter.VAR_POSITIONAL, Parameter.VAR_KEYWORD) or _names(hint, "Call"):
        return True
    if hint in (Any, object, "Any", "object") and _PLACEHOLDER.fullmatch(second.name):
        return second.default in (Parameter.empty, None)
    if second.default is Parameter.empty:
        raise _refusal(code, second, "Call")
    return _names(type(second.default), "Call")
