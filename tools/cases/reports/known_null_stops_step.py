"""A row keeps the last two visits. Their schema has an optional note, which it leaves out if it is null. Each visit must end.

With --model, a later build of a pydantic model reads the note under another name. In the control, no note is null.
"""

import sys

import lab

ZOD = """
const withoutNulls = (it) => Object.fromEntries(Object.entries(it).filter(([, field]) => field !== null));
const Visit = z.preprocess(withoutNulls, z.object({ id: z.string(), note: z.string().optional() }));
const recent = shop.value("recent", z.array(Visit));
const add = shop.handler("add", async (state, id) => {
  state.set(recent, [...((await state.get(recent)) ?? []), { id, note: CONTROL ? "" : null }].slice(-2));
});
shop.workflow("visit", { expose: true }, (flow) => flow.call(add, flow.id, { key: "ada" }));
await serve(shop);
"""
MODEL = """
from pydantic import AliasChoices, BaseModel, Field

class Visit(BaseModel):
    id: str
    if "NEW" in os.environ:
        remark: str | None = Field(validation_alias=AliasChoices("remark", "note"))
    else:
        note: str | None

recent = shop.value("recent", list[Visit])

@shop.handler
async def add(state: State, id: str) -> None:
    state.set(recent, [*(await state.get(recent) or []), Visit(id=id, note="" if CONTROL else None)][-2:])

@shop.workflow(expose=True)
async def visit(flow: Flow) -> None:
    await flow.call(add, flow.id, key="ada")

serve(shop)
"""
CODE, KIND = (MODEL, "py") if "--model" in sys.argv else (ZOD, "mjs")


def case(it):
    it.up()
    old = it.worker(CODE, KIND)
    lab.need(0, lambda: all(it.run("visit", name, seconds=60) for name in "12"), "two visits")
    if KIND == "py":
        it.stop(old)
        it.worker(CODE, NEW="1")
    result = it.run("visit", "3", seconds=40)
    return bool(result) and "output" in result, "a third visit that succeeds", result


lab.main(case, *[lab.typescript] if KIND == "mjs" else [])
