import assert from "node:assert/strict";
import { test } from "node:test";

import { z } from "zod";

import { BadValue, parse, stringify } from "../dist/json.js";
import { describe, LossyValue, read, retiring, write } from "../dist/schema.js";

const nest = (depth) => (depth ? [nest(depth - 1)] : 0);

test("a value comes back as it was written", () => {
  for (const [value, text] of [
    [2n ** 53n, "9007199254740992"],
    [{ id: -(2n ** 64n), card: "4242424242424242" }, '{"id":-18446744073709551616,"card":"4242424242424242"}'],
    [Number.MAX_SAFE_INTEGER, "9007199254740991"],
    [2 ** 60, "1.152921504606847e+18"],
    [["\\", 2n ** 60n, '"'], '["\\\\",1152921504606846976,"\\""]'],
    [nest(100), `${"[".repeat(100)}0${"]".repeat(100)}`],
  ]) {
    assert.equal(stringify(write(undefined, value)), text);
    assert.deepEqual(parse(text), value);
  }
});

test("a long integer is found beside a megabyte of escapes", () => {
  const value = ['"'.repeat(1 << 19), 2n ** 64n];
  assert.deepEqual(parse(stringify(value)), value);
});

test("nothing is null to other readers, an undefined field is left out, and a small bigint is a number", () => {
  assert.equal(JSON.parse(stringify(write(undefined, undefined))), null);
  assert.deepEqual(write(undefined, { hotel: undefined, seats: 2n }), { seats: 2 });
});

test("a value that would come back changed is refused", () => {
  const circle = {};
  circle.next = circle;
  for (const [value, complaint] of [
    [{ price: [Infinity] }, /at `price.0`: JSON has no Infinity/],
    [new Set([1]), /a Set/],
    [new Map(), /a Map/],
    [new Date(), /a Date/],
    [new (class Order {})(), /a Order/],
    [{ toJSON: () => 1 }, /no function/],
    ["\ud800", /surrogate/],
    [10n ** 308n, /308 digits/],
    [nest(101), /100 deep/],
    [circle, /100 deep/],
  ]) {
    assert.throws(() => write(undefined, value), complaint);
  }
});

test("a value that its schema would refuse, drop or change is not written", () => {
  assert.throws(() => write(z.object({ seats: z.int() }), { seats: "2" }), /at `seats`/);
  assert.throws(() => write(z.object({}), { seats: 2 }), /would drop/);
  assert.throws(
    () =>
      write(
        z.number().transform((it) => 100 * it),
        2,
      ),
    /another value/,
  );
  assert.equal(write(z.coerce.bigint(), 5n), 5);
});

test("a reading that would lose something is told from a mismatch", () => {
  const Trip = z.object({ legs: z.array(z.object({ to: z.string() })), weight: z.coerce.number().optional() });
  for (const filled of [0, false, "", []]) {
    assert.throws(() => read(Trip, { legs: [{ to: "Oslo", gate: filled }] }), LossyValue);
  }
  assert.throws(() => read(Trip, { legs: [], weight: 2n ** 53n + 1n }), LossyValue);
  assert.throws(
    () => read(Trip, { legs: 1 }),
    (error) => error instanceof BadValue && !(error instanceof LossyValue),
  );
  assert.deepEqual(read(Trip, { legs: [], later: null }), { legs: [] });
  assert.deepEqual(read(retiring(Trip, "legs.gate"), { legs: [{ to: "Oslo", gate: 4 }] }), { legs: [{ to: "Oslo" }] });
  assert.throws(() => read(retiring(Trip, "legs.gate"), { legs: [], gate: 4 }), LossyValue);
});

test("a schema may transform what it reads", () => {
  const When = z.object({ at: z.coerce.date(), name: z.string().trim() });
  assert.deepEqual(read(When, { at: 0, name: " a " }), { at: new Date(0), name: "a" });
});

test("an async schema is refused", () => {
  assert.throws(
    () =>
      read(
        z.string().refine(async () => true),
        "a",
      ),
    /must not be async/,
  );
});

test("a schema describes itself if it can", () => {
  assert.equal(describe(z.string()).type, "string");
  const { properties } = describe(z.object({ name: z.string(), serial: z.bigint() }));
  assert.deepEqual(properties, { name: { type: "string" }, serial: {} });
  assert.deepEqual(describe({ "~standard": { jsonSchema: { input: assert.fail } } }), {});
});
