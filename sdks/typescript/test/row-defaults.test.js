import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";

import { service, signal } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

async function replyTo(t, code, declaration, stored = null, step = "1.1.1/0") {
  const it = service("s");
  const row = it.value("row", ...declaration);
  it.handler("h", (state) => code(state, row));
  return (await connected(t, it)).ask(1, ["step", "s/h", "k", step, { rows: { row: [stored] } }, null]);
}

const ticketOf = async (state, row) => (await state.get(row)).ticket;
const READ = [["get", "row", null]];

test("no step or query reads a row that lacks a field with a changing default", LIMIT, async (t) => {
  for (const ticket of [z.string().default(randomUUID), z.number().default(() => Math.floor(Date.now() / 1000))]) {
    for (const step of ["1.1.1/0", null]) {
      const [kind, why] = await replyTo(t, ticketOf, [z.object({ ticket })], {}, step);
      assert.equal(kind, "unfit");
      assert.match(why, /`ticket`.*differ at each reading/);
    }
  }
});

test(
  "a row is read and not written if it has the field, or the default is constant or no default",
  LIMIT,
  async (t) => {
    for (const [schema, stored] of [
      [z.object({ ticket: z.string().default(randomUUID) }), { ticket: "a" }],
      [z.object({ ticket: z.string().default("a") }), {}],
      [z.object({}).transform(() => ({ ticket: "a", readAt: Date.now() })), {}],
    ]) {
      assert.deepEqual(await replyTo(t, ticketOf, [schema], stored), ["done", READ, "a"]);
    }
  },
);

function servicesWith(fee) {
  const [schema, code] = [z.object({ fee }), () => null];
  return [
    (it) => it.value("row", schema),
    (it) => it.table("rows", z.record(z.string(), z.array(z.union([z.string(), schema])))),
    (it) => it.handler("h", { input: schema }, code),
    (it) => it.workflow("w", { output: schema }, code),
    (it) => it.idempotent("e", { answer: schema, call: code }),
    (it) => it.workflow("w", { signals: [signal("go", schema)] }, code),
  ].map((declare) => () => {
    const it = service("s");
    declare(it);
    it.describe();
  });
}

const WITH_ANOTHER_DEFAULT = [
  z.int().nullable().default(5),
  z.int().default(5).nullable(),
  z.any().default(5),
  z
    .int()
    .nullish()
    .transform((it) => (it === undefined ? 5 : it)),
];
const HARMLESS = [z.int().nullish(), z.int().nullable(), z.int().nullable().default(null), z.int().default(5)];

test("a field that may be null has no other default", () => {
  for (const start of WITH_ANOTHER_DEFAULT.flatMap(servicesWith)) assert.throws(start, /`fee`.* may be null/);
  for (const start of HARMLESS.flatMap(servicesWith)) start();
});

test("another library's schema is judged as it fills such a field in", LIMIT, async (t) => {
  const foreign = (ticket) => ({ "~standard": { validate: z.object({ ticket })["~standard"].validate } });
  for (const field of WITH_ANOTHER_DEFAULT)
    assert.equal((await replyTo(t, ticketOf, [foreign(field)], {}))[0], "unfit");
  assert.deepEqual(await replyTo(t, ticketOf, [foreign(z.int().default(5))], {}), ["done", READ, 5]);
});

const store = (value) => (state, row) => {
  try {
    state.set(row, value);
  } catch {
    return "caught";
  }
};

test("a row with no declared fields holds an object only if it is unchecked", LIMIT, async (t) => {
  for (const [value, ...schema] of [[{ id: 1 }], [[[{}]]], [{}, z.unknown()], [[{}], z.array(z.any()).nullable()]]) {
    const [kind, why] = await replyTo(t, store(value), schema);
    assert.equal(kind, "unfit");
    assert.match(why, /unchecked: true/);
    const [, uses] = await replyTo(t, store(value), [...schema, { unchecked: true }]);
    assert.deepEqual(uses, [["set", "row", null, value]]);
  }
});

test("any other row is written", LIMIT, async (t) => {
  for (const [value, ...schema] of [
    [[1, "a", null, undefined]],
    [{ a: 1 }, z.record(z.string(), z.int())],
    [[{ id: 1 }], z.array(z.object({ id: z.int() }))],
  ]) {
    assert.equal((await replyTo(t, store(value), schema))[0], "done");
  }
});

test("a row that could hold only such objects is refused at the start", () => {
  const it = service("s");
  it.table("rows", z.record(z.string(), z.unknown()));
  assert.throws(() => it.describe(), /unchecked: true/);
});
