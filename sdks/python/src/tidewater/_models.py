"""Converts pydantic models, through their own methods alone, so that pydantic is optional."""

from typing import Any

from ._json import BadValue, Codec, Json, LossyValue, dropped, dumps, mismatch, plain, retired_in, sort_set

_EXACT_IN_A_FLOAT = 2**53


def model_codec(kind: Any, *, keeps_fields: bool) -> Codec:
    schema = {"$id": f"urn:tidewater:{kind.__name__}"} | kind.model_json_schema()
    has_sets = "uniqueItems" in dumps(schema)

    validate = kind.model_validate_json

    def dump(value: Any) -> Json:
        return value.model_dump(mode="json", by_alias=True, round_trip=True, warnings="error")

    def read(value: Json) -> object:
        try:
            model = validate(dumps(value))
            rewritten = dump(model) if keeps_fields else value
        except Exception as error:
            raise BadValue(str(error)) from error
        if rewritten != value:
            _check_kept(value, rewritten, model)
        return model

    def write(value: object, depth: int) -> Json:
        if value.__class__ is not kind:
            raise mismatch(kind.__name__, value)
        try:
            written = plain(dump(value), depth)
            is_same = validate(dumps(written)) == value
        except Exception as error:
            raise BadValue(str(error)) from error
        if not is_same:
            raise BadValue(f"this {kind.__name__} would come back as another value")
        return _sort_sets(written, value) if has_sets else written

    return Codec(read, write, schema)


def _check_kept(before: Json, after: Json, model: object) -> None:
    """Raises if `after`, which `model` wrote, lacks something of `before`, which it read."""
    if type(before) is dict and type(after) is dict:
        for name, item in before.items():
            if name in after:
                try:
                    _check_kept(item, after[name], _part(model, name))
                except BadValue as error:
                    raise error.at(name) from None
            elif item is not None and name not in retired_in(type(model)):
                raise dropped(type(model), name)
    elif type(before) is list and type(after) is list:
        if isinstance(model, set | frozenset):
            return
        if len(before) != len(after):
            raise LossyValue("the list would change its length")
        for index, item in enumerate(before):
            _check_kept(item, after[index], model[index] if isinstance(model, list | tuple) else None)
    elif type(before) is int and abs(before) > _EXACT_IN_A_FLOAT and type(after) is float and before != after:
        raise LossyValue("a float would round this integer")


def _part(model: object, name: str) -> object:
    """The attribute or entry of a pydantic value that is written under this name."""
    if isinstance(model, dict):
        return next((it for key, it in model.items() if str(key) == name), None) if name not in model else model[name]
    for attribute, field in getattr(type(model), "model_fields", {}).items():
        if field.serialization_alias == name:
            return getattr(model, attribute)
    return getattr(model, name, None)


def _sort_sets(written: Json, model: object) -> Json:
    if type(written) is dict:
        return {name: _sort_sets(item, _part(model, name)) for name, item in written.items()}
    if type(written) is list and isinstance(model, set | frozenset):
        return sort_set(written)
    if type(written) is list and isinstance(model, list | tuple) and len(model) == len(written):
        return list(map(_sort_sets, written, model))
    return written
