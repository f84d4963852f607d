from dataclasses import dataclass, field

import pydantic
import pytest
from stand_in import connected

from tidewater import Service
from tidewater._json import LossyValue
from tidewater._values import codec_of


@dataclass
class Item:
    id: int


@dataclass
class Cart:
    items: list[Item]
    note: str | None = None


class CartModel(pydantic.BaseModel):
    items: list[Item]
    note: str | None = None


@pytest.mark.parametrize("kind", [Cart, CartModel])
async def test_a_row_is_rewritten_without_the_null_fields_that_its_type_lacks(kind):
    service = Service("s")
    row = service.value("row", kind)

    @service.handler
    async def change(state):
        await state.get(row)
        state.set(row, kind(items=[Item(2), Item(5)], note="gift"))

    stored = {"fee": None, "note": None, "items": [{"id": 1, "tax": None}, {"id": 2}]}
    async with connected(service) as link:
        _, uses, _ = await link.ask(1, ["step", "s/change", "k", "1.1.1/0", {"rows": {"row": [stored]}}, None])
    assert uses[-1][-1] == {"note": "gift", "items": [{"id": 2}, {"id": 5}]}


def test_no_two_readings_share_the_inside_of_a_default():
    @dataclass(frozen=True)
    class Wallet:
        cards: list[str] = field(default_factory=list)

    @dataclass
    class Customer:
        wallet: Wallet = Wallet()

    codec = codec_of(Customer)
    codec.read({}).wallet.cards.append("ada's card")
    assert codec.read({}).wallet.cards == []


def test_a_models_float_waits_for_a_decimal_that_it_would_round():
    codec = codec_of(pydantic.create_model("Account", balance=(float, ...)))
    assert codec.read({"balance": "0.10"}).balance == 0.1
    with pytest.raises(LossyValue):
        codec.read({"balance": "12345678901234567.89"})
