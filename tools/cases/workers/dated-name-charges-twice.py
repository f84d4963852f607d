#!/usr/bin/env python3
"""An idempotent charge is made twice if its default name begins with the date, and its worker is killed in the call.

In the control the name ends with the date, so the step waits.
"""

import lab

CODE = """
const shop = service("shop"), now = () => new Date().toISOString();
const Charge = z.object({ ms: z.number(), id: z.string().default(() => (CONTROL ? `order-${now()}` : `${now()}-order`)) });
const charge = shop.idempotent("charge", { input: Charge, call: (it) => bank("/charge", it) });
shop.workflow("order", { expose: true }, (flow) => flow.call(charge, { ms: 5000 }, { key: flow.id }));
await serve(shop);
"""


def case(it):
    it.up()
    worker = it.worker(CODE)
    it.start("shop/order", "1")
    lab.need(90, lambda: it.bank.calls or "differ at each reading" in it.show("shop/order", "1"), "a call or a refusal")
    if it.bank.calls:
        worker.kill()
        it.worker(CODE, "2")
        it.result("shop/order", "1", 90)
    return len(it.bank.standing()) <= 1, "one charge at most", it.bank.standing()


lab.main(case)
