"""Refuses a field that may be null, but has another default.

A build that lacks a field drops its null. That is harmless only if the field then reads as null again.
"""

import contextlib
import dataclasses
import types
import typing
from collections.abc import Iterator
from typing import Any


def check_null_defaults(*hints: Any) -> None:
    unseen = list(hints)
    seen: set[object] = set()
    while unseen:
        hint = _unwrapped(unseen.pop())
        if _is_alias(hint):
            unseen += [] if hint in seen else [hint.__value__]
            seen.add(hint)
        kind = typing.get_origin(hint) or hint
        if kind is not typing.Literal:
            unseen += typing.get_args(hint)
        if not isinstance(kind, type) or kind in seen:
            continue
        seen.add(kind)
        for name, field, has_other_default in _fields_of(kind):
            if has_other_default and _takes_null(field):
                raise TypeError(
                    f"`{kind.__name__}.{name}` may be None, so its default must be None: a build that lacks the field"
                    " leaves a None out. Keep the default or the None, but not both"
                )
            unseen.append(field)


def _is_alias(hint: Any) -> bool:
    return type(hint).__name__ == "TypeAliasType"


def _unwrapped(hint: Any) -> Any:
    if typing.get_origin(hint) is typing.Annotated:
        return _unwrapped(typing.get_args(hint)[0])
    return _unwrapped(hint.__supertype__) if isinstance(hint, typing.NewType) else hint


def _takes_null(hint: Any) -> bool:
    if _is_alias(hint := _unwrapped(hint)):
        return _takes_null(hint.__value__)
    if typing.get_origin(hint) in (typing.Union, types.UnionType, typing.Literal):
        return any(map(_takes_null, typing.get_args(hint)))
    return any(hint is it for it in (None, types.NoneType, Any, object))


def _fields_of(kind: Any) -> Iterator[tuple[str, Any, bool]]:
    """Each field's name and hint, and whether it has a default other than `None`."""
    if declared := getattr(kind, "__pydantic_fields__", None) or getattr(kind, "model_fields", None):
        for name, it in declared.items():
            yield name, it.annotation, not it.is_required() and it.default is not None
    elif dataclasses.is_dataclass(kind) or typing.is_typeddict(kind):
        # Inside a model, pydantic may have resolved a local name that is not visible here.
        with contextlib.suppress(NameError):
            fields = getattr(kind, "__dataclass_fields__", {})
            for name, hint in typing.get_type_hints(kind).items():
                yield name, hint, name in fields and _has_other_default(fields[name])


def _has_other_default(field: dataclasses.Field[Any]) -> bool:
    has_value = field.default is not None and field.default is not dataclasses.MISSING
    return has_value or field.default_factory is not dataclasses.MISSING
