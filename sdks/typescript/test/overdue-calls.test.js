/** A call that passes its time limit has its final reply only once its code has really ended. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { service } from "tidewater";

import { connected, LIMIT, Queue } from "./stand-in.js";

const LATE = "`s/export` passed its time limit of 20 ms";
const OVERDUE = `${LATE}, and its code is still running`;

test("a call that does not take its signal is awaited, and its late answer counts", LIMIT, async (t) => {
  const [it, answers] = [service("s"), new Queue()];
  it.idempotent("export", { call: () => answers.next() });
  it.idempotent("quick", { call: () => "done" });
  const link = await connected(t, it);
  assert.deepEqual(await link.ask(1, ["call", "s/export", "k", null, 20, "key"]), ["overdue", OVERDUE, true]);
  assert.deepEqual(await link.ask(2, ["alone", ["call", "s/quick", "k", null, 60_000, "other"]]), ["begun"]);
  assert.deepEqual(await link.next(2), ["answer", "done"]);
  answers.push("exported");
  assert.deepEqual(await link.next(1), ["answer", "exported"]);
});

test("an at-most-once call is awaited only under a limit", LIMIT, async (t) => {
  for (const limit of [undefined, { concurrency: 1 }]) {
    const it = service("s");
    it.atMostOnce("export", { call: () => new Promise(() => {}), resolve: () => "closed", limit });
    const link = await connected(t, it);
    assert.deepEqual(await link.ask(1, ["call", "s/export", "k", null, 20, null]), ["overdue", OVERDUE, !!limit]);
  }
});

test("an answer that follows the abort of a call's signal is not believed", LIMIT, async (t) => {
  const it = service("s");
  it.idempotent("export", { call: (_, { signal }) => once(signal, "abort").then(() => "declined") });
  const link = await connected(t, it);
  assert.deepEqual(await link.ask(1, ["call", "s/export", "k", null, 20, "key"]), ["unclear", LATE]);
});
