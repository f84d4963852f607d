import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, service, signal } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const ignore = () => null;

/** Each awaits a function that ends as a queue's job does. */
const callers = {
  "a function that returns it": (helper) => (async () => helper())(),
  "a promise that is resolved with it": (helper) => new Promise((resolve) => resolve(helper())),
  "a callback that returns it": (helper) => Promise.resolve().then(helper),
};

/** Whether a job that a side has announced to its workflow sends a step once that side has timed out. */
async function outlivesItsSide(t, call, { listensLate = false } = {}) {
  const it = service("s");
  it.workflow("w", async (flow) => {
    let announce;
    const listen = () => void new Promise((resolve) => (announce = resolve)).then(ignore);
    const job = async () => {
      await flow.sleep(100);
      await flow.call(step, { key: "late" });
    };
    const helper = async () => {
      for (let turn = 0; turn < 9; turn++) await null;
      announce(job());
    };
    if (!listensLate) listen();
    const side = flow.timeout(50, async () => {
      await call(helper);
      await flow.signal(signal("never"));
    });
    if (listensLate) listen();
    await side.catch(ignore);
    await flow.sleep(1000);
  });
  const link = await connected(t, it);
  const [, [commands]] = await link.ask(1, start("s/w"));
  const timers = commands.filter(([kind]) => kind === "sleep").sort((one, other) => one[3] - other[3]);
  assert.equal(timers.length, 2);
  const [, [afterTimeout]] = await link.ask(1, ["activate", [timers[0][3], false, [[timers[0][1], true, null]]]]);
  return !afterTimeout.some(([kind, number]) => kind === "drop" && number === timers[1][1]);
}

for (const [how, call] of Object.entries(callers)) {
  test(`a loser's job stops if it is announced by a helper that is awaited through ${how}`, LIMIT, async (t) => {
    assert.equal(await outlivesItsSide(t, call), false);
  });
}

// Known issue: journal/bugs/then-resolve-outlives-timeout.md
test(
  "expected to fail: a loser's job stops if it is announced to a promise that is newer than the loser",
  LIMIT,
  async (t) => {
    assert.equal(await outlivesItsSide(t, callers["a function that returns it"], { listensLate: true }), true);
  },
);
