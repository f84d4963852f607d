"""A Zod schema turns a client's input into what the code works with.

By default it gives a request an id, and turns a default of 5 dollars into cents. That control has a fixed id.
With --constant, it turns a plan's name into one of the program's constants. That control compares the names.
"""

import sys

import lab

CODE = """
const Order = z.object({
  dollars: z.number().default(5).transform((it) => it * 100),
  trace: z.string().optional().transform((it) => it ?? (CONTROL ? "none" : crypto.randomUUID())),
});
shop.workflow("cents", { expose: true, input: Order }, async (flow, order) => order.dollars);

const PLANS = { free: { name: "free" }, paid: { name: "paid" } };
const Signup = z.object({ plan: z.enum(["free", "paid"]).transform((it) => PLANS[it]), months: z.number().default(1) });
shop.workflow("price", { expose: true, input: Signup }, async (flow, { plan, months }) =>
  (CONTROL ? plan.name === "free" : plan === PLANS.free) ? 0 : 900 * months,
);
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE, "mjs")
    workflow, value, expected = ("price", {"plan": "free"}, 0) if "--constant" in sys.argv else ("cents", {}, 500)
    result = it.run(workflow, "1", value)
    return bool(result) and result.get("output") == expected, f"{expected} cents", result


lab.main(case, lab.typescript)
