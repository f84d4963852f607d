#!/usr/bin/env python3
"""A run that succeeds refunds its charge in silence, if it handles its chain's failure by `.then(…).catch(…)`.

The run has handled the failure under 6fd6bd7e's SDK, and ends after the SDK's upgrade. The control keeps that SDK.
With `--fresh` the new SDK has the whole run.
"""

import sys

import lab
import released

CODE = lab.PAYMENTS + """
const shipped = signal("shipped");
const mail = shop.handler("mail", async () => { throw new Failure("no such address"); });
shop.workflow("order", { expose: true, signals: [shipped] }, async (flow) => {
  const receipt = await flow.chain({ id: flow.id })
    .step(charge, { key: flow.id, undo: refund })
    .step(mail, { key: flow.id })
    .then(() => "mailed")
    .catch((error) => { if (error.message === "no such address") return "not mailed"; throw error; });
  await flow.signal(shipped);
  return `paid, ${receipt}`;
});
await serve(shop);
"""


def case(it):
    it.up()
    older = released.worker(it, CODE, "1", is_released="--fresh" not in sys.argv)
    it.start("shop/order", "1")
    lab.need(90, lambda: "shipped" in it.show("shop/order", "1"), "the wait")
    it.stop(older)
    released.worker(it, CODE, "2", is_released=lab.CONTROL)
    it.signal("shop/order", "1", "shipped", "s")
    result = it.result("shop/order", "1", 90)
    lab.need(1, lambda: result and result.get("output") == "paid, not mailed", "the run's success")
    return it.bank.standing() == ["1"], "a charge that stands", f"the calls {it.bank.calls}, and {result}"


released.prepare()
lab.main(case)
