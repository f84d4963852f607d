"""Turns the arguments of a plain step into one JSON array, and back.

The array has an item for each parameter, in the order of the signature, so that other languages can read it. Parameters
at the end that were not given are left off, and so a new one with a default fits the runs that are under way.
"""

import functools
import inspect
import typing
from collections.abc import Callable
from inspect import Parameter
from typing import Any

from ._json import BadValue, Codec, Json, LossyValue, deeper, mismatch, taking_whole_floats
from ._values import codec_of

_POSITIONAL = Parameter.POSITIONAL_ONLY, Parameter.POSITIONAL_OR_KEYWORD


def _is_required(parameter: Parameter) -> bool:
    return parameter.default is Parameter.empty and parameter.kind in (*_POSITIONAL, Parameter.KEYWORD_ONLY)


class Arguments:
    """Those of one function. Hints are looked up at their first use."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function, self.signature = function, inspect.signature(function)
        self.parameters = list(self.signature.parameters.values())
        self._least = max((place + 1 for place, it in enumerate(self.parameters) if _is_required(it)), default=0)
        self._positional = sum(it.kind in _POSITIONAL for it in self.parameters)

    @functools.cached_property
    def hints(self) -> tuple[list[Any], Any]:
        """Of each item of the array, and of the result."""
        code = self._function
        while isinstance(code, functools.partial):
            code = code.func
        hints = typing.get_type_hints(code if inspect.isroutine(code) else type(code).__call__)

        def hint_of(parameter: Parameter) -> Any:
            hint = hints.get(parameter.name, Any)
            if parameter.kind is Parameter.VAR_POSITIONAL:
                return tuple[hint, ...]  # type: ignore[valid-type]
            return dict[str, hint] if parameter.kind is Parameter.VAR_KEYWORD else hint  # type: ignore[valid-type]

        return [hint_of(it) for it in self.parameters], hints.get("return", Any)

    def pack(self, positional: tuple[object, ...], named: dict[str, object]) -> tuple[object, ...]:
        """Raises `TypeError` where calling the function would."""
        if not named and self._least <= len(positional) <= self._positional:
            return positional
        bound = self.signature.bind(*positional, **named)
        count = max((place + 1 for place, it in enumerate(self.parameters) if it.name in bound.arguments), default=0)
        bound.apply_defaults()
        return tuple(bound.arguments.values())[:count]

    def unpack(self, values: tuple[Any, ...]) -> tuple[tuple[object, ...], dict[str, object]]:
        positional = values[: self._positional]
        named: dict[str, object] = {}
        for parameter, value in zip(self.parameters[self._positional :], values[self._positional :], strict=False):
            if parameter.kind is Parameter.VAR_POSITIONAL:
                positional += value
            else:
                named.update(value if parameter.kind is Parameter.VAR_KEYWORD else {parameter.name: value})
        return positional, named

    def codec(self, *, writes_unset: bool) -> Codec:
        """No arguments are written as null, which is Rust's `()`."""
        parts = [taking_whole_floats(codec_of(it, writes_unset=writes_unset)) for it in self.hints[0]]

        def read(value: Json) -> object:
            items = [] if value is None else value
            if type(items) is not list:
                raise mismatch("a list of arguments", value)
            if len(items) > len(parts):
                raise LossyValue(f"it has {len(items)} arguments, and the function takes {len(parts)}")
            if len(items) < self._least:
                raise BadValue(f"it has {len(items)} arguments, and the function needs {self._least}")
            values: list[object] = []
            try:
                for part, item in zip(parts, items, strict=False):
                    values.append(part.read(item))
            except BadValue as error:
                raise error.at(self.parameters[len(values)].name) from None
            return tuple(values)

        def write(values: Any, depth: int) -> Json:
            depth, items = deeper(depth), []
            try:
                for part, value in zip(parts, values, strict=False):
                    items.append(part.write(value, depth))
            except BadValue as error:
                raise error.at(self.parameters[len(items)].name) from None
            return items or None

        schemas = [part.schema for part in parts]
        schema = {"type": "array", "prefixItems": schemas, "minItems": self._least, "maxItems": len(parts)}
        return Codec(read, write, schema if self._least else {}, may_vary=any(it.may_vary for it in parts))
