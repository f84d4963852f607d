import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

test("a null that a row's schema would misread does not cost an input its other nulls", LIMIT, async (t) => {
  const [it, Item] = [service("s"), z.object({ id: z.int() })];
  const row = it.value("row", Item.extend({ tax: z.int().optional() }));
  it.handler("h", { input: Item }, async (state, item) => state.set(row, item));
  const step = ["step", "s/h", "k", "1.1.1/0", {}, { id: 1, tax: null, fee: null }];
  const [, uses] = await (await connected(t, it)).ask(1, step);
  assert.deepEqual(uses, [["set", "row", null, { id: 1, fee: null }]]);
});
