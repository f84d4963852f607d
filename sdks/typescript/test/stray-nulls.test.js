import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

const Payment = z.object({ id: z.int(), note: z.string().nullish() });
const record = () => null;

async function sent(t, answer, value, options = { record }) {
  const it = service("s");
  it.idempotent("charge", { answer, call: () => value, ...options });
  const [kind, written] = await (await connected(t, it)).ask(1, ["call", "s/charge", "k", null, 60_000, "key"]);
  assert.equal(kind, "answer");
  return written;
}

test("an answer for a record loses only the nulls that its schema lacks", LIMIT, async (t) => {
  for (const schema of [Payment, Payment.strict()]) {
    const value = [{ id: 1, note: null, error: null }];
    assert.deepEqual(await sent(t, z.array(schema), value), [{ id: 1, note: null }]);
    assert.ok("error" in value[0]);
  }
});

test("an answer keeps a null that its reader may need", LIMIT, async (t) => {
  const value = { id: 1, error: null };
  const Failed = Payment.extend({ error: z.string().default("declined") });
  for (const schema of [undefined, Payment.loose(), z.union([Failed, Payment])]) {
    assert.deepEqual(await sent(t, schema, value), value);
  }
  assert.deepEqual(await sent(t, Payment, value, {}), value);
});
