import assert from "node:assert/strict";
import { test } from "node:test";

import { service, signal } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

async function verdict(t, value, otherSchema) {
  const it = service("s");
  it.workflow("w", { signals: [signal("due", z.object({ day: z.iso.date() }))] }, async () => null);
  const schema = otherSchema ?? JSON.parse(JSON.stringify(it.describe())).workflows.w.signals.due;
  const asked = ["step", "s/tidewater.check-signal", "k", null, {}, ["w", "due", schema, value]];
  const [kind, , why] = await (await connected(t, it)).ask(1, asked);
  assert.equal(kind, "done");
  return why;
}

test("a worker says why it cannot read a signal", LIMIT, async (t) => {
  assert.match(await verdict(t, { day: "31/12/2027" }), /day/);
  assert.equal(await verdict(t, { day: "2027-12-31" }), null);
});

test("a worker does not refuse a signal that may be meant for another build", LIMIT, async (t) => {
  assert.equal(await verdict(t, { day: "31/12/2027" }, { type: "object" }), null);
  assert.equal(await verdict(t, { day: "2027-12-31", hour: 9 }), null);
});
