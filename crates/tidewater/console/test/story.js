// An operator signs in, watches a busy cluster, and looks into a crash. Start it with `run`.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import puppeteer from "puppeteer-core";

import { Cluster, eventually } from "./cluster.js";
import { startProxy } from "./proxy.js";

const HOT = "seat-hold/0";
const text = (fallback) => ({ type: "string", default: fallback });
const {
  shards,
  machines,
  rate,
  tls,
  screenshot,
  browser: executablePath,
} = parseArgs({
  options: {
    shards: text("3"),
    machines: text("3"),
    rate: text("1000"),
    tls: { type: "boolean" },
    screenshot: text(""),
    browser: text("/usr/bin/chromium"),
  },
}).values;

const cluster = new Cluster();
const browser = await puppeteer.launch({
  executablePath,
  args: ["--no-sandbox", "--no-proxy-server"],
  // The browser does not know the cluster's authority. `Cluster.get` checks the certificate.
  acceptInsecureCerts: true,
});
const page = await browser.newPage();
const mishaps = [];

const textOf = (selector) => page.$eval(selector, (element) => element.textContent);
const all = (selector) => page.$$eval(selector, (found) => found.map((it) => it.dataset.shard ?? it.textContent));
const shows = (selector, pattern) =>
  eventually(`${selector} shows ${pattern}`, async () => pattern.exec(await textOf(selector)));

async function signIn(token) {
  await page.locator("#token").fill(token);
  await Promise.all([page.waitForNavigation(), page.keyboard.press("Enter")]);
}

async function onlyTheOperatorGetsIn() {
  await page.goto(`${cluster.info.ingress.at(-1)}/console`);
  for (const wrong of ["a guess", cluster.info.client_token]) {
    await signIn(wrong);
    await shows("#trouble", /not the operator's token/);
    assert.deepEqual(await all(".shard"), []);
  }
  await signIn(cluster.info.token);
}

async function everyShardAndMachineIsOnShow() {
  await shows("#summary", new RegExp(`^${machines} machines`));
  assert.equal((await all("#shards .shard")).length, 10 * shards + 1);
  assert.equal((await all(".machine")).length, Number(machines));
  await page.locator(`#shards [data-shard="${HOT}"]`).hover();
  await shows("#pointed", /^seat-hold\/0: \d+ unsaved/);
}

async function loadShowsAsRateLatencyAndUnsavedWindows() {
  cluster.run("load", "--gentle", `--rate=${rate}`, "--seconds=300", "--hot-share=0.6");
  await eventually("the rate is near that of the load", async () => {
    const shown = parseInt((await textOf("#rate-now")).replaceAll(",", ""));
    return Math.abs(shown - rate) < rate / 5;
  });
  const [, p50] = await shows("#latency-now", /p50 ([\d.]+) ms/);
  assert.ok(p50 >= 8, "no reply is quicker than a flush");
  await eventually("a window is open", () =>
    page.$$eval(".shard span", (bars) => bars.some((bar) => bar.clientHeight)),
  );
  await shows("#stages", /to payment\/charge/);
}

async function aCrashIsDrawnAsAGraph() {
  // A crash loses only what is unsaved at that very moment, which may be nothing.
  const graph = await eventually("a crash discards work", async () => {
    await cluster.crash(HOT);
    await sleep(3000);
    const graph = await cluster.get("/v1/recoveries/graph");
    return graph.shard === HOT && graph.dependencies.length > 0 && graph;
  });
  await shows("#recovery", new RegExp(`^${HOT} was cut at entry ${graph.cut.toLocaleString("en")} `));
  const discarded = graph.touched.filter((it) => it.actions_discarded && it.shard !== HOT).map((it) => it.shard);
  assert.deepEqual(await all("#recovery circle.lost"), [HOT]);
  assert.deepEqual((await all("#recovery circle.discarded")).sort(), discarded.sort());
  assert.ok((await all("#recovery circle.untouched")).includes("cart/0"), "the cart comes before the seat hold");
  assert.ok((await all(`#recovery .edge[data-from="${HOT}"]`)).length > 0);
}

async function aCheckoutPassesTheBarrierTwice() {
  const { timelines } = await cluster.get("/v1/timelines");
  await sleep(1000);
  const timelineOf = ({ workflow, id }) => cluster.get(`/v1/runs/${workflow}/${id}/timeline`);
  const isCharged = (await Promise.all(timelines.map(timelineOf))).map((it) => it.actions?.length === 12);
  const { workflow, id } = timelines[isCharged.indexOf(true)];
  await page.locator("#wanted").fill(`${workflow}/<b>no one`);
  await page.keyboard.press("Enter");
  await shows("#timeline", /has no timeline/);
  await page.locator("#wanted").fill(`${workflow}/${id}`);
  await page.keyboard.press("Enter");
  await shows("#timeline", /cart\/record.*payment\/charge.*confirmation\/confirm/s);
  assert.equal((await all("#timeline circle.sea")).length, 12);
  assert.equal((await all("#timeline circle.passed")).length, 2);
}

async function aTimelineNamesTheStepThatACrashedLeaderTookWithIt() {
  const timelineOf = (name) => cluster.get(`/v1/runs/${name}/timeline`);
  const name = await eventually("a timeline outlives the crash of one of its shards", async () => {
    const names = (await cluster.get("/v1/timelines")).timelines.map(({ workflow, id }) => `${workflow}/${id}`);
    await sleep(1000);
    const isHot = ({ actions }) => actions?.length === 12 && actions.some((it) => it.shard === HOT);
    const name = names[(await Promise.all(names.map(timelineOf))).findIndex(isHot)];
    if (name) await cluster.crash(HOT);
    return name && (await timelineOf(name)).actions && name;
  });
  await page.locator("#wanted").fill(name);
  await page.keyboard.press("Enter");
  await shows("#timeline", new RegExp(`^Incomplete.*seat-hold/hold on ${HOT}`));
}

async function aPausedNodeMarksItsMachine() {
  // The page and `Cluster.get` use the last ingress and the first.
  const { name, machine } = cluster.info.nodes.filter((node) => node.ingress)[1];
  cluster.signal([name], "SIGSTOP");
  await shows("#trouble", /1 silent node/);
  assert.deepEqual(await all(".machine.ailing"), [machine]);
  cluster.signal([name], "SIGCONT");
}

async function theTokenStaysUnderItsPathPrefix() {
  const { origin, requests } = await startProxy(cluster.info, ["/flows", "/another"]);
  await page.goto(`${origin}/flows/console`);
  await signIn(cluster.info.token);
  await shows("#summary", new RegExp(`^${machines} machines`));
  await page.goto(`${origin}/another/console/`);
  await page.waitForSelector("#sign-in", { visible: true });
  const strays = requests.filter(({ prefix, hasToken }) => !prefix || (hasToken && prefix !== "/flows"));
  assert.deepEqual(strays, []);
}

async function takeScreenshot() {
  if (!screenshot) return;
  // Long enough for the charts to fill.
  await sleep(45_000);
  await page.locator("#wanted").fill("");
  await page.click("#latest");
  await page.locator(`#shards [data-shard="${HOT}"]`).hover();
  await sleep(1000);
  await page.screenshot({ path: screenshot, fullPage: true });
}

try {
  const layout = [`--shards=${shards}`, `--machines=${machines}`, `--nodes=seat-hold=${3 * shards}`];
  await cluster.up(...layout, tls ? "--tls" : "--no-tls");
  await page.setViewport({ width: 1440, height: 900 });
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("request", (it) => /^(data:|https?:\/\/127\.)/.test(it.url()) || mishaps.push(`fetched ${it.url()}`));
  for (const step of [
    onlyTheOperatorGetsIn,
    everyShardAndMachineIsOnShow,
    loadShowsAsRateLatencyAndUnsavedWindows,
    aCrashIsDrawnAsAGraph,
    aCheckoutPassesTheBarrierTwice,
    takeScreenshot,
    aTimelineNamesTheStepThatACrashedLeaderTookWithIt,
    aPausedNodeMarksItsMachine,
    theTokenStaysUnderItsPathPrefix,
  ]) {
    await step();
    assert.deepEqual(mishaps, []);
    console.log(`ok ${step.name}`);
  }
} finally {
  await browser.close();
  await cluster.stop();
}
