"""A side of `flow.timeout` tells the workflow of its end by `.then(resolve)`. It times out, and must charge nothing afterwards.

With --adopted it calls `resolve(job)`, and with --later it does so after an `await`. The control calls `resolve` in a function of its own.
"""

import sys

import lab

ADOPTS = "const job = pay(); announce(job); return job;"
SIDES = {"--adopted": ADOPTS, "--later": "await null; " + ADOPTS}
SIDE = next((SIDES[it] for it in sys.argv if it in SIDES), "return pay().then(announce);")
CODE = """
const charge = shop.atMostOnce("charge", { call: (id) => bank("/charge", id), resolve: (id) => bank("/resolve", id) });
shop.workflow("order", { expose: true }, async (flow) => {
  await flow.timeout(60_000, async () => flow.sleep(1));
  let announce;
  const paid = new Promise((resolve) => { announce = resolve; });
  paid.then(() => flow.label("paid", "yes"));
  const pay = async () => {
    await flow.sleep(3000);
    return flow.call(charge, flow.id, { key: flow.id });
  };
  try {
    await flow.timeout(1500, async () => { SIDE });
    return "paid";
  } catch (error) {
    if (!(error instanceof TimedOut)) throw error;
    await flow.sleep(6000);
    return "expired";
  }
});
await serve(shop);
""".replace("SIDE", "return pay().then((it) => announce(it));" if lab.CONTROL else SIDE)


def case(it):
    it.up()
    it.worker(CODE, "mjs")
    result = it.run("order", "1", seconds=30)
    return bool(result) and result.get("output") == "expired" and not it.charges, "expired, with no charge", (result, it.charges)


lab.main(case, lab.typescript)
