#!/usr/bin/env python3
"""A run that has charged passes on the SDK's `not sent`, and fails cleanly, since the node looks for other words.

With --value, the SDK refuses a step's input instead. In the controls, the run passes on a step's own refusal.
"""

import sys

import lab

CODE = lab.PAYMENTS + """
const ship = shop.handler("ship", () => { throw new Failure("the carrier is full"); });
const cancelPickup = shop.handler("cancel-pickup", () => {});
shop.workflow("order", { expose: true }, async (flow, hasDate) => {
  await flow.call(charge, { id: flow.id }, { key: flow.id });
  if (hasDate) return flow.call(ship, CONTROL ? null : flow.now(), { key: "post" });
  const fallback = () => flow.chain(null).step(ship, { key: "post" });
  const builtEarly = fallback();
  flow.undoWith(cancelPickup, null, { key: "courier" });
  try {
    await flow.call(ship, { key: "courier" });
  } catch {
    await flow.compensate();
    await (CONTROL ? fallback() : builtEarly);
  }
});
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("shop/order", "1", "--value" in sys.argv)
    lab.need(1, it.bank.standing, "the charge")
    return result is None or result.get("in_doubt"), "no clean failure, since the charge stands", result


lab.main(case)
