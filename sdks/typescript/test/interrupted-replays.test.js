import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, node, running, start } from "./stand-in.js";

const step = elsewhere("other").step("step");

const PAGES = 5000;
const QUICK = start("s/quick");
const replay = (name) => start(`s/${name}`, ...Array.from({ length: PAGES }, (_, page) => [page + 1, true, null]));

/** While a workflow is in `slow`, each of its activations outlasts a slice, so that it never ends before a test does. */
function replays(t) {
  const [it, slow, pages] = [service("s"), new Set(["one", "other"]), { one: 0, other: 0 }];
  for (const name of slow) {
    it.workflow(name, async (flow) => {
      for (let page = 0; page < PAGES; page++) {
        await flow.call(step, page, { key: "k" });
        pages[name]++;
        if (slow.has(name)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 25);
      }
    });
  }
  it.workflow("quick", async () => {});
  const row = it.value("row");
  it.handler("read", (state) => state.get(row));
  t.after(() => slow.clear());
  return { it, slow, pages };
}

async function letTurnsPass(link) {
  for (let number = 0; number < 5; number++) await link.ask(0, ["ping", number]);
}

test("replays end with their connection", LIMIT, async (t) => {
  const [{ it, pages }, standIn] = [replays(t), await node(t)];
  running(t, it, { cluster: standIn.cluster });
  const lost = await standIn.endpoint();
  lost.send(1, replay("one"));
  while (pages.one === 0) await sleep(10);
  lost.socket.destroy();

  const link = await (await standIn.accept()).welcome();
  const before = pages.one;
  await letTurnsPass(link);
  assert.equal(pages.one, before);
});

test("other work goes on only between the turns of a lone replay", LIMIT, async (t) => {
  const { it, slow, pages } = replays(t);
  const link = await connected(t, it);
  assert.deepEqual(await link.ask(1, ["alone", replay("one")]), ["begun"]);
  assert.deepEqual(await link.ask(2, QUICK), ["busy"]);
  assert.deepEqual(await link.ask(1, ["pause"]), ["paused"]);
  const before = pages.one;
  assert.equal((await link.ask(2, QUICK))[0], "decision");
  assert.deepEqual(await link.ask(3, ["alone", QUICK]), ["busy"]);
  await letTurnsPass(link);
  assert.equal(pages.one, before);

  assert.deepEqual(await link.ask(1, ["resume"]), ["begun"]);
  assert.deepEqual(await link.ask(2, QUICK), ["busy"]);
  slow.clear();
  const [kind, commands] = await link.next(1);
  assert.deepEqual([kind, commands.length, pages.one], ["decision", PAGES + 1, PAGES]);
  link.send(1, ["pause"]);
  assert.equal((await link.ask(2, QUICK))[0], "decision");
});

test("a lone replay goes on beside other replays", LIMIT, async (t) => {
  const { it, pages } = replays(t);
  const link = await connected(t, it);
  assert.deepEqual(await link.ask(1, ["alone", replay("one")]), ["begun"]);
  assert.deepEqual(await link.ask(1, ["pause"]), ["paused"]);
  link.send(2, replay("other"));
  assert.deepEqual(await link.ask(1, ["resume"]), ["paused"]);
  link.send(1, ["pause"]);
  assert.equal((await link.ask(3, QUICK))[0], "decision");
  const before = pages.one;
  while (pages.one === before) await letTurnsPass(link);
});

test("a lone replay does not wait for what began between its turns", LIMIT, async (t) => {
  const { it, slow } = replays(t);
  const link = await connected(t, it);
  assert.deepEqual(await link.ask(1, ["alone", replay("one")]), ["begun"]);
  assert.deepEqual(await link.ask(1, ["pause"]), ["paused"]);
  assert.equal((await link.ask(2, ["step", "s/read", "k", "r/1", {}, null]))[0], "read");
  await letTurnsPass(link);
  link.send(1, ["resume"]);
  assert.deepEqual(await link.ask(3, QUICK), ["busy"]);
  assert.deepEqual(await link.ask(1, ["pause"]), ["paused"]);
  assert.equal((await link.ask(3, QUICK))[0], "decision");
  await letTurnsPass(link);
  slow.clear();
  assert.equal((await link.ask(1, ["resume"]))[0], "decision");
});

test("a paused replay ends with its connection", LIMIT, async (t) => {
  const standIn = await node(t);
  running(t, replays(t).it, { cluster: standIn.cluster });
  const lost = await standIn.endpoint();
  assert.deepEqual(await lost.ask(1, ["alone", replay("one")]), ["begun"]);
  assert.deepEqual(await lost.ask(1, ["pause"]), ["paused"]);
  await letTurnsPass(lost);
  lost.socket.destroy();

  const link = await (await standIn.accept()).welcome();
  assert.deepEqual(await link.ask(1, ["alone", QUICK]), ["begun"]);
});
