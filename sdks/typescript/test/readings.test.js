import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, retiring, service, signal } from "tidewater";
import { z } from "zod";

import { parse, stringify } from "../dist/json.js";
import { describe, read, write } from "../dist/schema.js";
import { connected, LIMIT } from "./stand-in.js";

const UNDEFINED = stringify(write(undefined, undefined));

/** What a run makes of its input, a signal and a result, which are all this JSON: live, and then in a replay. */
async function readings(t, schema, text, { replayed = text, keepsPatches = true } = {}) {
  const [it, note] = [service("s"), signal("note", schema)];
  const fetch = elsewhere("other").step("fetch", { output: schema });
  it.workflow("w", { input: schema }, async (flow, input) =>
    [input, await flow.signal(note), await flow.call(fetch, { key: "k" })].map((value) => `${JSON.stringify(value)}`),
  );
  const link = await connected(t, it);
  const ask = async (id, message, value) => {
    link.sendText(id, JSON.stringify(message).replaceAll('"VALUE"', value));
    return (await link.next(id))[1].flat();
  };
  const activations = [[], [[1, true, "VALUE"]], [[2, true, "VALUE"]], []].map((results) => [1000, false, results]);
  const start = (patches, count) => [
    "start",
    "s/w",
    "w",
    "0".repeat(32),
    "VALUE",
    patches,
    activations.slice(0, count),
  ];
  const live = await ask(1, start([], 1), text);
  for (const activation of activations.slice(1, 3)) live.push(...(await ask(1, ["activate", activation], text)));
  const patches = live.filter(([kind]) => kind === "patch" && keepsPatches).map(([, name]) => name);
  return [live, await ask(2, start(patches, 4), replayed)].map((commands) => commands.at(-1)[1]);
}

test("a stored value that lacks a field with a changing default reads alike twice", LIMIT, async (t) => {
  let tickets = 0;
  const Order = z.object({ ticket: z.number().default(() => tickets++) });
  for (const [schema, stored] of [
    [Order, stringify(write(Order, {}))],
    [z.array(Order), '[{"ticket": -1}, {}]'],
    [z.object({ at: z.coerce.date().default(() => new Date(tickets++)) }), "{}"],
    [Order.shape.ticket, "null"],
  ]) {
    const [live, replayed] = await readings(t, schema, stored);
    assert.deepEqual([live, new Set(live).size], [replayed, 3]);
  }
});

test("undefined and null each come back as they were written, and are both null to other readers", () => {
  for (const value of [undefined, null, [undefined, null, 2n ** 64n], { list: [undefined] }, UNDEFINED]) {
    assert.deepEqual(parse(stringify(write(undefined, value))), value);
  }
  assert.equal(JSON.parse(UNDEFINED), null);
});

test("a replay reads undefined again from a node that sends it as null", LIMIT, async (t) => {
  const both = await readings(t, undefined, UNDEFINED, { replayed: "null" });
  assert.deepEqual(both.flat(), Array(6).fill("undefined"));
});

test("a replay reads null where an earlier SDK has", LIMIT, async (t) => {
  const [, replayed] = await readings(t, undefined, UNDEFINED, { keepsPatches: false });
  assert.deepEqual(replayed, Array(3).fill("null"));
});

test("a schema that takes only one of null and undefined is given that one", () => {
  for (const [schema, expected] of [
    [z.void()],
    [z.string().optional()],
    [z.null(), null],
    [z.int().nullable(), null],
  ]) {
    for (const value of [null, undefined]) assert.equal(read(schema, parse(stringify(write(schema, value)))), expected);
  }
  assert.deepEqual(read(z.array(z.null()), [undefined]), [null]);
  assert.throws(() => write(z.string(), undefined), /expected string/);
  assert.deepEqual(describe(z.string().optional()).anyOf, [{ type: "string" }, { type: "null" }]);
});

test("no two readings share the inside of a default", () => {
  const Customer = z.object({ wallet: z.object({ cards: z.array(z.string()) }).default({ cards: [] }) });
  read(Customer, {}).wallet.cards.push("ada's card");
  assert.deepEqual(read(Customer, {}), { wallet: { cards: [] } });
});

test("a row is rewritten without the null fields that its schema lacks", LIMIT, async (t) => {
  const it = service("s");
  const row = it.value("row", z.object({ note: z.string().nullish(), items: z.array(z.object({ id: z.int() })) }));
  it.handler("h", async (state) => state.set(row, { items: [{ id: 0 }, ...(await state.get(row)).items] }));
  const items = [{ id: 1, tax: null }, { id: 2 }];
  const hints = { rows: { row: [{ fee: null, note: null, items }] } };
  const [, uses] = await (await connected(t, it)).ask(1, ["step", "s/h", "k", "1.1.1/0", hints, null]);
  assert.deepEqual(uses.at(-1).at(-1), { items: [{ id: 0 }, { id: 1 }, { id: 2 }] });
});

test("a default that its schema transforms is transformed once, beside one that is journaled", LIMIT, async (t) => {
  let tickets = 0;
  const ticket = z.number().default(() => tickets++);
  for (const convert of [(dollars) => dollars * 100, String]) {
    const Order = z.object({ price: z.number().default(5).transform(convert), ticket });
    const [live, replayed] = await readings(t, Order, "{}");
    assert.deepEqual([live, JSON.parse(live[0]).price], [replayed, convert(5)]);
  }
});

test("a constant that a schema looks up is not copied", () => {
  const plans = { free: { limits: [1] } };
  const plan = z.enum(["free"]).default("free");
  const Signup = z.object({ plan: plan.transform((name) => plans[name]), months: z.number().default(1) });
  for (const sent of [{ plan: "free" }, {}]) assert.equal(read(Signup, sent).plan, plans.free);
});

test("a field that is undefined is written as null if its schema takes only that", () => {
  const Order = z.array(z.object({ coupon: z.string().nullable(), note: z.string().optional() }));
  assert.deepEqual(write(Order, [{ coupon: undefined, note: undefined }]), [{ coupon: null }]);
  assert.throws(() => write(Order, [{}]), /coupon/);
  assert.throws(() => write(z.object({ id: z.string() }), { id: undefined }), /received undefined/);
});

test(
  "a row with a fallback is read, and is rewritten only if the stored part was converted or retired",
  LIMIT,
  async (t) => {
    const plans = (plan) => z.object({ items: z.array(z.object({ plan })) });
    const lenient = plans(z.enum(["free"]).catch("free"));
    for (const [schema, rewrites, expected] of [
      [lenient, false, "done"],
      [lenient, true, "unfit"],
      [plans(z.enum(["free"]).optional().catch(undefined)), true, "unfit"],
      [retiring(lenient, "items.plan"), true, "done"],
      [plans(z.string().toUpperCase()), true, "done"],
    ]) {
      const it = service("s");
      const row = it.value("row", schema);
      it.handler("h", async (state) => {
        const found = await state.get(row);
        if (rewrites) state.set(row, found);
      });
      const hints = { rows: { row: [{ items: [{ plan: "team" }] }] } };
      const [kind] = await (await connected(t, it)).ask(1, ["step", "s/h", "k", "1.1.1/0", hints, null]);
      assert.equal(kind, expected);
    }
  },
);
