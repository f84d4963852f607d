// A support desk finds runs, reads their histories and gives them orders.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";
import { after, afterEach, before, describe, test } from "node:test";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { MARKUP, audit, code, desk, refund, report } from "./desk.js";
import { Client, Worker, loadCluster } from "./sdk/index.js";
import { Skylark } from "./skylark.js";

const DATE = String.raw`\d+ \w+ \d{4}, \d\d:\d\d:\d\d`;
const ODD_ID = "a/b?c#d&e=<i>f";

/** It never answers about a checkout whose id begins with `unheard`. */
const gateway = http.createServer(async (request, response) => {
  const body = await text(request);
  if (`${request.url}${body}`.includes("unheard")) return;
  response.end(JSON.stringify({ status: body.includes("decline-") ? "declined" : "approved" }));
});

describe("runs", () => {
  const cluster = new Cluster();
  const skylark = new Skylark(cluster);
  let tab, worker, serving, client;

  before(async () => {
    await once(gateway.listen(0, "127.0.0.1"), "listening");
    const up = cluster.up("--shards=2", `--gateway=http://127.0.0.1:${gateway.address().port}`);
    [tab] = await Promise.all([Console.launch(), up]);
    await skylark.addFlight();
    // They take ten seconds to count as stuck, which the other tests fill.
    await Promise.all([1, 2, 3, 4, 5].map((number) => skylark.start(`unheard-${number}`)));
    worker = new Worker(desk, { cluster: cluster.dir, build: MARKUP });
    serving = worker.run();
    client = new Client(loadCluster(cluster.dir));
    await tab.enter(cluster.info.ingress[1], cluster.info.token);
  });
  afterEach(() => tab.assertNoMishap());
  after(async () => {
    await tab?.browser.close();
    worker?.stop();
    await serving;
    gateway.close().closeAllConnections();
    await cluster.kill();
  });

  async function confirm(order) {
    await tab.click(order);
    await tab.click("dialog .primary");
  }

  test("a bare id finds a checkout's outcome and its nine steps", async () => {
    await skylark.checkOut("k1");
    await tab.find("k1");
    await tab.shows("#standing", new RegExp(`^confirmed .*Started ${DATE}.*Ended ${DATE}`));
    await tab.shows("#output", /"code": "\w+"/);
    assert.deepEqual(await tab.all("#steps .badge"), Array(9).fill("succeeded"));
  });

  test("an id that never was is said to match no run", async () => {
    await tab.find("never-was");
    await tab.shows("#results", /No run matches\./);
  });

  test("a declined checkout says so, with its date, and its charge does not look approved", async () => {
    await skylark.checkOut("k2", { card: "decline-1" });
    await tab.find("k2");
    await tab.shows("#standing", new RegExp(`^declined at payment .*Ended ${DATE}`));
    await tab.shows("#steps tr", /payment\/charge failed 1 .*declined/);
    assert.deepEqual(await tab.all("#standing .good"), []);
  });

  test("filters and pages find each run once, and their address can be shared", async () => {
    const ids = Array.from({ length: 60 }, (_, number) => `many-${number}`);
    await Promise.all(ids.map((id) => skylark.checkOut(id, { traveler: "often" })));
    await tab.open("runs");
    const filters = { workflow: "checkout/checkout", state: "succeeded", label: "traveler:often", since: "1h" };
    for (const [name, value] of Object.entries(filters)) await tab.fill(`#filters [name=${name}]`, value);
    await tab.click("#filters button");
    await tab.shows("#results", /50 runs on this page/);
    const first = await tab.all("#results td:first-child");
    await tab.click("[rel=next]");
    await tab.shows("#results", /10 runs on this page/);
    await tab.page.reload();
    await tab.shows("#results", /10 runs on this page/);
    assert.deepEqual([...first, ...(await tab.all("#results td:first-child"))].sort(), ids.sort());
    assert.equal(await tab.page.$eval("[name=label]", (field) => field.value), "traveler:often");

    await tab.open("runs", { ...filters, since: "2h", until: "1h" });
    await tab.shows("#results", /No run matches\./);
    await tab.open("runs", { until: "yesterday" });
    await tab.shows("#results .error", /`until` must be a time/);
  });

  test("the rate and the wait are those of checkouts, and not of reads or refusals", async () => {
    let sent = 0;
    const others = setInterval(() => {
      skylark.request("GET", "/v1/checkouts/k1");
      skylark.request("PUT", "/v1/checkouts/k3", { authorization: "Bearer a guess" });
    }, 1000 / 60);
    const checkouts = setInterval(() => skylark.checkOut(`steady-${sent++}`), 1000 / 20);
    try {
      await tab.open("overview");
      await tab.shows("#rate-now", /^(1[5-9]|2[0-2]) ends a second, of checkout\/checkout/);
      await tab.shows("#latency-now", /^p50 (1[5-9]|[2-9]\d|\d{3})[.\d]* ms/);
      clearInterval(checkouts);
      await tab.shows("#rate-now", /^0 ends a second/);
      await tab.shows("#latency-now", /^no runs$/);
    } finally {
      [others, checkouts].forEach(clearInterval);
    }
  });

  test("a refused signal shows the server's error, and a sound one arrives with every digit", async () => {
    await client.start(refund, { customer: "ada" }, { id: "r1" });
    await tab.find("r1");
    await tab.shows("#standing", /Waiting for signal `approval`/);
    await tab.click("#signal");
    await tab.fill("dialog [name=name]", "aproval");
    await tab.click("dialog .primary");
    await tab.shows("dialog .error", /declare no signal `aproval`/);
    await tab.fill("dialog [name=name]", "approval");
    await tab.fill("dialog [name=value]", "9007199254740993");
    await tab.click("dialog .primary");
    await tab.shows("#outcome", /The signal is durable/);
    await tab.shows("#standing", /^refunded to ada/);
    await tab.shows("#output pre", /^9007199254740993$/);
  });

  test("an application's markup stays text, and an odd id has a link that works", async () => {
    await client.start(refund, { customer: MARKUP }, { id: ODD_ID });
    await tab.find(ODD_ID);
    await tab.shows("#standing .label", /^customer:<img/);
    await tab.click("#standing .label a");
    await tab.shows("#results", /1 run on this page/);
    assert.deepEqual(await tab.all("#results .label"), [`customer:${MARKUP}`]);
    await tab.click("#results td a");
    await tab.shows("#input", /onerror/);
    assert.deepEqual(await tab.all("h1"), [`Run ${ODD_ID}`]);
    assert.deepEqual(await tab.all("img, b, i"), []);
  });

  test("a paused run is announced on every page, and can be resumed", async () => {
    await client.start(audit, null, { id: "a1" });
    await tab.open("cluster");
    await tab.shows("#alerts .bad", /^1 run is paused/);
    await tab.open("runs", { state: "paused" });
    await tab.click("#results td a");
    await tab.shows("#standing", /^paused .*Why .*<img src=x/);
    code.isBroken = false;
    await confirm("#resume");
    await tab.shows("#output", /"audited"/);
  });

  test("the keyboard alone finds a run and cancels it, and keeps its place through a refresh", async () => {
    await client.start(refund, { customer: "bo" }, { id: "r2" });
    await tab.find("r2");
    await tab.tabTo("#cancel");
    await tab.page.keyboard.press("Enter");
    await tab.shows("dialog h2", /^Cancel desk\/refund r2\?$/);
    await tab.page.keyboard.press("Escape");
    await tab.page.waitForResponse((response) => response.url().endsWith("/r2"));
    assert.equal((await cluster.get("/v1/runs/desk/refund/r2")).state, "running");

    await tab.page.keyboard.press("Enter");
    await tab.tabTo("dialog .primary");
    await tab.page.keyboard.press("Enter");
    await tab.shows("#standing", /^cancelled/);

    await tab.tabTo('nav [href="#/cluster"]');
    await tab.page.keyboard.press("Enter");
    await tab.tabTo("#shards summary");
    await tab.page.keyboard.press("Enter");
    await tab.shows("#shards [open] tr", /^coordinator\/0 /);
  });

  test("a shared shard lists its instances", async () => {
    await tab.open("cluster");
    await tab.click('#shards [title="shared/0"]');
    await tab.shows("#shards [open] tr", /^shared\/0 [a-z-]+\/\d/);
  });

  test("services are listed with their workers' builds", async () => {
    await tab.open("services");
    await tab.shows("#services tr", /^desk \d+ in workers audit, refund, report/);
    await tab.shows("#services tr", /^payment 2 in the nodes .*charge/);
    await tab.shows("#workers tr", /^desk <img src=x .* typescript\//);
  });

  test("a schedule can be triggered and paused, and a limit shows its queue", async () => {
    await client.start(report, null, { id: "first" });
    await client.putSchedule(report, null, { id: "yearly", cron: "30 2 29 2 *", timeZone: "Europe/Paris" });
    await tab.open("schedules");
    await tab.shows("#schedules tr", new RegExp(`^yearly desk/report .* in Europe/Paris ${DATE}`));
    await confirm("#schedules button:last-child");
    await tab.shows("#outcome", /The run yearly@\S+ is queued/);
    await confirm("#schedules button:first-child");
    await tab.shows("#schedules tr", /paused yearly@/);
    await eventually("a run waits", async () => (await cluster.get("/v1/limits")).limits?.[0].waiting);
    await tab.open("schedules");
    await tab.shows("#limits tr", /^desk\/report 1 1 1$/);
  });

  test("a silent gateway shows as a failing effect, with a list of stuck runs", async () => {
    await tab.open("overview");
    await tab.shows("#alerts .bad", /^payment\/charge is failing, with 5 calls unanswered: \w/);
    await tab.shows("#alerts .bad", /^5 runs are stuck/);
    await tab.shows("#health.bad", /problems/);
    await tab.shows("#troubled", /(unheard-\d.*stuck.*){5}/);
    await tab.click('#alerts [href$="stuck"]');
    await tab.shows("#results", /5 runs on this page/);
  });

  test("nothing is cut off or overprinted in a narrow window", async () => {
    const run = (id) => ({ workflow: "checkout/checkout", id });
    for (const [name, page, query, last] of [
      ["trouble", "overview", {}, "#calls"],
      ["runs", "runs", { ended: false }, "#results table"],
      ["declined", "runs/run", run("k2"), "#steps"],
      ["stuck", "runs/run", run("unheard-1"), "#steps"],
      ["cluster", "cluster", {}, "#machines"],
      ["services", "services", {}, "#services table"],
      ["schedules", "schedules", {}, "#schedules:has(table) + #limits table"],
    ]) {
      await tab.assertFits(name, () => tab.open(page, query).then(() => tab.page.waitForSelector(last)));
    }
    await tab.open("runs/run", run("unheard-1"));
    await tab.click("#signal");
    await tab.assertFits("dialog", () => {});
  });

  test("a stuck run can be cancelled, killed and abandoned", async () => {
    await tab.open("runs", { id: "unheard-1" });
    await confirm("#cancel");
    await tab.shows("#events", /cancelled it/);
    await confirm("#kill");
    await tab.shows("#outcome", /The kill is durable/);
    await tab.click("#kill");
    await tab.click("dialog [name=abandon]");
    await tab.click("dialog .primary");
    await tab.shows("#standing", /^failed/);
    await tab.shows("#steps tr", /payment\/charge in doubt/);
  });
});
