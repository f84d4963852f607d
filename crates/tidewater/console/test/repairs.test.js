// An operator repairs runs, and slips at the keyboard.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { Client, Worker, loadCluster, service } from "./sdk/index.js";
import { Skylark } from "./skylark.js";

const silentGateway = http.createServer(() => {});

const code = { isBroken: true };
const till = service("till");
const open = till.handler("open", (_state, amount) => amount + 1);
const count = till.handler("count", (_state, amount) => {
  if (code.isBroken) throw new Error("a typing mistake");
  return amount * 2;
});
const close = till.workflow("close", { expose: true }, async (flow, amount) =>
  flow.call(count, await flow.call(open, amount, { key: "drawer" }), { key: "drawer" }),
);

describe("repairs", () => {
  const cluster = new Cluster();
  const skylark = new Skylark(cluster);
  let tab, worker, serving, client;

  before(async () => {
    await once(silentGateway.listen(0, "127.0.0.1"), "listening");
    const up = cluster.up("--shards=1", `--gateway=http://127.0.0.1:${silentGateway.address().port}`);
    [tab] = await Promise.all([Console.launch(), up]);
    await skylark.addFlight();
    await skylark.start("unheard");
    worker = new Worker(till, { cluster: cluster.dir });
    serving = worker.run();
    client = new Client(loadCluster(cluster.dir));
    await tab.enter(cluster.info.ingress[0], cluster.info.token);
  });
  afterEach(() => tab.assertNoMishap());
  after(async () => {
    await tab?.browser.close();
    worker?.stop();
    await serving;
    silentGateway.close().closeAllConnections();
    await cluster.kill();
  });

  const stateOf = async (workflow, id) => (await cluster.get(`/v1/runs/${workflow}/${id}`)).state;
  const untilState = (id, state) =>
    eventually(`${id} is ${state}`, async () => (await stateOf("till/close", id)) === state);

  async function pause(id) {
    code.isBroken = true;
    await client.start(close, 20, { id });
    await untilState(id, "paused");
    await tab.open("runs/run", { workflow: "till/close", id });
  }

  async function settle(button, outcome, value) {
    await tab.click(button);
    await tab.fill("dialog [name=outcome]", outcome);
    await tab.fill("dialog [name=value]", value);
    await tab.click("dialog .primary");
  }

  test("a paused run names its defect, and a retry takes up the fix", async () => {
    await pause("retried");
    await tab.shows("#standing", /has a defect.*a typing mistake/);
    await tab.click("#retry");
    await tab.click("dialog .primary");
    await tab.shows("#outcome", /tried again/);
    code.isBroken = false;
    await tab.shows("#output", /42/);
  });

  test("a stuck step is settled with a result", async () => {
    await pause("settled");
    await tab.click("#settle");
    await tab.assertFits("settle", () => {});
    await tab.click("dialog .buttons button");
    await settle("#settle", "result", "7");
    await tab.shows("#output", /\b7\b/);
    await tab.shows("#steps tr", /till\/count .*settled/);
  });

  test("a failed run shows its steps' values, and its fork reuses what stands", async () => {
    await pause("forked");
    await settle("#settle", "failure", "not today");
    await tab.shows("#standing", /^failed/);
    await tab.click("#steps a[href*=values]");
    await tab.shows("#steps tr", /till\/open .*20 .*21/);
    code.isBroken = false;
    await tab.click("#fork");
    await tab.click("dialog .primary");
    await tab.shows("h1", /forked\.fork1/);
    await tab.shows("#output", /42/);
    await tab.shows("#steps tr", /till\/open .*not sent again/);
    assert.equal(await stateOf("till/close", "forked"), "failed");
  });

  test("all that a search finds are settled at once", async () => {
    for (const id of ["one", "two"]) await pause(id);
    await tab.open("runs", { workflow: "till/close", state: "paused" });
    await settle("#settle-all", "result", "0");
    await tab.shows("#outcome", /done for 2 runs of 2/);
    for (const id of ["one", "two"]) await untilState(id, "succeeded");
  });

  test("pressing Enter twice on Kill kills nothing", async () => {
    await tab.open("runs/run", { workflow: "checkout/checkout", id: "unheard" });
    await tab.tabTo("#kill");
    await tab.page.keyboard.press("Enter");
    await tab.shows("dialog :focus", /^Go back$/);
    await tab.page.keyboard.press("Enter");
    await tab.page.waitForSelector("dialog", { hidden: true });
    assert.notEqual(await stateOf("checkout/checkout", "unheard"), "killing");
  });

  test("no abandon is sent once the operator has gone back", async () => {
    const sent = [];
    tab.page.on("request", (request) => request.url().includes("/kill?") && sent.push(new URL(request.url()).search));
    await tab.click("#kill");
    await tab.click("dialog [name=abandon]");
    await tab.page.$$eval("dialog .buttons button", ([back, submit]) => [submit.click(), back.click()]);
    await tab.shows("#outcome", /The kill is durable/);
    await sleep(500);
    assert.deepEqual(new Set(sent), new Set(["?abandon=false"]));
    assert.equal(await stateOf("checkout/checkout", "unheard"), "killing");
  });
});
