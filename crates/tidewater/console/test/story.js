// An operator signs in, watches a busy cluster, and looks into a crash. Start it with `run`.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { startProxy } from "./proxy.js";

const HOT = "seat-hold/0";
const text = (fallback) => ({ type: "string", default: fallback });
const { shards, machines, rate, tls } = parseArgs({
  options: {
    shards: text("3"),
    machines: text("3"),
    rate: text("1000"),
    tls: { type: "boolean" },
  },
}).values;

const cluster = new Cluster();
const tab = await Console.launch();
const { browser, page, all } = tab;
const textOf = (selector) => page.$eval(selector, (element) => element.textContent);
const shows = (selector, pattern) => tab.shows(selector, pattern);
const signIn = (token) => tab.signIn(token);

async function openTimeline(name) {
  const [service, workflow, id] = name.split("/");
  await tab.open("runs/run", { workflow: `${service}/${workflow}`, id });
  await page.focus("#timing summary");
  await page.keyboard.press("Enter");
}

async function onlyTheOperatorGetsIn() {
  await page.goto(`${cluster.info.ingress.at(-1)}/console`);
  for (const wrong of ["a guess", cluster.info.client_token]) {
    await signIn(wrong);
    await shows("#refusal", /not the operator's token/);
    assert.deepEqual(await all(".shard"), []);
  }
  await signIn(cluster.info.token);
}

async function everyShardAndMachineIsOnShow() {
  await tab.open("cluster");
  await shows("#machines h2 span", new RegExp(`^${machines} machines`));
  assert.equal((await all("#shards .shard")).length, 10 * shards + 1);
  assert.equal(new Set(await all("[data-heading=Machine]")).size, Number(machines));
  await tab.click(`#shards [title="${HOT}"]`);
  await shows("#shards [open] tr", /^seat-hold\/0 .* \d+ \d+/);
}

async function loadShowsAsRateLatencyAndUnsavedWindows() {
  await tab.open("overview");
  cluster.run("load", "--gentle", `--rate=${rate}`, "--seconds=300", "--hot-share=0.6");
  await eventually("the rate is near that of the load", async () => {
    const shown = parseInt((await textOf("#rate-now")).replaceAll(",", ""));
    return Math.abs(shown - rate) < rate / 5 && (await textOf("#rate-now")).endsWith("checkout/checkout");
  });
  const [, p50] = await shows("#latency-now", /p50 ([\d.]+) ms/);
  assert.ok(p50 >= 8, "no reply is quicker than a flush");
  await tab.open("cluster");
  await eventually("a window is open", () =>
    page.$$eval(".shard span", (bars) => bars.some((bar) => bar.clientHeight)),
  );
  await tab.open("overview");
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
  await tab.open("incidents");
  await shows(
    "#incidents tr",
    /went down.* Losses on .*seat-hold\/0.* rolled back \d+ unsaved actions.* All was whole/,
  );
  await tab.click(`#incidents [href$="${new URLSearchParams({ shard: HOT, incarnation: graph.incarnation })}"]`);
  await shows("#recovery", new RegExp(`^${HOT} was cut at entry ${graph.cut.toLocaleString("en")} `));
  const discarded = graph.touched.filter((it) => it.actions_discarded && it.shard !== HOT).map((it) => it.shard);
  assert.deepEqual(await all("#recovery circle.lost"), [HOT]);
  assert.deepEqual((await all("#recovery circle.discarded")).sort(), discarded.sort());
  assert.ok((await all("#recovery circle.untouched")).includes("cart/0"), "the cart comes before the seat hold");
  assert.ok((await all(`#recovery .edge[data-from="${HOT}"]`)).length > 0);
  await tab.assertFits("recovery", () => page.reload().then(() => shows("#recovery", /was cut/)));
  await shows("#incident", /went down/);
  await tab.resize(390);
  await page.reload();
  await shows("#recovery", /was cut/);
  const hidden = await page.$$eval(
    "#recovery circle",
    (dots) => dots.filter((it) => it.getBoundingClientRect().right > innerWidth).length,
  );
  assert.equal(hidden, 0, "a narrow window shows every shard");
  await tab.resize(1440);
}

async function aCheckoutPassesTheBarrierTwice() {
  const timelineOf = ({ workflow, id }) => cluster.get(`/v1/runs/${workflow}/${id}/timeline`);
  // The list is short, and its checkouts may all be declined, unfinished, or partly forgotten by a change of leader.
  const { workflow, id } = await eventually("a charged checkout has a whole timeline", async () => {
    const { timelines } = await cluster.get("/v1/timelines");
    await sleep(1000);
    return timelines[(await Promise.all(timelines.map(timelineOf))).findIndex((it) => it.actions?.length === 12)];
  });
  await openTimeline(`${workflow}/<b>no one`);
  await shows("#timeline", /has no timeline/);
  await openTimeline(`${workflow}/${id}`);
  await shows("#timeline", /cart\/record.*payment\/charge.*confirmation\/confirm/s);
  assert.equal((await all("#timeline circle.sea")).length, 12);
  assert.equal((await all("#timeline circle.passed")).length, 2);
  await tab.assertFits("timeline", () => {});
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
  await openTimeline(name);
  await shows("#timeline", new RegExp(`^Incomplete.*seat-hold/hold on ${HOT}`));
}

async function aPausedNodeMarksItsMachine() {
  // The page and `Cluster.get` use the last ingress and the first.
  const { name, machine } = cluster.info.nodes.filter((node) => node.ingress)[1];
  cluster.signal([name], "SIGSTOP");
  await tab.open("cluster");
  await shows("#alerts li", new RegExp(`^No answer from ${name} on ${machine}.$`));
  assert.deepEqual(await all("#machines tr:has(.bad) [data-heading=Machine]"), [machine]);
  cluster.signal([name], "SIGCONT");
}

async function theTokenStaysUnderItsPathPrefix() {
  const { origin, requests } = await startProxy(cluster.info, ["/flows", "/another"]);
  await page.goto(`${origin}/flows/console`);
  await signIn(cluster.info.token);
  await tab.click('nav [href="#/cluster"]');
  await shows("#machines h2 span", new RegExp(`^${machines} machines`));
  await page.goto(`${origin}/another/console/`);
  await page.waitForSelector("#sign-in", { visible: true });
  const strays = requests.filter(({ prefix, hasToken }) => !prefix || (hasToken && prefix !== "/flows"));
  assert.deepEqual(strays, []);
}

async function takeScreenshot() {
  if (!process.env.SCREENSHOTS) return;
  // Long enough for the charts to fill.
  await sleep(60_000);
  await tab.assertFits("overview", () => tab.open("overview").then(() => sleep(1000)));
}

try {
  const layout = [`--shards=${shards}`, `--machines=${machines}`, `--nodes=seat-hold=${3 * shards}`];
  await cluster.up(...layout, "--own-shards=all", tls ? "--tls" : "--no-tls");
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
    tab.assertNoMishap();
    console.log(`ok ${step.name}, at ${process.uptime().toFixed(0)} s`);
  }
} finally {
  await browser.close();
  await cluster.stop();
}
