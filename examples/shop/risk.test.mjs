import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Simulation } from "tidewater/testing";

import { OverLimit, risk, screen, unscreen } from "./risk.mjs";

const simulation = await Simulation.start(risk);
after(() => simulation.close());

test("an order past the limit is refused until an earlier one is taken back", async () => {
  const [order, ada] = [{ cents: 600_000 }, { key: "ada" }];
  await simulation.call(screen, order, ada);
  await assert.rejects(simulation.call(screen, order, ada), OverLimit);
  await simulation.call(unscreen, order, ada);
  assert.deepEqual(await simulation.call(screen, order, ada), order);
});

test("an order counts once, wherever a crash comes", async () => {
  await simulation.crashEverywhere(async (twin) => {
    for (const cents of [500_000, 500_000]) await twin.call(screen, { cents }, { key: "ada" });
    await assert.rejects(twin.call(screen, { cents: 1 }, { key: "ada" }), OverLimit);
  });
});
