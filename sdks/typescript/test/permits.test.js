/** A step that is still running counts against its permit. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Failure, service } from "tidewater";
import { Simulation } from "tidewater/testing";

const options = { server: join(process.env.TIDEWATER_BIN, "tidewater"), logger: { warn() {}, error() {} } };

const ways = {
  "a failed Promise.all": (slow, quick) => Promise.all([slow(1), quick(true)]).catch(() => null),
  "a Promise.race": (slow, quick) => Promise.race([slow(1), quick(false)]),
};

for (const [name, leaveOpen] of Object.entries(ways)) {
  test(`a permit outlasts the other step of ${name}`, async (t) => {
    const [reports, log] = [service("reports"), []];
    const tenants = reports.limiter("tenants", { concurrency: 1 });
    const slow = reports.step("slow", async (number) => {
      log.push(`begin ${number}`);
      await sleep(700);
      log.push(`end ${number}`);
    });
    const quick = reports.step("quick", async (fails) => {
      while (log.length === 0) await sleep(5);
      if (fails) throw new Failure("no");
    });
    const twice = reports.workflow("twice", { expose: true }, async (flow) => {
      await flow.withPermit(tenants, { key: "ada" }, () => leaveOpen(slow, quick));
      await flow.withPermit(tenants, { key: "ada" }, () => slow(2));
    });
    const simulation = await Simulation.start(reports, options);
    t.after(() => simulation.close());
    await simulation.run(twice);
    assert.deepEqual(log, ["begin 1", "end 1", "begin 2", "end 2"]);
  });
}
