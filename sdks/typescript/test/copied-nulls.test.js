import assert from "node:assert/strict";
import { test } from "node:test";

import { retiring, service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

const Item = z.object({ id: z.int(), count: z.int() });
const Items = retiring(z.array(Item), "fax");

const item = (id, count = 1) => ({ id, count });
const untaxed = (id, count) => ({ ...item(id, count), tax: null });
const counted = (it) => Object.assign(it, { count: it.count + 1 });

/** Gives the rows `a` and `b` and the input to `code`, and writes its result to `b`. */
async function written(t, code, stored, input = null, schema = Items) {
  const it = service("s");
  const [a, b] = ["a", "b"].map((name) => it.value(name, schema));
  it.handler("h", { input: Item.nullable() }, async (state, given) => {
    state.set(b, code({ a: await state.get(a), b: await state.get(b), given }));
  });
  const rows = { a: stored.a ? [stored.a] : [], b: stored.b ? [stored.b] : [] };
  const reply = await (await connected(t, it)).ask(1, ["step", "s/h", "k", "1.1.1/0", { rows }, input]);
  return reply[0] === "done" ? reply[1].at(-1).at(-1) : reply[0];
}

test("an input that is stored keeps its unknown null", LIMIT, async (t) => {
  const input = untaxed(2);
  assert.deepEqual(await written(t, ({ b, given }) => [...b, given], { b: [item(1)] }, input), [item(1), input]);
  assert.deepEqual(await written(t, ({ given }) => given, { b: item(1) }, input, Item.strict()), input);
  assert.deepEqual(await written(t, ({ given }) => [{ ...given }], {}, input), [input]);
});

test("an input may take the place of an item with an unknown null", LIMIT, async (t) => {
  for (const copy of [(it) => it, structuredClone]) {
    const items = await written(t, ({ b, given }) => [b[1], copy(given)], { b: [untaxed(1), item(2)] }, untaxed(3));
    assert.deepEqual(items, [item(2), untaxed(3)]);
  }
});

test("an item that is changed and moved to another row keeps its unknown null", LIMIT, async (t) => {
  const items = await written(t, ({ a }) => [a[1], counted(a[0])], { a: [untaxed(1), item(2)] });
  assert.deepEqual(items, [item(2), untaxed(1, 2)]);
});

test("an item that is changed in place makes no step wait", LIMIT, async (t) => {
  const rows = { b: [untaxed(1), item(2), untaxed(3)] };
  assert.deepEqual(await written(t, ({ b }) => [counted(b[0])], rows), [untaxed(1, 2)]);
  assert.deepEqual(await written(t, ({ b }) => [item(4), b[2], counted(b[0])], rows), [
    item(4),
    untaxed(3),
    untaxed(1, 2),
  ]);
});

test("an item gets no null from the one whose value it takes", LIMIT, async (t) => {
  assert.deepEqual(await written(t, ({ b }) => [counted(b[1])], { b: [untaxed(1, 2), item(1)] }), [item(1, 2)]);
});

test("what is no copy gets no null", LIMIT, async (t) => {
  assert.deepEqual(await written(t, () => [item(2)], { a: [untaxed(1)] }, untaxed(3)), [item(2)]);
  assert.deepEqual(await written(t, () => [item(1)], { b: [item(1)] }, untaxed(1)), [item(1)]);
  assert.deepEqual(await written(t, () => item(1), { a: untaxed(1), b: item(2) }, null, Item), item(1));
});

test("a retired null is not copied", LIMIT, async (t) => {
  assert.deepEqual(await written(t, ({ a }) => a, { a: [{ ...item(1), fax: null }] }), [item(1)]);
});

test("a row whose schema has the field gets what the code wrote", LIMIT, async (t) => {
  for (const tax of [z.int().optional(), z.int().nullable().default(5)]) {
    assert.deepEqual(await written(t, ({ given }) => given, {}, untaxed(1), Item.extend({ tax })), item(1));
  }
});

test("a step waits if a new item equals one of another row, unless its null is retired", LIMIT, async (t) => {
  assert.equal(await written(t, ({ a }) => [{ ...a[0] }], { a: [untaxed(1)] }), "unfit");
  assert.deepEqual(await written(t, ({ a }) => [{ ...a[0] }], { a: [{ ...item(1), fax: null }] }), [item(1)]);
});
