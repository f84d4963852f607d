"""Generates a record's conversions as straight-line code, as `dataclasses` does for its methods.

A loop over the fields costs three times as much as the checks that it makes.
"""

from typing import Any

from ._json import DEEPEST, BadValue, Codec, refused

_FUNCTION = """
def convert(value{depth}):
    if not ({is_usual}):
        return in_general(value{depth})
    try:{parts}
    except BadValue as error:
        raise error.at(name) from None
    try:
        return {whole}
    except Exception as error:
        raise refused(kind, error) from error
"""

_PART = """
        {part} = {source}
        if not ({is_unchanged}):
            name = {name!r}
            {part} = {part}_codec.{verb}({part}{depth})"""


def scalars_first(fields: dict[str, Codec]) -> list[str]:
    """The order to convert fields in, so that a tag rules out a member of a union before its subtree is read."""

    def may_nest(name: str) -> bool:
        schema = fields[name].schema
        return "enum" not in schema and schema.get("type") in (None, "array", "object")

    return sorted(fields, key=may_nest)


def conversions_of_items(item: Codec) -> tuple[Any, Any]:
    """Functions that read and write a sequence's items as a list, with no call for an item that stays as it is."""
    kept = f"it if {item.is_unchanged.format('it')} else"
    read = f"lambda items: [{kept} item.read(it) for it in items]"
    write = f"lambda items, depth: [{kept} item.write(it, depth) for it in items]"
    return eval(read, {"item": item}), eval(write, {"item": item})


def unroll(codec: Codec, kind: type, fields: dict[str, Codec]) -> None:
    """Speeds the codec up for a value with exactly these fields. `kind` is a dataclass, or `dict` for a TypedDict."""
    if fields:
        codec.read, codec.write = (_generate(verb, codec, kind, fields) for verb in ("read", "write"))


def _generate(verb: str, codec: Codec, kind: type, fields: dict[str, Codec]) -> Any:
    depth = ", depth" if verb == "write" else ""
    is_from_dict, is_to_dict = kind is dict or verb == "read", kind is dict or verb == "write"
    if kind is dict:
        # A TypedDict keeps the order that its keys came in.
        is_usual = f"type(value) is dict and tuple(value) == {tuple(fields)!r}"
    else:
        is_usual = "type(value) is dict and value.keys() == names" if is_from_dict else "type(value) is kind"
    scope = {"in_general": getattr(codec, verb), "kind": kind, "names": fields.keys()}
    parts, whole = {}, ""
    for number, (name, field) in enumerate(fields.items()):
        part, scope[f"part{number}_codec"] = f"part{number}", field
        parts[name] = _PART.format(
            part=part,
            name=name,
            verb=verb,
            source=f"value[{name!r}]" if is_from_dict else f"value.{name}",
            is_unchanged=field.is_unchanged.format(part),
            depth=depth and depth + " + 1",
        )
        whole += f"{name!r}: {part}, " if is_to_dict else f"{name}={part}, "
    scope |= {"BadValue": BadValue, "refused": refused}
    is_usual += depth and f" and depth < {DEEPEST}"
    whole = f"{{{whole}}}" if is_to_dict else f"kind({whole})"
    ordered = "".join(parts[name] for name in scalars_first(fields))
    exec(_FUNCTION.format(depth=depth, is_usual=is_usual, parts=ordered, whole=whole), scope)
    return scope["convert"]
