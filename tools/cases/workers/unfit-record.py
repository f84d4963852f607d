"""Build 2 adds an optional field to a row, and fills it. Build 1's `record` cannot then take that row. No fault.

--deadline: the deploy is rolled back, and made again 8 s later. Calls with a deadline of 5 s, which the bank answers at once, should
            wait for build 2 as paused runs, and then succeed.
--attempts: build 1 makes calls with `attempts: 1`, and build 2 joins it before the bank answers. Each should be made once.

In the controls build 2 leaves the new field empty.
"""

import sys
import time

import lab

CODE = """
const shop = service("shop");
const row = shop.value("row", z.object(BUILD === "1" ? { paid: z.number() } : { paid: z.number(), note: z.string().optional() }));
const charge = shop.idempotent("charge", {
  call: (it) => bank("/charge", it),
  record: async (state, it, answer) => {
    const before = await state.get(row);
    state.set(row, { ...before, paid: before.paid + 1 });
    return answer;
  },
  LIMIT,
});
if (BUILD !== "1") {
  const open = shop.handler("open", (state) => { state.set(row, CONTROL ? { paid: 0 } : { paid: 0, note: "new" }); return 1; });
  shop.workflow("join", { expose: true }, (flow) => flow.call(open, null, { key: flow.id }));
}
shop.workflow("pay", { expose: true }, (flow) => flow.call(charge, { id: flow.id }, { key: flow.id }));
await serve(shop);
""".replace("LIMIT", "deadlineMs: 5000" if "--deadline" in sys.argv else "attempts: 1")
NAMES = [f"card-{number}" for number in range(6)]


def deploy(it):
    worker = it.worker(CODE, "2")
    for name in NAMES:
        if (it.run("shop/join", name) or {}).get("status") != "succeeded":
            raise lab.SetUpFailed("a row was not written")
    return worker


def pay(it):
    for name in NAMES:
        it.start("shop/pay", name)
    lab.need(10, lambda: set(it.bank.got("/charge")) == set(NAMES), "the calls")


def case(it):
    it.up()
    it.worker(CODE, "1")
    if "--deadline" in sys.argv:
        it.stop(deploy(it))
        pay(it)
        time.sleep(8)
        it.worker(CODE, "3")
    else:
        it.bank.held.update(NAMES)
        pay(it)
        deploy(it)
        it.bank.held.clear()
    results, calls = [it.result("shop/pay", name, 15) for name in NAMES], len(it.bank.got("/charge"))
    wrong = [result for result in results if not result or result["status"] != "succeeded"]
    if "--deadline" in sys.argv:
        return not wrong, "6 approved charges succeed", f"{len(wrong)} do not, after {calls} clear answers: {wrong[:1]}"
    return calls == len(NAMES), "6 calls", f"{calls} calls, and {len(wrong)} runs that did not succeed"


lab.main(case)
