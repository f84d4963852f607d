import assert from "node:assert/strict";
import { test } from "node:test";

import { elsewhere, service } from "tidewater";

import { connected, LIMIT, start } from "./stand-in.js";

const step = elsewhere("other").step("step");

test("many replays share one slice of each turn of the event loop", LIMIT, async (t) => {
  const it = service("s");
  let [inAll, inThisTurn, most] = [0, 0, 0];
  it.workflow("w", async (flow) => {
    for (let page = 0; page < 3; page++) {
      await flow.call(step, page, { key: "k" });
      inAll++;
      most = Math.max(most, ++inThisTurn);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 25);
    }
  });
  const link = await connected(t, it);
  let counting = setImmediate(function beginTurn() {
    inThisTurn = 0;
    counting = setImmediate(beginTurn);
  });
  t.after(() => clearImmediate(counting));

  const ids = Array.from({ length: 10 }, (_, index) => index + 1);
  const replay = start("s/w", [1, true, null], [2, true, null], [3, true, null]);
  for (const [kind] of await Promise.all(ids.map((id) => link.ask(id, replay)))) assert.equal(kind, "decision");

  assert.equal(inAll, 30);
  // Each activation outlasts a slice. One of the counter's turns may touch two of the loop's.
  assert.ok(most <= 2, `${most} activations shared a turn`);
});
