import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");
const REFUSED = [1, false, { kind: "terminal", reason: "no" }];

const call = (flow) => flow.call(step, { key: "k", undo: step });
const chain = (flow) => flow.chain(1).step(step, { key: "k", undo: step }).step(step, { key: "k" });
const ignore = () => null;

/** The commands with which the run ends. */
async function ending(t, code, ...results) {
  const it = service("s");
  it.workflow("w", code);
  const link = await connected(t, it);
  let reply = await link.ask(1, start("s/w"));
  for (const result of results) reply = await link.ask(1, ["activate", [1000, false, [result]]]);
  return reply[1][0].map((command) => command.join(" ")).join("; ");
}

for (const [name, work] of Object.entries({
  "a chain": chain,
  "Promise.all": (flow) => Promise.all([chain(flow)]),
  "flow.race": (flow) => flow.race(chain(flow).run(), flow.sleep(1)),
})) {
  test(`a half-done chain stands if its failure is caught after a then on ${name}`, LIMIT, async (t) => {
    const code = (flow) =>
      work(flow)
        .then(ignore)
        .catch(() => "handled");
    assert.match(await ending(t, code, REFUSED), /^(drop 2; )?return handled$/);
  });
}

test("a half-done chain is named if nothing awaits its then", LIMIT, async (t) => {
  const code = async (flow) => {
    void chain(flow).then(ignore).catch(ignore);
    await flow.sleep(1);
    return "done";
  };
  assert.equal(await ending(t, code, REFUSED, [2, true, null]), "lost 1; return done");
});

test("a call that has succeeded is named, and not undone, if only a catch has watched it", LIMIT, async (t) => {
  const code = async (flow) => {
    let status = "paid";
    void call(flow).catch(() => (status = "declined"));
    await flow.sleep(1);
    return status;
  };
  assert.equal(await ending(t, code, [1, true, null], [2, true, null]), "lost 1; return paid");
});
