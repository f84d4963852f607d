import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

test("a stored input loses only the unknown nulls that the node says no build has", LIMIT, async (t) => {
  const [it, Item] = [service("s"), z.object({ id: z.int(), note: z.string().nullable() })];
  const row = it.value("row", Item);
  it.handler("h", { input: Item }, async (state, item) => state.set(row, item));
  const hints = { rows: { ".stray-nulls": [["error", "note"]] } };
  const step = ["step", "s/h", "k", "1.1.1/0", hints, { id: 1, note: null, fee: null, error: null }];
  const [, uses] = await (await connected(t, it)).ask(1, step);
  assert.deepEqual(uses, [["set", "row", null, { id: 1, note: null, fee: null }]]);
});
