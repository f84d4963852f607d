import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";

import { z } from "zod";

import { describe, readStable } from "../dist/schema.js";

test("a name that begins with the date is no time", () => {
  const read = (make) => readStable(z.object({ field: z.string().default(make) }), {}, { fillsTimes: true });
  assert.ok(read(() => new Date().toISOString().slice(0, 10)));
  assert.throws(() => read(() => `${new Date().toISOString()}-order`), /differ at each reading/);
});

test("a client must send a field whose changing default no journal could keep", () => {
  class Id {
    constructor(text) {
      this.text = text;
    }
  }
  const random = z.string().default(() => randomUUID());
  const description = describe(
    z.object({
      instance: random.transform((text) => new Id(text)),
      text: random.transform((text) => `id-${text}`),
      date: z.date().default(() => new Date()),
      fixed: z
        .string()
        .default("a")
        .transform((text) => new Id(text)),
    }),
  );
  assert.deepEqual(description.required, ["instance"]);
  assert.doesNotMatch(JSON.stringify(description), /cannotBeKept/);
});
