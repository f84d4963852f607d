"""A step that applies only the fields that were set wipes the others, if its undo takes no input.

With `--typed` the undo has a type of its own, which does not need the nulls. In the control the step has no undo.
"""

import lab
from pydantic import BaseModel
from tidewater import Flow, Service, State

shop = Service("shop", shards=1)
profile, before = shop.value("profile", dict[str, str | None]), shop.value("before", dict[str, str | None])


class Change(BaseModel):
    name: str | None = None
    email: str | None = None


class Revert(Change):
    reason: str | None = None


@shop.handler
async def update(state: State, change: Change) -> dict:
    old = await state.get(profile) or {}
    state.set(before, old)
    state.set(profile, new := old | change.model_dump(exclude_unset=True))
    return new


@shop.handler
async def restore(state: State) -> None:
    state.set(profile, await state.get(before))


@shop.handler
async def revert(state: State, change: Revert) -> None:
    state.set(profile, await state.get(before))


@shop.workflow(expose=True)
async def rename(flow: Flow) -> dict:
    await flow.call(update, Change(name="Ada", email="ada@example.com"), key="ada")
    undo = None if lab.CONTROL else revert if lab.flag("typed") else restore
    return await flow.call(update, Change(name="Ada L."), key="ada", undo=undo)


def case(it):
    it.client.start(rename, id="1")
    expected, got = {"name": "Ada L.", "email": "ada@example.com"}, it.settle(rename, "1", 90).output
    return got == expected, expected, got


lab.main(case, shop)
