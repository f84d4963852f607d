#!/usr/bin/env python3
"""Two functions of a `Promise.any` await one charge. The winner returns its answer, the workflow refunds it and fails.

The failure is in doubt, and names the refunded charge. In the control only the winner awaits the charge.
"""

import lab

CODE = (
    lab.PAYMENTS
    + """
const ship = shop.handler("ship", (state) => { if (state.key === "air") throw new Failure("no flight"); });
shop.workflow("order", { expose: true }, async (flow) => {
  const paid = flow.call(charge, { id: "a" }, { key: "a" });
  const shipBy = async (way, ms) => {
    const answer = CONTROL && way === "air" ? null : await paid;
    await flow.sleep(ms);
    await flow.call(ship, null, { key: way });
    return answer;
  };
  const answer = await Promise.any([shipBy("air", 1), shipBy("sea", 1000)]);
  if (answer === "approved") await flow.call(refund, { id: "a" }, { key: "a" });
  throw new Failure("withdrawn, and refunded");
});
await serve(shop);
"""
)


def case(it):
    it.up()
    it.worker(CODE)
    result = lab.need(0, lambda: it.run("shop/order", "1"), "the run's end")
    lab.need(0, lambda: it.bank.got("/refund"), "the refund")
    return not result.get("in_doubt"), "a clean failure", result


lab.main(case)
