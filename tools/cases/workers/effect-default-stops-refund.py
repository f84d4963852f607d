#!/usr/bin/env python3
"""After the SDK's upgrade, an undo is never made if its schema has a default from the clock, so a charge stands.

The run has charged under 6fd6bd7e's SDK, and is cancelled afterwards. The control keeps that SDK.
"""

import lab
import released

CODE = """
const shop = service("shop"), shipped = signal("shipped");
const Charge = z.object({ id: z.string() });
const Refund = Charge.extend({ requestedAt: z.number().default(() => Date.now()) });
const charge = shop.atMostOnce("charge", { input: Charge, call: (it) => bank("/charge", it), resolve: (it) => bank("/resolve", it) });
const refund = shop.idempotent("refund", { input: Refund, call: (it) => bank("/refund", it) });
shop.workflow("order", { expose: true, signals: [shipped] }, async (flow) => {
  await flow.call(charge, { id: flow.id }, { key: flow.id, undo: refund });
  await flow.signal(shipped);
});
await serve(shop);
"""


def case(it):
    it.up()
    older = released.worker(it, CODE, "1", is_released=True)
    it.start("shop/order", "1")
    lab.need(90, lambda: "shipped" in it.show("shop/order", "1"), "the wait")
    it.stop(older)
    released.worker(it, CODE, "2", is_released=lab.CONTROL)
    status, _ = it.insist("POST", "/v1/workflows/shop/order/1/cancel")
    lab.need(1, lambda: status in (200, 202), "the cancellation")
    result = it.result("shop/order", "1", 90)
    return it.bank.got("/refund") == ["1"], "a refund", f"the calls {it.bank.calls}, and {result}"


released.prepare()
lab.main(case)
