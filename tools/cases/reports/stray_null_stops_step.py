"""One build runs throughout. An outside system's answer has a null field that the schema lacks, and `record` stores that answer.

A later step replaces one of the stored items, and must end. With --input the null comes from a client, through a workflow with no schema.
The control has no such null.
"""

import sys

import lab

CODE = """
const Payment = z.object({ id: z.string(), status: z.string() });
const payments = shop.value("payments", z.array(Payment));
const add = async (state, payment) => state.set(payments, [...((await state.get(payments)) ?? []), payment]);
const store = shop.handler("store", { input: Payment }, add);
const charge = shop.idempotent("charge", {
  answer: Payment,
  call: ({ id }) => ({ id, status: "paid", ...(CONTROL ? {} : { error: null }) }),
  record: (state, _, answer) => add(state, answer),
});
const refund = shop.handler("take_back", async (state, id) => {
  const others = (await state.get(payments)).filter((it) => it.id !== id);
  state.set(payments, [...others, { id, status: "refunded" }]);
  return state.get(payments);
});
shop.workflow("pay", { expose: true }, (flow, payment) => flow.call(STEP, payment, { key: "ada" }));
shop.workflow("refund", { expose: true }, (flow) => flow.call(refund, flow.id, { key: "ada" }));
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE.replace("STEP", "store" if "--input" in sys.argv else "charge"), "mjs")
    for name in "ab":
        payment = {"id": name, "status": "paid"} | ({} if lab.CONTROL else {"error": None})
        lab.need(0, lambda name=name, payment=payment: "output" in (it.run("pay", name, payment, seconds=90) or {}), "a payment")
    it.start("refund", "a")
    got = lab.need(90, lambda: it.result("refund", "a", 0) or ("lacks" in (runs := str(it.ask("GET", "/v1/runs"))) and runs), "an end")
    expected = [{"id": "b", "status": "paid"}, {"id": "a", "status": "refunded"}]
    return isinstance(got, dict) and got.get("output") == expected, expected, got


lab.main(case, lab.typescript)
