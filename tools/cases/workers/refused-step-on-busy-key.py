"""A step reads a row, and then one whose name is over the limit of 1 KiB, so it should fail at once. No fault.

Other runs change the first row some 200 times a second, with flushes of 50 ms. In the control they change another key's row.
"""

import time

import lab

CODE = """
const shop = service("shop", { shards: 1 }), buyers = shop.table("buyers", z.number()), sold = shop.value("sold", z.number());
const sell = shop.handler("sell", async (state, size) => {
  state.set(sold, ((await state.get(sold)) ?? 0) + 1);
  await state.get(buyers.at("x".repeat(size)));
  return "";
});
shop.workflow("order", { expose: true }, (flow, it) => flow.call(sell, it.size, { key: it.key }).then((text) => text.length));
await serve(shop);
"""
LOAD = """
const client = new Client(), order = elsewhere("shop").workflow("order");
let started = 0;
setInterval(() => client.run(order, { key: CONTROL ? "other" : "busy", size: 1 }, { id: `small-${started++}` }).then(() => console.log("done")), 5);
"""


def case(it):
    spawn = it.spawn
    it.spawn = lambda name, command: spawn(name, [*command, "--flush-ms", "50", "--fail-on-defect"])
    it.up()
    it.spawn = spawn
    it.worker(CODE)
    load = it.worker(LOAD, wait=False)
    done = lambda: load.output().count("done")
    lab.need(20, lambda: done() > 200, "the load")
    began, before, names = time.monotonic(), done(), [f"large-{number}" for number in range(3)]
    for name in names:
        it.start("shop/order", name, {"key": "busy", "size": 2_000})
    left = lambda: [name for name in names if it.insist("GET", f"/v1/workflows/shop/order/{name}")[0] != 200]
    lab.within(10, lambda: not left())
    stuck, seconds = left(), time.monotonic() - began
    print(it.show("shop/order", (stuck or names)[0]))
    return not stuck, "3 runs fail within 10 s", f"{len(stuck)} have not ended after {seconds:.1f} s, in which {done() - before} small runs did"


lab.main(case)
