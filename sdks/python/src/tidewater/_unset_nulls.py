"""Leaves out the nulls of a model's unset fields, so that a reader with the same type finds them unset.

A null that a factory or a setting has made is kept, since the reader might make something else.
"""

from collections.abc import Callable, Container
from typing import Any

import pydantic

from ._field_defaults import has_computed_default
from ._json import Json
from ._models import fields_of, parts_of, unwrapped


def without_unset_nulls(written: Json, value: Any, reads_back: Callable[[Json], bool]) -> Json:
    """Gives `written` itself, or shorter JSON that reads back the same.

    A class keeps its nulls if the value needs them for that, as a member of a union may.
    """
    found: dict[type, None] = {}
    shortest = _without(written, value, (), found)
    if found and reads_back(shortest):
        return shortest
    keeping, shortest = set(found), written
    for kind in found:
        if reads_back(shorter := _without(written, value, keeping - {kind}, {})):
            keeping.remove(kind)
            shortest = shorter
    return shortest


def _without(written: Json, value: Any, keeping: Container[type], found: dict[type, None]) -> Json:
    """Notes in `found` each class that has lost a null."""
    value = unwrapped(value)
    # Equal members of a set must be the same JSON, or its order would differ.
    if type(written) not in (list, dict) or isinstance(value, set | frozenset):
        return written
    items = written if type(written) is list else written.values()
    parts = [_without(item, part, keeping, found) for item, part in zip(items, parts_of(value, written), strict=True)]
    if type(written) is list:
        return parts
    shorter = dict(zip(written, parts, strict=True))
    if isinstance(value, pydantic.BaseModel) and type(value) not in keeping:
        for name, field in fields_of(value.__class__).items():
            is_unset_null = field.attribute not in value.model_fields_set and shorter.get(name, True) is None
            if is_unset_null and field.default is None and not has_computed_default(value.__class__, field.attribute):
                del shorter[name]
                found[type(value)] = None
    return shorter
