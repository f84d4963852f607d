"""Proves once for each type that its values come back as they were written, so that no value need be read back."""

import dataclasses
import inspect
import itertools
import keyword
import types
from typing import Any

from ._json import Codec

# These settings of a model change nothing for a value that has exactly its fields.
_PLAIN_SETTINGS = ("extra", "forbid"), ("extra", "ignore"), ("frozen", True), ("frozen", False)
_MODELS_METHODS = "model_dump", "model_validate_json", "__get_pydantic_core_schema__", "__getattribute__", "__new__"


def only_stores_its_fields(kind: Any) -> bool:
    """Whether making this dataclass, and reading its fields, runs none of the application's code."""
    fields = dataclasses.fields(kind)
    attributes = [inspect.getattr_static(kind, it.name, None) for it in fields]
    setters = [vars(kind).get("__init__"), *([] if kind.__setattr__ is object.__setattr__ else [kind.__setattr__])]
    has_no_metaclass = bool(type(kind) is type)
    return (
        has_no_metaclass
        and kind.__new__ is object.__new__
        and kind.__getattribute__ is object.__getattribute__
        and kind.__dataclass_params__.init
        and not hasattr(kind, "__post_init__")
        and len(kind.__dataclass_fields__) == len(fields)
        and all(map(_is_made_by_dataclass, setters))
        and all(type(it) is types.MemberDescriptorType or not hasattr(it, "__get__") for it in attributes)
    )


def _is_made_by_dataclass(method: Any) -> bool:
    """`dataclasses` defines its methods inside a function of this name."""
    return hasattr(method, "__code__") and method.__code__.co_qualname.startswith("__create_fn__.")


def is_plain_model(kind: Any) -> bool:
    """Whether a pydantic model has only fields: no validators, serializers, aliases, constraints or own methods."""
    hooks = kind.__pydantic_decorators__
    own_classes = [it for it in kind.__mro__[:-1] if it.__module__.partition(".")[0] not in ("pydantic", "typing")]
    return (
        not any(getattr(hooks, it.name) for it in dataclasses.fields(hooks))
        and not (kind.__pydantic_custom_init__ or kind.__pydantic_post_init__ or kind.__pydantic_root_model__)
        and not any(name in vars(it) for it in own_classes for name in _MODELS_METHODS)
        and all(setting in _PLAIN_SETTINGS for setting in kind.model_config.items())
        and all(name.isidentifier() and not keyword.iskeyword(name) for name in kind.model_fields)
        and all(map(_is_plain_field, kind.model_fields.values()))
    )


def _is_plain_field(field: Any) -> bool:
    settings = "metadata alias validation_alias serialization_alias discriminator exclude exclude_if deprecated"
    return field.default_factory in (None, list, dict) and not any(getattr(field, it, None) for it in settings.split())


def are_told_apart(members: list[Codec]) -> bool:
    """Whether each is a record that demands a field which each other one lacks."""
    return all(it.record for it in members) and all(
        set(one.schema["required"]) - other.schema["properties"].keys()
        for one, other in itertools.permutations(members, 2)
    )
