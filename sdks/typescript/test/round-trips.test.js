import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { parse, stringify } from "../dist/json.js";
import { describe, LossyValue, read, readStable, retiring, validate } from "../dist/schema.js";
import { connected, LIMIT } from "./stand-in.js";

/** Each puts a schema, and a value of it, inside another. */
const PLACES = [
  (schema, value) => [schema, value],
  (schema, value) => [z.array(schema), [value, value]],
  (schema, value) => [z.tuple([z.int(), schema]), [1, value]],
  (schema, value) => [z.record(z.string(), schema), { key: value }],
  (schema, value) => [z.object({ inner: schema.nullable() }), { inner: value }],
  (schema, value) => [z.strictObject({ inner: schema.optional() }), { inner: value }],
  (schema, value) => [z.union([z.strictObject({ other: z.int() }), z.string(), schema]), value],
];

test("an old schema waits for a filled field and overlooks a null one, wherever that is", () => {
  for (const object of [z.object, z.strictObject]) {
    for (const [inner, outer] of PLACES.flatMap((inner) => PLACES.map((outer) => [inner, outer]))) {
      const placed = (more) => outer(...inner(object({ name: z.string() }), { name: "ada", ...more }));
      assert.throws(() => read(...placed({ added: 0 })), LossyValue);
      assert.deepEqual(read(...placed({ added: null })), placed({})[1]);
      assert.deepEqual(validate(...placed({ added: 0 })), placed({})[1]);
    }
  }
});

test("a strict schema may retire a field", () => {
  assert.deepEqual(read(retiring(z.strictObject({}), "fax"), { fax: "555" }), {});
});

test("a field whose default differs each time must be filled only for an effect", () => {
  for (const make of [Math.random, () => Date.now(), () => new Date().getFullYear()]) {
    const Order = z.object({ ticket: z.number().default(make) });
    assert.throws(() => readStable(Order, {}), /differ at each reading/);
    assert.deepEqual([describe(Order).required, describe(Order).properties.ticket], [undefined, { type: "number" }]);
    assert.deepEqual(readStable(Order, { ticket: 1 }), { ticket: 1 });
  }
  assert.deepEqual(readStable(z.object({ tags: z.array(z.string()).default(() => []) }), {}), { tags: [] });
});

test("a long integer is found beside millions of escapes", () => {
  const value = ['a"'.repeat(5 << 20), 2n ** 64n];
  assert.deepEqual(parse(stringify(value)), value);
});

async function stepOf(t, handler, hints = {}) {
  const it = service("s");
  const row = it.value("row", { unchecked: true });
  it.handler("h", (state) => handler(state, row));
  const link = await connected(t, it);
  link.send(0, ["line", "k", hints, [1, 2].map((id) => [id, "s/h", `1.1.${id}/0`, null])]);
  return link;
}

test("a row that is set to undefined is removed", LIMIT, async (t) => {
  const link = await stepOf(t, (state, row) => state.set(row, undefined));
  assert.deepEqual(await link.next(1), ["done", [["delete", "row", null]], null]);
});

test("a handler removes a field of an unchecked row by leaving it out", LIMIT, async (t) => {
  const clear = async (state, row) => state.set(row, { count: (await state.get(row)).count });
  const link = await stepOf(t, clear, { rows: { row: [{ count: 1, note: "gift" }] } });
  assert.deepEqual((await link.next(1))[1].at(-1), ["set", "row", null, { count: 1 }]);
});

test("a function that a handler does not await is logged whole", LIMIT, async (t) => {
  const add = async (state, row) => state.set(row, ((await state.get(row)) ?? 0) + 1);
  const forget = (state, row) => void add(state, row).catch(() => null);
  const [, uses] = await (await stepOf(t, forget, { rows: { row: [] } })).next(1);
  assert.deepEqual(uses.at(-1), ["set", "row", null, 1]);
  const link = await stepOf(t, forget);
  assert.equal((await link.next(1))[0], "read");
  assert.deepEqual(await link.ask(1, ["value", []]), ["done", [["set", "row", null, 1]], null]);
});

test("no step sees what another has put in an AsyncLocalStorage", LIMIT, async (t) => {
  const customer = new AsyncLocalStorage();
  const link = await stepOf(t, () => {
    const seen = customer.getStore() ?? "guest";
    customer.enterWith("ada");
    return seen;
  });
  assert.deepEqual([(await link.next(1))[2], (await link.next(2))[2]], ["guest", "guest"]);
});
