"""`/v1/openapi.json` is given to a standard validator. A workflow takes `list[Parcel]`, and `Parcel` holds another model.

With --tagged it takes a model with a discriminated union. In the control it takes `Parcel` itself.
"""

import sys

import lab

CODE = """
from typing import Literal
from pydantic import BaseModel, Field
class Address(BaseModel):
    kind: Literal["home"]
    zip: str
class Locker(BaseModel):
    kind: Literal["locker"]
class Parcel(BaseModel):
    to: Address
class Tagged(BaseModel):
    to: Address | Locker = Field(discriminator="kind")
@shop.workflow(expose=True)
async def ship(flow: Flow, what: INPUT) -> str:
    return "shipped"
serve(shop)
"""


def references(part):
    if isinstance(part, dict):
        yield from [part["$ref"]] if "$ref" in part else part.get("discriminator", {}).get("mapping", {}).values()
    for inner in part.values() if isinstance(part, dict) else part if isinstance(part, list) else ():
        yield from references(inner)


def is_in(document, reference):
    for name in reference.split("/")[1:]:
        document = document[int(name)] if isinstance(document, list) else (document or {}).get(name)
    return document is not None


def case(it):
    from openapi_spec_validator import validate

    it.up()
    it.worker(CODE.replace("INPUT", "Parcel" if lab.CONTROL else "Tagged" if "--tagged" in sys.argv else "list[Parcel]"))
    document = lab.need(20, lambda: "shop/ship" in str(got := it.insist("GET", "/v1/openapi.json")[1]) and got, "the document")
    problems = sorted({f"{to} is not there" for to in references(document) if to[0] == "#" and not is_in(document, to)})
    try:
        validate(document)
    except Exception as error:  # noqa: BLE001
        problems.append(f"the validator raises {type(error).__name__}")
    return not problems, "a valid document, whose references all lead somewhere", problems


lab.main(case)
