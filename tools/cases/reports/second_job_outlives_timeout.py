"""A side of `flow.timeout` tells of each of its two stages by `.then(resolve)`. It times out, and must charge nothing afterwards.

With --helper, a function whose promise another has returned calls `resolve(job)` as it ends. The control only awaits the first stage.
"""

import sys

import lab

STAGES = """
      let onHeld;
      new Promise((resolve) => { onHeld = resolve; }).then(() => flow.label("held", "yes"));
      await (CONTROL ? hold() : hold().then(onHeld));
      await pay().then(onPaid);
"""
HELPER = """
      const begin = async () => { await hold(); onPaid(pay()); };
      await (CONTROL ? begin() : (async () => begin())());
      await flow.sleep(600_000);
"""
CODE = """
const charge = shop.atMostOnce("charge", { call: (id) => bank("/charge", id), resolve: (id) => bank("/resolve", id) });
shop.workflow("order", { expose: true }, async (flow) => {
  await flow.timeout(60_000, async () => flow.sleep(1));
  let onPaid;
  new Promise((resolve) => { onPaid = resolve; }).then(() => flow.label("paid", "yes"));
  const hold = async () => { for (let turn = 0; turn < 3; turn++) await null; };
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
""".replace("SIDE", HELPER if "--helper" in sys.argv else STAGES)


def case(it):
    it.up()
    it.worker(CODE, "mjs")
    result = it.run("order", "1", seconds=60)
    return bool(result) and result.get("output") == "expired" and not it.charges, "expired, with no charge", (result, it.charges)


lab.main(case, lab.typescript)
