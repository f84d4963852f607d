#!/usr/bin/env python3
"""K11. Build 2 fills `note` in a row. A TypeScript worker of build 1 writes the row anew from the fields that it knows. That row has no schema in build 1, but does in the control.

With --on-purpose, the row says that it is unchecked, and build 1 is the next deploy, whose author wants the note gone.
"""
import sys

sys.dont_write_bytecode = True
import worker_lab as lab

CODE = """
const shop = service("shop");
const Order = z.object({ count: z.number(), ...(BUILD === "2" && { note: z.string().optional() }) });
const order = CONTROL ? shop.value("order", Order) : shop.value("order", UNTYPED);
const fill = shop.handler("fill", (state) => { state.set(order, { count: 1, ...(BUILD === "2" && { note: "gift" }) }); });
const add = shop.handler("add", async (state) => {
  const { count, note } = await state.get(order);
  state.set(order, { count: count + 1, ...(BUILD === "2" && note && { note }) });
});
const get = shop.handler("get", (state) => state.get(order));
for (const [name, step] of Object.entries({ write: fill, more: add, read: get }))
  shop.workflow(name, { expose: true }, (flow) => flow.call(step, { key: "k" }));
await serve(shop);
""".replace("UNTYPED", "{ unchecked: true }" if "--on-purpose" in sys.argv else 'BUILD === "2" ? Order : undefined')


def case(it):
    it.up()
    new = it.worker(CODE, "2")
    lab.need(0, lambda: it.run("shop/write", "1") and it.run("shop/read", "1")["output"].get("note"), "the write")
    old = it.worker(CODE, "1")
    it.stop(new)
    if "--on-purpose" in sys.argv and not lab.CONTROL:
        got = it.run("shop/more", "1", seconds=90) and it.run("shop/read", "2", seconds=90)
        return bool(got) and got.get("output") == {"count": 2}, "the step ends, and the note is removed", got
    print("under build 1:", it.run("shop/more", "1", seconds=6))
    it.worker(CODE, "2")
    it.stop(old)
    lab.need(0, lambda: it.result("shop/more", "1"), "the addition")
    row = it.run("shop/read", "2")["output"]
    return row.get("note") == "gift", "the confirmed note is kept", row


lab.main(case)
