// The console claims no more than is known, of losses and of waits, and says what a crash has cost.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { after, afterEach, before, describe, test } from "node:test";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { Skylark } from "./skylark.js";

/** It never answers a charge, and says of each that it has not arrived. */
let charges = 0;
const gateway = http.createServer((request, response) => {
  if (request.url.endsWith("/resolve")) response.end(JSON.stringify({ status: "closed" }));
  else charges++;
});

describe("doubts", () => {
  const cluster = new Cluster();
  const skylark = new Skylark(cluster);
  let tab;

  before(async () => {
    await once(gateway.listen(0, "127.0.0.1"), "listening");
    const up = cluster.up("--shards=1", "--own-shards=all", `--gateway=http://127.0.0.1:${gateway.address().port}`);
    [tab] = await Promise.all([Console.launch(), up]);
    await skylark.addFlight();
    await tab.enter(cluster.info.ingress[0], cluster.info.token);
  });
  afterEach(() => tab.assertNoMishap());
  after(async () => {
    await tab?.browser.close();
    gateway.close().closeAllConnections();
    await cluster.kill();
  });

  /** In a second tab, in which one route's answers are edited. */
  async function withEdited(path, edit, look) {
    const other = new Console(tab.browser, await tab.browser.newPage());
    await other.page.setRequestInterception(true);
    other.page.on("request", async (request) => {
      if (new URL(request.url()).pathname !== path) return request.continue();
      const body = JSON.stringify(edit(await cluster.get(path)));
      await request.respond({ contentType: "application/json", body }).catch(() => {});
    });
    await other.enter(cluster.info.ingress[0], cluster.info.token);
    await look(other);
    other.assertNoMishap();
    await other.page.close();
    await tab.page.bringToFront();
  }

  test("runs that take minutes have a range, and an axis whose figures are whole", async () => {
    const began = Date.now();
    const addSlowRuns = (overview) => {
      const counts = [...overview.duration_bounds_ms, Infinity].map((it) => (it === 300_000 ? Date.now() - began : 0));
      return { ...overview, durations: { "checkout/checkout": { "checkout/0": { counts } } } };
    };
    await withEdited("/v1/overview", addSlowRuns, async (other) => {
      await other.open("overview");
      await other.shows("#latency-now", /^p50 1\.0 min to 5\.0 min, p99 1\.0 min to 5\.0 min$/);
      await other.shows("#workflows tr", /1\.0 min to 5\.0 min/);
      const starts = await other.page.$$eval("#latency text", (all) => all.map((it) => it.getBBox().x));
      assert.ok(starts.length > 2 && starts.every((x) => x >= 0), `${starts}`);
    });
  });

  test("an incident counts the calls that it has closed, and links to their runs", async () => {
    await skylark.start("cut-short");
    await eventually("the charge has arrived", () => charges);
    const { shards } = await cluster.get("/v1/cluster");
    cluster.signal([shards.find((shard) => shard.name === "payment/0").leader], "SIGKILL");
    await eventually("a node serves the console", () => tab.page.reload().then(Boolean, () => false));
    await tab.open("incidents");
    await tab.shows("#incidents tr", /At least 1 run had such a call fail\./);
    await tab.click("#incidents a[href*=cut-short]");
    await tab.shows("#standing", /unresolved at payment/);
    await tab.open("incidents");
    await tab.click("#incidents a[href*=failover]");
    await tab.shows("main", /cut-short/);
  });

  test("once every node has been killed, losses and rewound workflows are not known", async () => {
    await eventually("the cluster is whole", async () => {
      const { incidents } = await cluster.get("/v1/incidents").catch(() => ({}));
      return incidents?.[0].whole_unix_micros && incidents[0].whole_unix_micros / 1000 < Date.now() - 1000;
    });
    const names = cluster.info.nodes.map((node) => node.name);
    cluster.signal(names, "SIGKILL");
    await tab.open("incidents");
    const [line] = await tab.shows("#incidents tr", /.*m0, m1 and m2 went down.*All was whole.*/);
    assert.match(line, /losses not known .*Losses are not known/);
    assert.doesNotMatch(line, /no rollback/i);

    await tab.open("incidents/recovery", { shard: "seat-hold/0" });
    await tab.shows("#recovery", /rewound workflows not known/);
    assert.ok((await tab.all("#recovery circle.unknown")).includes("checkout/0"));
    assert.deepEqual(await tab.all("#recovery circle.untouched"), []);
  });

  test("a graph's lines have arrowheads, and its caption turns with it", async () => {
    const dependencies = [{ from: "seat-hold/0", to: "pricing/0", actions: 3 }];
    await withEdited(
      "/v1/recoveries/graph",
      (graph) => ({ ...graph, dependencies }),
      async (other) => {
        for (const [width, direction] of [
          [1440, /to the right unless/],
          [600, /downwards unless/],
        ]) {
          await other.resize(width);
          await other.open("incidents/recovery");
          await other.shows("#recovery .note", direction);
          const head = await other.page.$eval("#recovery .edge", (edge) => getComputedStyle(edge).markerEnd);
          assert.ok(head.includes("#arrowhead") && (await other.page.$("#recovery marker#arrowhead")));
        }
        await other.assertFits("arrows", () => other.open("incidents/recovery"));
        await other.shows("#recovery .note", /arrow/);
      },
    );
  });
});
