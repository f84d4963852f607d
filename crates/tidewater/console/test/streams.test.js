// A page on another origin follows a run's stream with the browser's own `EventSource`, and has only a token for that run.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { after, before, describe, test } from "node:test";

import { Console } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { Client, Worker, currentCall, service, signal, stream } from "./sdk/index.js";

const writer = service("writer");
const [words, go] = [stream("words"), signal("go")];

let tries = 0;
const compose = writer.step("compose", { retry: { firstPauseMs: 1 } }, async () => {
  currentCall().emit(words, `try ${++tries}`);
  if (tries === 1) throw new Error("the model has hung up");
});

const tell = writer.workflow("tell", { expose: true, signals: [go], streams: [words] }, async (flow) => {
  flow.emit(words, "one\ntwo ☂");
  await flow.signal(go);
  flow.emit(words, "three");
  await flow.signal(go);
  await compose();
});

/** Runs in the page. It keeps the manual's two lists, and notes every event. */
function follow(url) {
  const source = new EventSource(url);
  const page = (globalThis.page = { source, log: [], durable: [], tentative: [] });
  const on = (name, take) =>
    source.addEventListener(name, (event) => {
      page.log.push(name);
      take(JSON.parse(event.data), event.lastEventId);
    });
  on("message", (word, id) => (page.tentative.shift(), page.durable.push({ id, word })));
  on("abort", ({ first }) => (page.durable = page.durable.filter(({ id }) => Number(id) < Number(first))));
  on("tentative", (word) => page.tentative.push(word));
  on("retract", () => (page.tentative = []));
  on("end", () => undefined);
}

describe("a stream in a browser", () => {
  const cluster = new Cluster();
  const site = http.createServer((_, response) => response.end("<!doctype html><title>A shop</title>"));
  let tab, client, worker, serving, origin;

  const seen = () =>
    tab.page.evaluate(() => {
      const { source, log, durable, tentative } = globalThis.page;
      return { log, tentative, durable: durable.map((it) => it.word), isClosed: source.readyState === source.CLOSED };
    });
  const until = (what, isSo) => eventually(what, () => seen().then((page) => isSo(page) && page));

  async function open(id, { tokenOf = id, query = "" } = {}) {
    await client.start(tell, null, { id });
    const token = await client.streamToken(tell, { id: tokenOf });
    await tab.page.goto(origin);
    const run = `${cluster.info.ingress[0]}/v1/workflows/writer/tell/${id}`;
    await tab.page.evaluate(follow, `${run}/streams/words?token=${token}${query}`);
  }

  before(async () => {
    await once(site.listen(0, "127.0.0.1"), "listening");
    origin = `http://127.0.0.1:${site.address().port}`;
    [tab] = await Promise.all([Console.launch(), cluster.up("--shards=1", "--flush-ms=300", `--cors-origins=${origin}`)]);
    worker = new Worker(writer, { cluster: cluster.dir });
    serving = worker.run();
    client = new Client(cluster.dir, { patienceMs: 120_000 });
    await eventually("the worker's routes are there", () => client.streamToken(tell, { id: "any" }).catch(() => false));
  });
  after(async () => {
    await tab?.browser.close();
    worker?.stop();
    await serving;
    site.close();
    await cluster.kill();
  });

  test("the page has each word once after every node has died, drops a failed try's, and stops at the end", async () => {
    await open("crashed");
    await until("the first word comes", (page) => page.durable.length > 0);
    cluster.signal(cluster.info.nodes.map((node) => node.name), "SIGKILL");
    for (const signalId of ["1", "2"]) await client.signal(tell, go, undefined, { id: "crashed", signalId });
    const { durable, log } = await until("the browser stops by itself", (page) => page.isClosed);
    assert.deepEqual(durable, ["one\ntwo ☂", "three", `try ${tries}`]);
    assert.deepEqual([log.includes("abort"), log.at(-1)], [true, "end"]);
  });

  test("a tentative word comes first, and then gives way to its durable self", async () => {
    await open("eager", { query: "&tentative" });
    await until("the first word comes", (page) => page.durable.length > 0);
    const signalled = client.signal(tell, go, undefined, { id: "eager" });
    const { log, tentative, durable } = await until("the second is durable", (page) => page.durable.length > 1);
    await signalled;
    assert.deepEqual([log.includes("tentative"), tentative, durable], [true, [], ["one\ntwo ☂", "three"]]);
  });

  test("another run's token gets nothing", async () => {
    await open("private", { tokenOf: "eager" });
    assert.deepEqual((await until("the browser gives up", (page) => page.isClosed)).log, []);
  });
});
