#!/usr/bin/env python3
"""Build 2 adds an optional field to a workflow's `strictObject` input, while build 1 still runs. The control has `object`."""

import lab

CODE = """
const shop = service("shop");
const input = z[CONTROL ? "object" : "strictObject"]({ item: z.string(), ...(BUILD === "2" && { note: z.string().optional() }) });
shop.workflow("order", { expose: true, input }, async (flow, order) => order);
await serve(shop);
"""


def case(it):
    it.up()
    old = it.worker(CODE, "1")
    it.worker(CODE, "2")
    for number in range(30):
        it.start("shop/order", number, {"item": "tea", "note": "gift"})
    it.stop(old)
    results = [lab.need(0, lambda: it.result("shop/order", number), "the run's end") for number in range(30)]  # noqa: B023
    failed = [result for result in results if result["status"] != "succeeded"]
    return not failed, "all 30 accepted runs go to build 2", f"{len(failed)} failed for good {failed[:1]}"


lab.main(case)
