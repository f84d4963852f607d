// An engineer on call looks at kills, outages, a frozen ingress, a filling disk and a halted cluster.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { renameSync } from "node:fs";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { Skylark } from "./skylark.js";

const OUTAGE_SECONDS = Number(process.env.OUTAGE_SECONDS ?? 6);

describe("faults", () => {
  const cluster = new Cluster();
  const skylark = new Skylark(cluster);
  let tab, names;

  before(async () => {
    [tab] = await Promise.all([Console.launch(), cluster.up("--shards=1", "--own-shards=all")]);
    names = cluster.info.nodes.map((node) => node.name);
    await skylark.addFlight();
    await skylark.checkOut("k1");
    await eventually("the coordinator answers", async () => (await cluster.get("/v1/incidents")).incidents);
  });
  afterEach(() => tab.assertNoMishap());
  after(async () => {
    await tab?.browser.close();
    await cluster.kill();
  });

  const wholeAfter = (unixMs, pattern) =>
    eventually("the cluster is whole", async () => {
      const [latest] = (await cluster.get("/v1/incidents").catch(() => {}))?.incidents ?? [];
      const whole = latest?.whole_unix_micros / 1000;
      // Times are good to half a second, so a fault that followed sooner might count as part of this incident.
      return unixMs < whole && whole < Date.now() - 1000 && pattern.test(latest.summary);
    });

  async function whileFrozen(nodes, work) {
    cluster.signal(nodes, "SIGSTOP");
    await work().finally(() => cluster.signal(nodes, "SIGCONT"));
  }

  test("each kill has one line at every ingress, though no console was open", async () => {
    for (const { name, machine } of cluster.info.nodes) {
      cluster.signal([name], "SIGKILL");
      await wholeAfter(Date.now(), new RegExp(`${machine} went down`));
    }
    for (const ingress of cluster.info.ingress.toReversed()) {
      await tab.enter(ingress, cluster.info.token);
      await tab.open("incidents");
      await tab.shows("#incidents", /went down/);
      const lines = (await tab.all('[data-heading="What happened"]')).filter((line) => line.includes("went down"));
      const told =
        /^(m\d) went down, and was back after .* No rollback was reported\. All was whole after [\d.]+ m?s\.$/;
      assert.deepEqual(
        lines.map((line) => told.exec(line)?.[1] ?? line),
        ["m2", "m1", "m0"],
      );
    }
  });

  test("a recovery that lost nothing is not red", async () => {
    assert.deepEqual(await tab.all("#incidents .bad"), []);
    const [{ shard, incarnation }] = (await cluster.get("/v1/recoveries")).recoveries.toReversed();
    await tab.open("incidents/recovery", { shard, incarnation });
    await tab.shows("#recovery", /0 actions lost/);
    assert.deepEqual(await tab.all("circle.lost"), []);
  });

  test("a checkout still has all its steps after every node has been killed", async () => {
    await tab.open("runs/run", { workflow: "checkout/checkout", id: "k1" });
    await tab.shows("#steps", /cart.*seat-hold.*pricing.*fraud.*loyalty.*hotel.*car.*payment.*confirmation/);
    assert.deepEqual(await tab.all("#steps .badge"), Array(9).fill("succeeded"));
  });

  test("an outage is announced while it lasts, and keeps its length after the handback", async () => {
    const began = Date.now();
    await whileFrozen(names.slice(1), async () => {
      await tab.shows("#alerts .bad", /^No answer from \S+ on m1 and \S+ on m2\./);
      await tab.shows("#alerts .bad", /^11 shards in the state NO LEADER/);
      await sleep(began + 1000 * OUTAGE_SECONDS - Date.now());
    });
    await wholeAfter(Date.now(), /m1 and m2 froze/);
    const longest = (Date.now() - began) / 1000;
    await cluster.rebalance();
    await tab.open("incidents");
    const [, seconds] = await tab.shows("#incidents tr", /outage .*m1 and m2 froze, and were back after ([\d.]+) s/);
    assert.ok(OUTAGE_SECONDS - 1 <= seconds && seconds <= longest + 1, `${seconds} s`);
    await tab.assertFits("incidents", () => {});
  });

  test("an outage that no node survived has its length too, and the command has the same line", async () => {
    const began = Date.now();
    cluster.signal(names, "SIGSTOP");
    await sleep(500 * OUTAGE_SECONDS);
    cluster.signal(names, "SIGKILL");
    await wholeAfter(Date.now(), /m0, m1 and m2 went down/);
    await tab.open("incidents");
    const [words, seconds] = await tab.shows(
      "#incidents tr",
      /m0, m1 and m2 went down, and were back after ([\d.]+) s/,
    );
    assert.ok(OUTAGE_SECONDS / 2 - 1 <= seconds && seconds <= (Date.now() - began) / 1000, `${seconds} s`);
    assert.ok(execFileSync(process.env.SKYLARK, ["incidents", "--dir", cluster.dir]).includes(words));
  });

  test("old figures are marked as soon as the node that serves the console freezes", async () => {
    await tab.open("overview");
    await tab.shows(".stack:not(.stale) #workflows", /checkout\/checkout/);
    const failed = [];
    tab.page.on("requestfailed", (request) => failed.push(request.url()));
    await whileFrozen([names[0]], async () => {
      await tab.shows("#health.bad", /^Out of date$/);
      assert.deepEqual(failed, [], "the warning waits for no request to time out");
      await tab.shows("#alerts .bad", /^Out of date since .*does not answer/);
      await tab.shows(".stale #workflows", /checkout\/checkout/);
      await tab.shows(".stale #rate-chart", /^Rate/);
    });
    await tab.shows(".stack:not(.stale) #workflows", /checkout\/checkout/);
  });

  test("a cluster that has healed has no alert, unless this host's own disk is filling", async () => {
    await eventually("all is well", async () => {
      const alerts = await tab.all("#alerts li");
      return alerts.length ? alerts.every((it) => /disk space/.test(it)) : (await tab.all("#health.good")).length;
    });
  });

  // A real disk that fills needs a mount of its own, so the server's answer is edited.
  test("a disk that is filling is announced", async () => {
    const overview = await cluster.get("/v1/overview");
    overview.nodes[0].figures.disk_warning = "is running out of disk space";
    const answer = { contentType: "application/json", body: JSON.stringify(overview) };
    const edit = (request) => (request.url().endsWith("/v1/overview") ? request.respond(answer) : request.continue());
    const other = new Console(tab.browser, await tab.browser.newPage());
    await other.page.setRequestInterception(true);
    other.page.on("request", edit);
    await other.enter(cluster.info.ingress[0], cluster.info.token);
    await other.open("cluster");
    await other.shows("#alerts .warn", / on m0 is running out of disk space\.$/);
    await other.shows("#machines tr", /m0 .* filling [\d.]+ of [\d.]+ GiB free/);
    await other.page.close();
    await tab.page.bringToFront();
  });

  test("a halted shard is shown with the reason that `status` gives", async () => {
    renameSync(`${cluster.dir}/nodes`, `${cluster.dir}/away`);
    cluster.signal(names, "SIGKILL");
    await eventually("the reason is shown", async () => {
      const reason = (await cluster.get("/v1/cluster").catch(() => {}))?.shards?.[0].halted;
      return (
        reason && (await tab.all("#alerts .bad")).some((it) => it.startsWith(`coordinator/0 has halted: ${reason}`))
      );
    });
    await tab.assertFits("halted", () => tab.open("cluster"));
  });
});
