import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Refused, serve, service, Worker } from "tidewater";

import { balances, shop } from "../build/examples/shop.js";
import { needsTls } from "../dist/cluster.js";
import { certificate, folder } from "./files.js";
import { connected, LIMIT, node, Queue, running, start } from "./stand-in.js";

const ECHO = ["step", "shop/echo", "k", "r/0", {}, 1];

async function runStep(t, code, input = null) {
  const it = service("s");
  it.handler("h", code);
  return (await connected(t, it)).ask(1, ["step", "s/h", "k", "r/0", {}, input]);
}

test("hello names the worker alike on each connection", LIMIT, async (t) => {
  const standIn = await node(t);
  running(t, shop, { cluster: standIn.cluster, machine: "m1", window: 8, build: "v2" });
  const link = await standIn.endpoint();
  assert.deepEqual(link.hello, {
    versions: [1, 2, 3],
    token: "the-token",
    sdk: "typescript/0.2.0",
    worker: standIn.links[0].hello.worker,
    machine: "m1",
    endpoint: "m0/0",
    window: { requests: 8, bytes: 16 << 20 },
  });
  assert.equal(link.manifest.build, "v2");
});

test("a final refusal stops the worker, and another is tried again", LIMIT, async (t) => {
  const standIn = await node(t);
  const { ended } = running(t, shop, { cluster: standIn.cluster });
  (await standIn.accept()).send(0, ["refused", "not ready", false]);
  (await standIn.accept()).send(0, ["refused", "wrong token", true]);
  await assert.rejects(ended, new Refused("wrong token"));
});

test("a worker that loses its seed uses an endpoint as its seed", LIMIT, async (t) => {
  const [first, second] = [await node(t), await node(t)];
  running(t, shop, { cluster: first.cluster });
  (await (await first.accept()).welcome()).send(0, ["endpoints", [{ name: "m1/0", address: second.address }]]);
  assert.equal((await (await second.accept()).welcome()).hello.endpoint, "m1/0");
  first.close();
  assert.equal((await second.accept()).hello.endpoint, null);
});

test("an endpoint that is no longer listed is still served", LIMIT, async (t) => {
  const standIn = await node(t);
  running(t, shop, { cluster: standIn.cluster });
  const link = await standIn.endpoint();
  standIn.links[0].send(0, ["endpoints", []]);
  await standIn.links[0].assertQuiet();
  assert.deepEqual(await link.ask(1, ECHO), ["done", [], 1]);
});

test("a silent node is left", LIMIT, async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const standIn = await node(t);
  running(t, shop, { cluster: standIn.cluster });
  const link = await standIn.accept();
  for (let second = 0; second < 11; second++) t.mock.timers.tick(1000);
  await link.closed;
  await standIn.accept();
});

test("a closed connection aborts its steps, and lets its calls finish", LIMIT, async (t) => {
  const [it, events, goOn] = [service("s"), new Queue(), new Queue()];
  const row = it.value("row");
  it.handler("step", async (state) => {
    await state.get(row).catch(() => events.push(`step aborted: ${state.signal.aborted}`));
  });
  it.idempotent("effect", {
    call: (_, { signal }) => goOn.next().then(() => events.push(`call aborted: ${signal.aborted}`)),
  });
  const link = await connected(t, it);
  link.send(2, ["call", "s/effect", "k", null, 60000, "key"]);
  await link.ask(1, ["step", "s/step", "k", "r/0", {}, null]);
  link.socket.destroy();
  assert.equal(await events.next(), "step aborted: true");
  goOn.push();
  assert.equal(await events.next(), "call aborted: false");
});

test("code that ignores its abort gets no second reply and no state", LIMIT, async (t) => {
  const [it, events] = [service("s"), new Queue()];
  const row = it.value("row");
  it.handler("step", async (state) => {
    await once(state.signal, "abort");
    await state.get(row).catch((error) => events.push(error.name));
  });
  it.idempotent("effect", { call: (_, { signal }) => once(signal, "abort").then(() => events.push("answered")) });
  const link = await connected(t, it);
  link.send(1, ["step", "s/step", "k", "r/0", {}, null]);
  assert.deepEqual(await link.ask(1, ["cancel"]), ["cancelled"]);
  assert.equal((await link.ask(2, ["call", "s/effect", "k", null, 20, "key"]))[0], "unclear");
  assert.deepEqual([await events.next(), await events.next()], ["Abandoned", "answered"]);
  await link.assertQuiet();
});

test("anything that a handler throws is a defect", LIMIT, async (t) => {
  for (const thrown of [
    undefined,
    Object.create(null),
    new Error("\ud800"),
    Object.assign(new Error(), { message: Symbol() }),
  ]) {
    const [kind, , failure] = await runStep(t, () => Promise.reject(thrown));
    assert.deepEqual([kind, failure.kind, failure.reason.isWellFormed()], ["failed", "defect", true]);
  }
});

test("the state of another service is refused", LIMIT, async (t) => {
  assert.match((await runStep(t, (state) => state.get(balances)))[2].reason, /`balance` belongs to `shop`/);
});

test("a name that every object has is no hint", LIMIT, async (t) => {
  const it = service("s");
  const row = it.value("constructor");
  it.handler("h", (state) => state.get(row));
  const link = await connected(t, it);
  assert.equal((await link.ask(1, ["step", "s/h", "k", "r/0", { rows: {} }, null]))[0], "read");
});

test("a reply that no frame holds is over the limit, and a large one is not", LIMIT, async (t) => {
  const grow = (_, seed) => seed.repeat(65);
  assert.equal((await runStep(t, grow, "x".repeat(1 << 20)))[2].kind, "over-limit");
  assert.deepEqual(await runStep(t, grow, "é".repeat(9000)), ["done", [], "é".repeat(585000)]);
});

test("stopping waits no longer than its grace", LIMIT, async (t) => {
  const standIn = await node(t);
  const { worker, ended } = running(t, shop, { cluster: standIn.cluster, graceMs: 50 });
  const link = await standIn.endpoint();
  link.send(1, ["call", "shop/charge", "k", { name: "hang", credit: 1 }, 600000, null]);
  await link.assertQuiet();
  worker.stop();
  await ended;
  assert.deepEqual([await link.next(0), await link.next(1)], [["drain"], ["unclear", "the worker has stopped"]]);
});

async function realProcess(t, script) {
  const [standIn, cluster] = [await node(t), folder(t)];
  const listed = { ingress: [], token: "t", worker_addresses: [standIn.address], worker_token: "w" };
  writeFileSync(join(cluster, "cluster.json"), `\ufeff${JSON.stringify(listed)}\r\n`);
  const env = { ...process.env, TIDEWATER_CLUSTER: cluster };
  const child = spawn(process.execPath, [fileURLToPath(new URL(script, import.meta.url))], { env, stdio: "inherit" });
  t.after(() => child.kill("SIGKILL"));
  return { standIn, child, link: await standIn.endpoint() };
}

test("SIGTERM drains a real process", LIMIT, async (t) => {
  const { standIn, child, link } = await realProcess(t, "../build/examples/hello.js");
  child.kill("SIGTERM");
  assert.deepEqual(await link.next(0), ["drain"]);
  assert.equal((await link.ask(1, ["step", "guestbook/visit", "ada", "r/0", { rows: { visits: [2] } }, null]))[2], 3);
  for (const each of standIn.links) each.send(0, ["bye"]);
  assert.deepEqual(await once(child, "exit"), [0, null]);
});

test("a branch that fails before it is awaited does not end a real process", LIMIT, async (t) => {
  const { link } = await realProcess(t, "late-await.js");
  const failure = { kind: "terminal", reason: "no" };
  await link.ask(1, start("s/w", [1, false, failure]));
  assert.deepEqual(await link.ask(1, ["activate", [1001, false, [[2, true, null]]]]), [
    "decision",
    [[["fail", failure]]],
  ]);
});

test("a worker speaks TLS to a node of its authority", LIMIT, async (t) => {
  const made = certificate(t, "127.0.0.1");
  const standIn = await node(t, made);
  running(t, shop, { cluster: { ...standIn.cluster, authority: made.file } });
  assert.deepEqual(await (await standIn.endpoint()).ask(1, ECHO), ["done", [], 1]);
});

for (const fault of ["authority", "address"]) {
  test(`a node whose certificate is of another ${fault} never gets the token`, LIMIT, async (t) => {
    const made = certificate(t, fault === "address" ? "127.0.0.2" : "127.0.0.1");
    const authority = fault === "address" ? made.file : certificate(t, "127.0.0.1").file;
    const standIn = await node(t, made);
    const { warnings } = running(t, shop, { cluster: { ...standIn.cluster, authority } });
    assert.match(await warnings.next(), /certificate/);
    assert.ok(standIn.links.every((link) => link.unread.size === 0));
  });
}

test("only loopback is dialled without TLS, unless the cluster has none", () => {
  assert.ok(["127.0.0.2", "::1", "localhost"].every((host) => !needsTls({}, host)));
  assert.ok(["192.0.2.1", "127.example"].every((host) => needsTls({}, host)));
  assert.ok(!needsTls({ hasNoTls: true }, "192.0.2.1"));
});

test("a cluster that accepts no workers is named as such", () => {
  assert.throws(() => new Worker(shop, { cluster: { ingress: ["http://127.0.0.1:1"] } }), /does not accept workers/);
});

test("mistakes in declarations are refused at once", () => {
  const it = service("s");
  it.counter("beds");
  it.handler("twice", () => {});
  assert.throws(() => it.workflow("twice", () => {}), /declared twice/);
  assert.throws(() => it.pool("beds"), /already has state/);
  assert.throws(() => service("a/b"), /is no name/);
  assert.throws(() => it.atMostOnce("charge", { call() {} }), /`resolve` needs a function/);
});

test("a take that is not awaited fails its step, and does not pass for a success", LIMIT, async (t) => {
  const it = service("s");
  const rooms = it.counter("rooms");
  it.handler("book", (state) => (state.take(rooms, 1, { of: 0 }) ? "booked" : "sold out"));
  const step = ["step", "s/book", "k", "r/0", { counters: { rooms: 0 } }, null];
  const [kind, , failure] = await (await connected(t, it)).ask(1, step);
  assert.deepEqual([kind, failure.kind], ["failed", "defect"]);
  assert.match(failure.reason, /`s\/book` did not await/);
});

test("a place that is no cluster is named, with what was expected", () => {
  for (const cluster of ["http://127.0.0.1:7100", "nowhere", "."]) {
    assert.throws(() => new Worker(shop, { cluster }), /is neither the folder of a running cluster/);
  }
});

test("serve refuses a second service in the place of its options", async () => {
  await assert.rejects(serve(shop, service("mail")), /pass several services as a list/);
});

test("a call is turned away while sixteen are queued", LIMIT, async (t) => {
  let open;
  const pool = new Promise((resolve) => (open = resolve));
  const pay = (isPastQueue, { queued }) => (isPastQueue ? pool : queued(pool));
  const it = service("s");
  it.atMostOnce("pay", { call: pay, resolve: pay });
  const call = ["call", "s/pay", "k", null, 60000, null];
  const link = await connected(t, it, { pollMs: 4 });
  link.send(99, ["call", "s/pay", "k", true, 60000, null]);
  for (let id = 1; id <= 16; id++) link.send(id, call);
  await link.ask(0, ["ping", 1]);
  assert.deepEqual(await link.ask(17, call), ["busy"]);
  open(true);
  assert.deepEqual(await link.next(99), ["answer", true]);
  for (let id = 1; id <= 16; id++) assert.deepEqual(await link.next(id), ["answer", true]);
  for (let id = 1; id <= 40; id++) link.send(id, call);
  for (let id = 1; id <= 40; id++) assert.deepEqual(await link.next(id), ["answer", true]);
});

test("four queued calls turn the next away only if no other is under way", LIMIT, async (t) => {
  let open, answer;
  const pool = new Promise((resolve) => (open = resolve));
  const outside = new Promise((resolve) => (answer = resolve));
  const pay = (mustQueue, { queued }) => (mustQueue ? queued(pool) : outside);
  const it = service("s");
  it.atMostOnce("pay", { call: pay, resolve: pay });
  const link = await connected(t, it);
  for (let id = 1; id <= 6; id++) {
    link.send(id, ["call", "s/pay", "k", id > 1, 60000, null]);
    await link.ask(0, ["ping", id]);
  }
  answer(true);
  assert.deepEqual(await link.next(1), ["answer", true]);
  assert.deepEqual(await link.ask(7, ["call", "s/pay", "k", true, 60000, null]), ["busy"]);
  open(true);
  for (let id = 2; id <= 6; id++) assert.deepEqual(await link.next(id), ["answer", true]);
});

test("a misspelt option of a handler, a workflow or a service is refused by name", () => {
  assert.throws(() => service("s").workflow("w", { limits: { rate: 1 } }, () => 1), /no option `limits`/);
  assert.throws(() => service("s").handler("h", { timeLimit: 5 }, () => 1), /no option `timeLimit`/);
  assert.throws(() => service("s", { shard: 5 }), /no option `shard`/);
});

test("a misspelt option of an effect is refused, and so is a span with no rate", () => {
  const call = () => 1;
  assert.throws(() => service("s").idempotent("e", { call, attempt: 3 }), /no option `attempt`/);
  assert.throws(() => service("s").atMostOnce("e", { call, resolve: call, attempts: 3 }), /no option `attempts`/);
  assert.throws(() => service("s").idempotent("e", { call, limit: { concurrency: 2, perMs: 5 } }), /span of a `rate`/);
});
