/** A function that does not fit its place is refused before it can act. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

test("a call that needs more than one input is refused", () => {
  for (const call of [
    (customer, amount) => [customer, amount],
    async function charge({ id }, amount) {
      return [id, amount];
    },
    (a, b, c) => [a, b, c],
    function* () {},
    ((customer, amount) => [customer, amount]).bind(null),
    (...all) => all,
    (customer, { amount }) => [customer, amount],
    (customer /* who, (if any */, amount = Number("5")) => [customer, amount],
  ]) {
    assert.throws(() => service("s").idempotent("charge", { call }), TypeError);
    assert.throws(() => service("s").atMostOnce("charge", { call: () => null, resolve: call }), TypeError);
  }
  assert.throws(() => service("s").handler("add", (state, one, other) => [state, one, other]), /one input/);
});

test("a second parameter that is for the call is taken", () => {
  for (const call of [(_, call) => call, (_, { signal }) => signal, (_, details) => details.key, (a, b) => [a, b]]) {
    service("s").idempotent("charge", { call });
  }
});

test("a call whose source hides its second input fails before it can send that", LIMIT, async (t) => {
  const [it, sent] = [service("s"), []];
  it.idempotent("text", { call: (a, b) => sent.push(`${a} ${b}`) });
  it.idempotent("json", { call: (a, b) => sent.push(JSON.stringify({ a, b })) });
  const link = await connected(t, it);
  for (const name of ["s/text", "s/json"]) {
    assert.match((await link.ask(1, ["call", name, "k", "ada", 1000, "key"]))[1], /is a `Call`, and no input/);
  }
  assert.deepEqual(sent, []);
});

test("a result that JSON cannot hold is refused where its schema shows that", () => {
  for (const output of [z.date(), z.object({ at: z.date().optional() }), z.array(z.set(z.string()))]) {
    assert.throws(() => service("s").idempotent("fetch", { output, call: () => null }), /JSON cannot hold/);
  }
});
