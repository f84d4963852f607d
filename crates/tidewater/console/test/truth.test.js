// An operator who must act reads the console behind a proxy's path prefix, and is told nothing that is false.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";
import { after, afterEach, before, describe, test } from "node:test";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { desk, refund } from "./desk.js";
import { startProxy } from "./proxy.js";
import { Client, Worker, loadCluster } from "./sdk/index.js";
import { Skylark } from "./skylark.js";

/** The gateway gives no clear answer about these checkouts. */
const unheard = new Set(["to-cancel", "to-kill", "to-abandon", "too-late", "stays"]);
const gateway = http.createServer(async (request, response) => {
  const asked = `${request.url}${await text(request)}`;
  if ([...unheard].some((id) => asked.includes(id))) response.writeHead(500).end();
  else response.end(JSON.stringify({ status: "approved" }));
});

describe("the truth", () => {
  const cluster = new Cluster();
  const skylark = new Skylark(cluster);
  let tab, proxy, worker, serving;

  before(async () => {
    await once(gateway.listen(0, "127.0.0.1"), "listening");
    const up = cluster.up("--shards=1", "--own-shards=all", `--gateway=http://127.0.0.1:${gateway.address().port}`);
    [tab] = await Promise.all([Console.launch(), up]);
    await skylark.addFlight();
    await Promise.all([...unheard].map(skylark.start));
    worker = new Worker(desk, { cluster: cluster.dir });
    serving = worker.run();
    proxy = await startProxy(cluster.info, ["/flows"]);
    await tab.enter(`${proxy.origin}/flows`, cluster.info.token);
  });
  afterEach(() => {
    tab.assertNoMishap();
    assert.deepEqual(
      proxy.requests.filter((it) => !it.prefix),
      [],
    );
  });
  after(async () => {
    await tab?.browser.close();
    worker?.stop();
    await serving;
    gateway.close().closeAllConnections();
    await cluster.kill();
  });

  async function openStuck(id) {
    await tab.open("runs/run", { workflow: "checkout/checkout", id });
    await tab.shows("#standing", /^stuck .*Held up at payment\/charge /);
  }

  test("a search takes an id as it is typed, and trims it only if no run has it", async () => {
    const client = new Client(loadCluster(cluster.dir));
    const customers = { "order-7": "ada", "order-7 ": "bob", " lone": "cy" };
    for (const [id, customer] of Object.entries(customers)) await client.start(refund, { customer }, { id });
    for (const [typed, customer] of Object.entries({ ...customers, " order-7": "ada" })) {
      await tab.find(typed);
      await tab.shows("#input", new RegExp(`"${customer}"`));
    }
    await tab.open("runs", { workflow: "desk/refund" });
    await tab.shows("#results td", /^"order-7 "$/);
  });

  test("a cancellation promises no undo, and its stuck run is told from the others", async () => {
    await openStuck("to-cancel");
    await tab.click("#cancel");
    await tab.shows("dialog p", /may still succeed with nothing undone/);
    await tab.click("dialog .primary");
    await tab.shows("#standing", /^cancelling, stuck/);
    await tab.open("overview");
    await tab.shows("#troubled tr", /^to-cancel checkout\/checkout cancelling, stuck/);
    await tab.shows('#workflows [data-heading="Being stopped"]', /^1$/);
    unheard.delete("to-cancel");
    await tab.find("to-cancel");
    await tab.shows("#standing", /^confirmed/);
  });

  test("a run that is being killed keeps its finished steps and its charge's attempts", async () => {
    await openStuck("to-kill");
    await tab.click("#kill");
    await tab.click("dialog .primary");
    await tab.shows("#standing", /^killing/);
    await tab.shows("#steps", /( succeeded .*){7}payment\/charge under way [1-9].*confirm under way not known/);
  });

  test("abandoning a run leaves only its open call and what follows that in doubt", async () => {
    await openStuck("to-abandon");
    await tab.click("#kill");
    await tab.click("dialog [name=abandon]");
    await tab.click("dialog .primary");
    await tab.shows("#standing", /^failed .*may still happen \([12]\).*Happened \(7\)/);
  });

  test("a kill that comes too late says so", async () => {
    await openStuck("too-late");
    await tab.click("#kill");
    unheard.delete("too-late");
    await tab.shows("#standing", /^confirmed/);
    await tab.click("dialog .primary");
    await tab.shows("#outcome", /had ended already/);
  });

  test("a crash hides neither stuck runs nor failing calls, and is not called harmless", async () => {
    await tab.open("incidents");
    await tab.shows("#alerts .bad", /stuck/);
    await tab.page.$eval("#health", (health) => {
      health.dataset.said = health.textContent;
      const note = () => (health.dataset.said += health.textContent);
      new MutationObserver(note).observe(health, { childList: true, characterData: true, subtree: true });
    });
    const { shards } = await cluster.get("/v1/cluster");
    const leaders = shards.filter((it) => ["checkout/0", "payment/0"].includes(it.name)).map((it) => it.leader);
    cluster.signal(leaders, "SIGKILL");
    const home = (all) => all.find((it) => it.name === "checkout/0").incarnation;
    await eventually("the new leader finds the runs stuck", async () => {
      const overview = await cluster.get("/v1/overview").catch(() => {});
      return overview?.trouble?.stuck > 0 && home(overview.shards) > home(shards);
    });
    await tab.shows("#incidents tr", /calls at risk .*went down.*under way on payment\/0/);
    await tab.shows("#alerts .bad", /^payment\/charge is failing/);
    await tab.shows("#alerts .bad", /stuck/);
    assert.doesNotMatch(await tab.page.$eval("#health", (health) => health.dataset.said), /All is well/);
    assert.deepEqual(await tab.all("#incidents .good"), []);
  });

  test("the charts keep their past through an outage, and mark it and the change of leader as not known", async () => {
    await tab.open("overview");
    await tab.shows("#rate .legend", /failed, but not refusals that a run returns not known/);
    await tab.shows("#rate-now", /ends a second/);
    const others = cluster.info.nodes.slice(1).map((node) => node.name);
    cluster.signal(others, "SIGSTOP");
    await tab.shows("#rate-now", /^not known, of \w/).finally(() => cluster.signal(others, "SIGCONT"));
    await tab.shows("#rate-now", /ends a second/);
    const line = await tab.page.$eval("#rate .series.sea", (path) => path.getAttribute("d"));
    assert.match(line, /M.*M/, "the line is broken");
  });
});
