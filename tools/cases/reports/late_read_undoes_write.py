"""A TypeScript handler begins to read a row, replaces or removes it, and returns what it has read.

The row is older than a field with a default. The write must stand. The control awaits the read first.
"""

import lab

CODE = """
const Voucher = z.object({ worth: z.int(), ...(process.env.NEW && { code: z.string().default("none") }) });
const vouchers = shop.table("vouchers", Voucher);
const names = ["spent", "removed"];
const issue = shop.handler("issue", (state) => names.forEach((name) => state.set(vouchers.at(name), { worth: 100 })));
const redeem = shop.handler("redeem", async (state, name) => {
  const old = state.get(vouchers.at(name));
  if (CONTROL) await old;
  if (name === "spent") state.set(vouchers.at(name), { worth: 0, code: "" });
  else state.delete(vouchers.at(name));
  return (await old)?.worth ?? 0;
});
shop.workflow("give", { expose: true }, (flow) => flow.call(issue, { key: "ada" }));
shop.workflow("spend", { expose: true }, (flow, name) => flow.call(redeem, name, { key: "ada" }));
await serve(shop);
"""


def case(it):
    it.up()
    old = it.worker(CODE, "mjs")
    lab.need(0, lambda: it.run("give", "1", seconds=60), "the vouchers")
    it.stop(old)
    it.worker(CODE, "mjs", NEW="1")
    paid = [it.run("spend", f"{name}-{n}", name, seconds=60)["output"] for name in ("spent", "removed") for n in (1, 2)]
    return paid == [100, 0, 100, 0], "each voucher pays once", paid


lab.main(case, lab.typescript)
