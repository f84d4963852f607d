import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const hold = (flow) => flow.call(step, { key: "k", undo: step });

/** The patches that the code sends, given the successes of these commands. */
async function receipts(t, code, ...numbers) {
  const it = service("s");
  it.workflow("w", code);
  const link = await connected(t, it);
  const [, decisions] = await link.ask(1, start("s/w"));
  for (const number of numbers) {
    decisions.push(...(await link.ask(1, ["activate", [1000, false, [[number, true, null]]]]))[1]);
  }
  return decisions.flat().flatMap(([kind, name]) => (kind === "patch" ? [name] : []));
}

test("a result that came through Promise.all is told as taken, once", LIMIT, async (t) => {
  const code = async (flow) => {
    await Promise.all([hold(flow), flow.sleep(1)]);
    await Promise.all([hold(flow), hold(flow)]);
  };
  assert.deepEqual(await receipts(t, code, 1, 2), ["tidewater.taken 1"]);
});

test("a result that nothing has awaited is told as held until the code reads it", LIMIT, async (t) => {
  const code = async (flow) => {
    const first = hold(flow);
    await flow.sleep(1);
    await hold(flow);
    await first;
    await hold(flow);
  };
  assert.deepEqual(await receipts(t, code, 1, 2, 3), ["tidewater.held 1", "tidewater.taken 1", "tidewater.taken 3"]);
});

test("nothing is told of a result that only another function has had", LIMIT, async (t) => {
  const code = async (flow) => {
    const first = (async () => await hold(flow))();
    await flow.sleep(1);
    await hold(flow);
    await first;
  };
  assert.deepEqual(await receipts(t, code, 1, 2), []);
});

test("a result that was told as held is told as seen once another function has had it", LIMIT, async (t) => {
  const code = async (flow) => {
    const first = hold(flow);
    await flow.sleep(1);
    const second = hold(flow);
    const reader = (async () => await first)();
    await flow.sleep(1);
    await Promise.all([hold(flow), hold(flow), second, reader]);
  };
  assert.deepEqual(await receipts(t, code, 1, 2, 4), ["tidewater.held 1", "tidewater.seen 1"]);
});
