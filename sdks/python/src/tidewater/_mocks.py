"""Puts mocks in the place of steps' code, and refuses any that could not take effect.

A service holds each function from its registration on, so `mock.patch` of that function's name would change nothing,
and the real one would run. Each attempt therefore looks up the name first.
"""

import inspect
import sys
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any, TypeAlias
from unittest.mock import NonCallableMock

from ._calls import make_call
from ._parameters import arity_of
from ._plain import PlainStep, define
from ._service import Code, Definition, Service, Step, _outside

Mockable: TypeAlias = Step[Any, Any] | PlainStep[..., Any]
Mock: TypeAlias = Callable[..., Any] | tuple[Callable[..., Any], Callable[..., Any]]
"""It is called as the step's own function is. An at-most-once effect needs two: for `call`, and for `resolve`."""

_PARTS = "call", "resolve", "code"


def declared_in(step: object) -> Step[Any, Any]:
    declared = step._step if isinstance(step, PlainStep) else step
    if not isinstance(declared, Step):
        raise TypeError(
            f"{step!r} is no step. Name what `step`, `handler`, `idempotent` or `at_most_once` has returned"
        )
    return declared


def stand_ins(services: Iterable[Service], steps: Iterable[Mockable]) -> list[Service]:
    """Services for the mocked steps that other programs hold."""
    known = {service.name for service in services}
    made: dict[str, Service] = {}
    for step in steps:
        declared = declared_in(step)
        if declared.service in known or not declared._is_elsewhere:
            continue
        service = made.setdefault(declared.service, Service(declared.service))
        if isinstance(step, PlainStep):
            define(service, step, None, None)
        else:
            name = declared.name.partition("/")[2]
            service.idempotent(name, call=lambda _: None)
            service._definitions[declared.name].declared = declared
    return list(made.values())


class _Patches:
    """The modules' variables that have one function's name."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function, self._name = function, getattr(function, "__qualname__", "")
        modules = [
            it for name, it in list(sys.modules.items()) if name.partition(".")[0] not in sys.stdlib_module_names
        ]
        self._places = [
            variables
            for variables in (getattr(module, "__dict__", {}) for module in modules)
            if (found := variables.get(self._name)) is function
            or isinstance(found, NonCallableMock)
            or (found is not None and variables.get("__name__") == getattr(function, "__module__", None))
        ]

    def current(self) -> Callable[..., Any] | None:
        return next(filter(self._is_mock, (variables.get(self._name) for variables in self._places)), None)

    def _is_mock(self, found: Any) -> bool:
        """A module may itself give the name to the step, to a wrapper, or to a second function."""
        if isinstance(found, NonCallableMock) or isinstance(getattr(found, "mock", None), NonCallableMock):
            return True
        is_its_own = getattr(found, "__module__", None) == self._function.__module__ and (
            getattr(found, "__qualname__", None) == self._name
        )
        return inspect.isroutine(found) and not is_its_own


class Mocks:
    """Those of one test's services."""

    def __init__(self, services: Iterable[Service], mocks: Mapping[Mockable, Mock]) -> None:
        self._definitions = {name: it for service in services for name, it in service._definitions.items()}
        self.current: dict[str, dict[str, Code]] = {}
        for step, mock in mocks.items():
            name, parts = self.checked(step, mock)
            self.current[name] = parts

    def checked(self, step: Mockable, mock: Mock) -> tuple[str, dict[str, Code]]:
        """Gives the step's name, and the code for each part of it that the mock replaces."""
        declared = declared_in(step)
        name, definition = declared.name, self._definitions.get(declared.name)
        if definition is None or definition.section == "workflows":
            advice = "Give it in `mocks=`" if declared._is_elsewhere else "Pass its service too"
            raise ValueError(f"a mock of `{name}` could not take effect, since no service here has that step. {advice}")
        if definition.resolve and not (isinstance(mock, tuple) and len(mock) == 2):
            raise TypeError(f"the real `resolve` of `{name}` would run after a crash. Give a pair: `(call, resolve)`")
        functions = mock if definition.resolve and isinstance(mock, tuple) else (mock,)
        parts = ("call", "resolve") if definition.call else ("code",)
        return name, {part: _code_of(definition, part, it) for part, it in zip(parts, functions, strict=False)}

    def wrap(self, definition: Definition) -> Definition:
        if definition.section == "workflows":
            return definition
        parts: dict[str, Any] = {part: self._mockable(definition, part) for part in _PARTS if getattr(definition, part)}
        return replace(definition, **parts)

    def _mockable(self, definition: Definition, part: str) -> Code:
        own: Code = getattr(definition, part)
        name, patches = (
            definition.declared.name,
            _Patches(definition.plain._function if definition.plain else own.function),
        )

        async def run(*arguments: object) -> object:
            code = self.current.get(name, {}).get(part)
            if code is None:
                patch = patches.current()
                code = _code_of(definition, part, patch) if patch else own
            if part != "code":
                return await make_call(code, arguments[: code.arity])
            result = code.function(*arguments[: code.arity])
            return await result if inspect.isawaitable(result) else result

        # A mock may want the `Call`, though the function itself does not.
        return Code(run, own.arity if part == "code" else 2)


def _code_of(definition: Definition, part: str, mock: object) -> Code:
    name, own = definition.declared.name, getattr(definition, part)
    if not callable(mock):
        raise TypeError(f"the mock of `{name}` must be a function, such as `lambda *_: {mock!r}`")
    try:
        if plain := definition.plain:
            required = [it for it in plain._step.arguments.parameters if it.default is it.empty]
            positional = [None for it in required if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD)]
            inspect.signature(mock).bind(
                *positional, **{it.name: None for it in required if it.kind is it.KEYWORD_ONLY}
            )
            return plain._code(mock)
        if isinstance(mock, NonCallableMock):
            return Code(mock, own.arity)
        if part != "code":
            return _outside(mock)
        return Code(mock, arity_of(mock, f"a function of {own.arity} arguments", (own.arity,), may_block=True))
    except TypeError as error:
        raise TypeError(f"the mock of `{name}` cannot be called as the step's own function is: {error}") from None
