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
