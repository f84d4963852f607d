import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "../dist/index.js";
import { batchOf } from "../dist/map.js";

const shop = service("shop");
const count = shop.handler("count", async (_, item) => item);
const unsend = shop.step("unsend", (item) => item);
const send = shop.step("send", { undo: unsend }, (item) => item);
const add = shop.step("add", (left, right) => left + right);
const order = shop.workflow("order", (_, item) => Promise.resolve(item));

const wrongUses = [
  [count, {}, "needs a key for each item"],
  [count, { key: Number }, "must give a string"],
  [unsend, { key: String }, "leave `key` out"],
  [unsend, { concurrency: undefined }, "needs a bound"],
  [send, {}, "Map a workflow that calls it"],
  [add, {}, "as its one argument"],
  [order, { retry: {} }, "Retry inside that"],
  [() => 0, {}, "is no step or workflow"],
];

test("a map that cannot work is refused with what to write", () => {
  for (const [step, options, advice] of wrongUses) {
    assert.throws(() => batchOf(step, [1], { concurrency: 1, ...options }), new RegExp(advice));
  }
});
