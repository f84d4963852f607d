#!/usr/bin/env python3
"""A handler that only reads, and awaits everything, fails as a defect if it catches the failure of a `Promise.all`.

The control's cart has no wrong quantity.
"""

import lab

CODE = """
const shop = service("shop"), prices = shop.table("prices");
const check = shop.handler("check", async (state, cart) => {
  const cost = async ([item, quantity]) => {
    if (quantity < 1) throw new RangeError(item);
    return quantity * ((await state.get(prices.at(item))) ?? 10);
  };
  try {
    return await Promise.all(Object.entries(cart).map(cost));
  } catch (error) {
    if (error instanceof RangeError) return `wrong quantity of ${error.message}`;
    throw error;
  }
});
shop.workflow("quote", { expose: true }, (flow, cart) => flow.call(check, cart, { key: "shop" }));
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = lab.need(0, lambda: it.run("shop/quote", "1", {"lamp": 1, "desk": int(lab.CONTROL)}), "the run's end")
    return result["status"] == "succeeded", "the handler's answer", result


lab.main(case)
