import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { Session } from "node:inspector";
import { test } from "node:test";

import { z } from "zod";

import { describe } from "../dist/schema.js";

const describedDefault = (value) => describe(z.object({ field: z.any().default(value) })).properties.field.default;

test("a manifest has the defaults that the source spells out", () => {
  for (const value of [
    "gift",
    "",
    'a "b"',
    "a\nb",
    0,
    -2.5,
    86_400_000,
    1e21,
    0xff,
    true,
    null,
    [],
    { size: ["small", 7] },
  ]) {
    assert.deepEqual(describedDefault(value), value);
  }
});

test("a manifest is the same whatever defaults a process has computed", () => {
  const inOneProcess = () => {
    const host = z.string().default(randomUUID());
    const Order = z.object({
      default: host,
      items: z.array(z.union([z.null(), z.object({ port: z.int().default(randomInt(2 ** 40, 2 ** 41)) })])),
      origin: z.object({ hosts: z.array(z.string()) }).default({ hosts: ["gift", randomUUID()] }),
      get next() {
        return Order.optional();
      },
    });
    return [Order, z.tuple([Order]), host].map(describe);
  };
  const [order] = inOneProcess();
  assert.deepEqual(inOneProcess(), inOneProcess());
  assert.deepEqual([order.properties.default, order.required], [{ type: "string" }, ["items"]]);
});

test("the scripts are listed once for all the defaults of a manifest, and again for a later one", async (t) => {
  await null;
  const { mock } = t.mock.method(Session.prototype, "connect");
  for (let count = 0; count < 3; count++) describedDefault(randomUUID());
  assert.equal(mock.callCount(), 1);
  await null;
  describedDefault(randomUUID());
  assert.equal(mock.callCount(), 2);
});
