#!/usr/bin/env python3
"""A run's random id changes at its replay, if the schema makes an instance of a class from it.

In the control the schema makes a plain object.
"""

import lab

CODE = """
const shop = service("shop"), go = signal("go"), shown = view("shown");
class Id { constructor(text) { this.text = text; } }
const id = z.string().default(() => crypto.randomUUID()).transform((text) => (CONTROL ? { text } : new Id(text)));
shop.workflow("order", { expose: true, input: z.object({ id }), signals: [go], views: [shown] }, async (flow, order) => {
  flow.publish(shown, order.id.text);
  await flow.signal(go);
  return order.id.text;
});
await serve(shop);
"""


def case(it):
    it.up()
    worker = it.worker(CODE)
    status, _ = it.insist("PUT", "/v1/workflows/shop/order/1?wait=false", {})
    if status == 400:
        return True, "one id, or a refusal", status
    first = lab.need(90, lambda: it.ask("GET", "/v1/workflows/shop/order/1/views/shown")[1].get("value"), "the view")
    it.stop(worker)
    it.worker(CODE, "2")
    it.signal("shop/order", "1", "go", "s")
    result = it.result("shop/order", "1", 90)
    return result and result.get("output") == first, f"the id {first}", result


lab.main(case)
