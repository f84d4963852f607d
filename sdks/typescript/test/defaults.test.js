import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

let tickets = 1;
const ticket = z.number().default(() => tickets++);
const date = z.date().default(() => new Date(tickets++));
const fields = {
  "a date": date,
  "a set": z.set(z.date()).default(() => new Set([new Date(tickets++)])),
  "a map": z.map(z.string(), z.any()).default(() => new Map([["a", { list: [tickets++, undefined] }]])),
  "a small bigint": z.bigint().default(() => BigInt(tickets++)),
  "transformed afterwards": ticket.transform((dollars) => dollars * 100),
};

for (const [what, field] of Object.entries(fields)) {
  test(`a replay reads the same changing default if that is ${what}`, LIMIT, async (t) => {
    for (const [input, sent] of [
      [field, null],
      [z.object({ field }), {}],
      [z.array(z.object({ field, ticket, date })), [{}, { ticket: 0 }]],
    ]) {
      const it = service("s");
      it.workflow("w", { input }, async (_, value) => inspect(value, { depth: null }));
      const link = await connected(t, it);
      const idle = [1000, false, []];
      const start = (patches, ...activations) => ["start", "s/w", "w", "0".repeat(32), sent, patches, activations];
      const [, [live]] = await link.ask(1, start([], idle));
      const patches = live.filter(([kind]) => kind === "patch").map(([, name]) => name);
      const [, [replayed]] = await link.ask(2, start(patches, idle, idle));
      assert.deepEqual(replayed.at(-1), ["return", live.at(-1)[1]]);
    }
  });
}

/** Gives the tickets that one handler reads from a row, and what it writes. */
async function readTwice(t, step, padding = 0, schema = z.object({ ticket })) {
  const it = service("s");
  const row = it.value("row", schema);
  it.handler("h", async (state) => [(await state.get(row)).ticket, (await state.get(row)).ticket, " ".repeat(padding)]);
  const link = await connected(t, it);
  const [, uses, [first, second]] = await link.ask(1, [
    "step",
    "s/h",
    "k",
    step,
    { rows: { row: [{ fee: null }] } },
    null,
  ]);
  assert.equal(first, second);
  return [first, uses.filter(([kind]) => kind === "set")];
}

test("a step stores the changing default that it has read for a row", LIMIT, async (t) => {
  const [ticket, writes] = await readTwice(t, "1.1.1/0");
  assert.deepEqual(writes, [["set", "row", null, { fee: null, ticket }]]);
});

test("no default is stored by a query or by a step that is near its limit", LIMIT, async (t) => {
  assert.deepEqual((await readTwice(t, null))[1], []);
  assert.deepEqual((await readTwice(t, "1.1.1/0", 2 ** 20 - 100))[1], []);
});

test("a field that a row's schema computes from the clock is not stored", LIMIT, async (t) => {
  const schema = z.object({}).transform(() => ({ ticket: Date.now() >= performance.timeOrigin - 1e9 }));
  assert.deepEqual((await readTwice(t, "1.1.1/0", 0, schema))[1], []);
});
