"""Tells which rows declare no fields. Nothing shows whether code that rewrites one knows all of its fields."""

from ._json import Json

ADVICE = "Give it a type with fields, or `unchecked=True` if the code keeps the fields that it does not know"


def declares_no_fields(schema: Json) -> bool:
    """Whether any JSON fits here, or in the lists, maps and unions here."""
    if not isinstance(schema, dict):
        return schema is True
    if "properties" in schema:
        return False
    if schema.keys().isdisjoint(["type", "enum", "const", "anyOf", "oneOf", "allOf", "$ref"]):
        return True
    parts = [schema.get("items"), schema.get("additionalProperties"), *schema.get("anyOf", ())]
    return any(map(declares_no_fields, [*parts, *schema.get("prefixItems", ())]))


def has_object(value: Json) -> bool:
    return type(value) is dict or (type(value) is list and any(map(has_object, value)))
