#!/usr/bin/env python3
"""A fallback that loses undoes the winner's hold, if a `Promise.all` already held that result when the fallback was sent.

Both plans hold the same flight, each with another hotel. In the control, the first plan's flight is still under way then.
"""

import lab

CODE = """
const shop = service("shop");
const held = shop.value("held");
const hold = shop.handler("hold", async (state, ms) => {
  await new Promise((resolve) => setTimeout(resolve, ms));
  state.set(held, true);
  return state.key;
});
const release = shop.handler("release", (state) => state.delete(held));
shop.handler("is-held", { query: true }, async (state) => (await state.get(held)) ?? false);
shop.workflow("book", { expose: true }, async (flow) => {
  const plan = (holds) => Promise.all(Object.entries(holds).map(([key, ms]) => flow.call(hold, ms, { key, undo: release })));
  return flow.race(
    () => plan({ flight: CONTROL ? 4000 : 0, ritz: 5000 }),
    async () => {
      await flow.sleep(2000);
      return plan({ flight: 0, motel: 6000 });
    },
  );
});
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("shop/book", "1", seconds=30)
    if not result or result.get("output") != ["flight", "ritz"]:
        raise lab.SetUpFailed(f"the first plan did not win: {result}")
    held = [key for key in ("flight", "ritz", "motel") if it.insist("GET", f"/v1/queries/shop/is-held/{key}")[1]]
    return held == result["output"], "the flight and the ritz held", f"{held} held, and {result}"


lab.main(case)
