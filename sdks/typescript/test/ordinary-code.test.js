/** Wrong answers that ordinary code has got. A test that is "expected to fail" asserts the wrong one. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { service } from "tidewater";
import { Simulation } from "tidewater/testing";
import { z } from "zod";

const options = { server: join(process.env.TIDEWATER_BIN, "tidewater"), logger: { warn() {}, error() {} } };

async function simulate(t, program) {
  const simulation = await Simulation.start(program, options);
  t.after(() => simulation.close());
  return simulation;
}

test("an effect's amount keeps its default", async (t) => {
  const billing = service("billing");
  const charge = billing.idempotent("charge", { call: (_, amount = 5) => typeof amount });
  const renew = billing.workflow("renew", { expose: true }, (flow) => flow.call(charge, "ada", { key: "ada" }));
  assert.equal(await (await simulate(t, billing)).run(renew), "number");
});

// Known issue: journal/bugs/wrapped-function-gets-a-call.md
test("expected to fail: a bound function's amount keeps its default", async (t) => {
  const billing = service("billing");
  const charge = billing.idempotent("charge", { call: ((_, amount = 5) => typeof amount).bind(null) });
  const renew = billing.workflow("renew", { expose: true }, (flow) => flow.call(charge, "ada", { key: "ada" }));
  assert.equal(await (await simulate(t, billing)).run(renew), "object");
});

test("a replay reads the same uptime", async (t) => {
  const [desk, readings] = [service("desk"), new Set()];
  const file = desk.step("file", () => {});
  const stamp = desk.workflow("stamp", { expose: true }, async () => {
    readings.add(process.uptime());
    await file();
  });
  const simulation = await simulate(t, desk);
  await simulation.crashAfter(file, () => simulation.run(stamp), { of: "worker" });
  assert.equal(readings.size, 1);
});

test("a build that lacks a variant does not rewrite it", async (t) => {
  function build(plan) {
    const billing = service("billing");
    const account = billing.value("account", z.object({ plan, seats: z.number() }));
    const addSeat = billing.handler("add-seat", async (state) => {
      const row = (await state.get(account)) ?? { plan: "team", seats: 0 };
      state.set(account, { ...row, seats: row.seats + 1 });
      return row.plan;
    });
    return { billing, addSeat };
  }
  const [older, newer] = [build(z.enum(["free"]).catch("free")), build(z.enum(["free", "team"]))];
  const simulation = await simulate(t, newer.billing);
  await simulation.call(newer.addSeat, undefined, { key: "ada" });
  await simulation.deploy(older.billing);
  await assert.rejects(simulation.call(older.addSeat, undefined, { key: "ada" }), /fallback would replace/);
  await simulation.deploy(newer.billing);
  assert.equal(await simulation.call(newer.addSeat, undefined, { key: "ada" }), "team");
});
