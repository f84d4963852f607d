"""Tells which defaults of a dataclass need a copy for each reading, and which may stand in a manifest."""

import ast
import contextlib
import dataclasses
import decimal
import enum
import functools
import inspect
import sys
import textwrap
import uuid
from typing import Any

from ._json import Codec, Json


def can_be_changed(value: Any) -> bool:
    if dataclasses.is_dataclass(type(value)):
        return not value.__dataclass_params__.frozen or any(map(can_be_changed, _fields_of(value)))
    if isinstance(value, tuple):
        return any(map(can_be_changed, value))
    return isinstance(value, list | dict | set) or hasattr(value, "model_validate_json")


def described_default(kind: type, field: dataclasses.Field[Any], codec: Codec) -> Json:
    """By this, a node tells that a replay has left a new field as it is.

    A default that the source does not spell out may be a host's name, a time or a secret. It is not described,
    since every process of one build must have the same manifest.
    """
    with contextlib.suppress(Exception):
        default = field.default_factory() if callable(field.default_factory) else field.default
        if is_spelled_out(default, kind):
            return codec.write(default, 0)
    return None


def is_spelled_out(value: Any, kind: type) -> bool:
    if value is None or isinstance(value, bool | enum.Enum):
        return True
    if dataclasses.is_dataclass(value):
        value = _fields_of(value)
    if isinstance(value, dict | list | tuple | set | frozenset):
        return all(is_spelled_out(it, kind) for it in (value.items() if isinstance(value, dict) else value))
    if isinstance(value, decimal.Decimal | uuid.UUID | int | float):
        value = str(value)
    return isinstance(value, str) and any(value.lstrip("-") in _literals_in(it.__module__) for it in kind.__mro__)


@functools.cache
def has_computed_default(kind: type, name: str) -> bool:
    """Whether the class's source gives this field a default that is no literal, such as a setting."""
    # The source may be missing, or have a string that cannot be dedented.
    with contextlib.suppress(Exception):
        owner = next(it for it in kind.__mro__ if name in inspect.get_annotations(it))
        declaration: Any = ast.parse(textwrap.dedent(inspect.getsource(owner))).body[0]
        for it in declaration.body:
            if isinstance(it, ast.AnnAssign) and getattr(it.target, "id", None) == name:
                given = [it.value] if it.value else []
                if isinstance(it.value, ast.Call) and ast.unparse(it.value.func).endswith("Field"):
                    given = [*it.value.args, *(word.value for word in it.value.keywords if word.arg == "default")]
                return not all(isinstance(default, ast.Constant) for default in given)
    return False


def _fields_of(value: Any) -> list[object]:
    return [getattr(value, field.name) for field in dataclasses.fields(value)]


@functools.cache
def _literals_in(module: str) -> frozenset[str]:
    with contextlib.suppress(KeyError, OSError, SyntaxError, TypeError):
        nodes = ast.walk(ast.parse(inspect.getsource(sys.modules[module])))
        return frozenset(str(it.value).lstrip("-") for it in nodes if isinstance(it, ast.Constant))
    return frozenset()
