"""A TypeScript workflow puts a lookup's missing result in a nullable field. The control's lookup gives null."""

import lab

CODE = """
const missing = CONTROL ? null : undefined;
const coupons = shop.value("coupon", z.string());
const couponOf = shop.handler("coupon-of", { output: z.string().nullish() }, async (state) => (await state.get(coupons)) ?? missing);
const charge = shop.atMostOnce("charge", { call: (id) => bank("/charge", id), resolve: (id) => bank("/resolve", id) });
const book = shop.handler("book", { input: z.object({ coupon: z.string().nullable() }) }, async () => "booked");
shop.workflow("order", { expose: true }, async (flow) => {
  const coupon = await flow.call(couponOf, { key: "ada" });
  await flow.call(charge, flow.id, { key: flow.id });
  return flow.call(book, { coupon }, { key: flow.id });
});
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE, "mjs")
    result = it.run("order", "1")
    return bool(result) and result.get("output") == "booked", "a booking", result


lab.main(case, lab.typescript)
