#!/usr/bin/env python3
"""The answer's type changes from `{ ok }` to `{ error? }` in a deploy. Each build is right by itself."""

import signal
import time

import lab

CODE = """
const shop = service("shop");
const isOld = BUILD === "1" || CONTROL;
const answerOf = (word) => (isOld ? { ok: word === "approved" } : word === "approved" ? {} : { error: word });
const charge = shop.atMostOnce("charge", {
  call: (it) => bank("/charge", it).then(answerOf),
  resolve: (it) => bank("/resolve", it).then(answerOf),
  record: (state, it, answer) => {
    if (isOld ? !answer.ok : answer.error) throw new Failure("the card was declined");
    return "paid";
  },
});
shop.workflow("pay", { expose: true }, (flow) => flow.call(charge, { id: flow.id }, { key: flow.id }));
await serve(shop);
"""


def case(it):
    it.up()
    old, names = it.worker(CODE, "1"), [f"bad-{n}" for n in range(6)]
    it.bank.held.update(names)
    for name in names:
        it.start("shop/pay", name)
    lab.need(20, lambda: len(it.bank.got("/charge")) == len(names), "the calls")
    it.worker(CODE, "2")
    old.send_signal(signal.SIGTERM)
    time.sleep(0.5)
    it.bank.held.clear()
    results = [lab.need(0, lambda: it.result("shop/pay", name), "the run's end") for name in names]  # noqa: B023
    paid = [result for result in results if result["status"] == "succeeded"]
    return not paid, "no declined card is reported as paid", f"{len(paid)} of 6 are"


lab.main(case)
