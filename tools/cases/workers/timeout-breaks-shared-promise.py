#!/usr/bin/env python3
"""A promise that a timed-out function derived from one outside it never settles, though other code then awaits it.

By default it is the tail of the usual `tail = tail.then(job)` lock. With --memo it is a memoized `call.then(…)`.
The control's timeout is long enough.
"""

import sys

import lab

LOCK = """
  let tail = Promise.resolve(), paid = 0;
  const locked = (job) => { const done = tail.then(job); tail = done.catch(() => {}); return done; };
  const first = locked(async () => { await flow.call(charge, { id: "a", ms: 1000 }, { key: "a" }); paid++; });
  await flow.timeout(LIMIT, () => locked(() => paid)).catch(() => {});
  await first;
  return locked(() => paid === 1);
"""
MEMO = """
  const answer = flow.call(charge, { id: "a", ms: 1000 }, { key: "a" });
  let memo;
  const isPaid = () => (memo ??= answer.then((it) => it === "approved"));
  await flow.timeout(LIMIT, isPaid).catch(() => {});
  return isPaid();
"""
CODE = f"""{lab.PAYMENTS}
const LIMIT = CONTROL ? 20000 : 200;
shop.workflow("order", {{ expose: true }}, async (flow) => {{{MEMO if "--memo" in sys.argv else LOCK}}});
await serve(shop);
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("shop/order", "1", seconds=10)
    lab.need(0, it.bank.standing, "the charge")
    return bool(result and result.get("output")), "a run that returns true", result or it.operate("workflows", "list")


lab.main(case)
