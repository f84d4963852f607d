/** A workflow that asks the platform for the time or a random value gets one that a replay repeats. */

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { uptime } from "node:os";
import { test } from "node:test";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");

async function decide(t, code, declare = () => undefined) {
  const it = service("s");
  const declared = declare(it);
  it.workflow("w", (flow) => code(flow, declared));
  return (await connected(t, it)).ask(1, start("s/w"));
}

async function outputOf(t, read) {
  const [, [[[kind, output]]]] = await decide(t, async () => (await null) ?? read());
  assert.equal(kind, "return");
  return output;
}

for (const read of [
  () => Date.now(),
  () => new Date().getTime(),
  () => Date.parse(Date()),
  () => new (class extends Date {})().getTime(),
  () => performance.now(),
  () => Number(process.hrtime.bigint()) / 1e6,
  () => process.hrtime()[0] * 1000,
  () => process.hrtime([0, 999_999_000])[1],
  () => uptime() * 1000,
]) {
  test(`${read} gives the flow's time only in a workflow`, LIMIT, async (t) => {
    assert.equal(await outputOf(t, read), 1000);
    assert.notEqual(read(), 1000);
    assert.ok(new Date(5) instanceof Date && new Date(5).constructor === Date);
  });
}

for (const draw of [() => Math.random(), () => crypto.randomUUID(), () => randomUUID()]) {
  test(`${draw} is the same in a replay, and differs from the next`, LIMIT, async (t) => {
    const [first, second] = await outputOf(t, () => [draw(), draw()]);
    assert.deepEqual(await outputOf(t, () => [draw(), draw()]), [first, second]);
    assert.equal(new Set([first, second, draw(), draw()]).size, 4);
  });
}

for (const make of [() => randomBytes(4), () => crypto.getRandomValues(new Uint8Array(4))]) {
  test(`${make} pauses the run at once`, LIMIT, async (t) => {
    const [kind, why] = await decide(t, make);
    assert.deepEqual([kind, why.includes("Make it in a handler"), make().length], ["unfit", true, 4]);
  });
}

test("other draws are counted, and shift none of the flow's", LIMIT, async (t) => {
  const plain = (flow) => flow.call(step, flow.random(), { key: "k" });
  const [, [[, chain]]] = await decide(t, plain);
  const [, [commands]] = await decide(t, (flow) => Math.random() >= 0 && plain(flow));
  assert.deepEqual(commands, [["drew", 1, 1], chain]);
});

test("a child's lone argument is its input, and is refused if it could be the options", LIMIT, async (t) => {
  const declare = (it) => it.workflow("child", (_, input) => input);
  const [, [[child]]] = await decide(t, (flow, it) => flow.child(it, { id: "7", count: 2 }), declare);
  assert.deepEqual(child, ["child", 1, 0, "s/child", null, { id: "7", count: 2 }]);
  assert.match((await decide(t, (flow, it) => flow.child(it, { id: "7" }), declare))[1], /Give both/);
});
