/** The client, against scripted ingresses and against a real `hello` cluster. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once, setMaxListeners } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, Conflict, elsewhere, loadCluster, Mismatch, NotFound, Unavailable } from "tidewater";
import { z } from "zod";

import { approve, balance, order } from "../build/examples/shop.js";
import { LIMIT, Queue } from "./stand-in.js";

const greet = elsewhere("greeter").workflow("greet");
const SUCCEEDED = [200, '{"status":"succeeded","output":18446744073709551617,"rollbacks":0}'];
const RUNNING = [202, '{"status":"running"}'];
const PROXY = "marks an answer that a proxy gives by itself";
const ELSEWHERE = { "retry-after": "600", "tidewater-answer": "1", "tidewater-elsewhere": "1" };

/** Gives the answers in turn. Null hangs up, and a function is called for the answer. */
async function ingress(t, ...answers) {
  const requests = [];
  const server = createServer(async (request, response) => {
    if (request.url === "/healthz") return response.end();
    requests.push(`${request.method} ${request.url} ${await text(request)}`.trim());
    const next = answers.shift();
    const answer = typeof next === "function" ? await next(response) : next;
    if (answer?.includes(ELSEWHERE)) return response.writeHead(503, ELSEWHERE).end("{}");
    const headers = answer?.includes(PROXY) ? { "retry-after": "0" } : { "retry-after": "1", "tidewater-answer": "1" };
    return answer ? response.writeHead(answer[0], headers).end(answer[1]) : response.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, requests };
}

function clientOf(servers, options) {
  return new Client({ ingress: servers.map((it) => it.url), token: "t" }, options);
}

test("run attaches to a workflow that outlasts a request", LIMIT, async (t) => {
  const server = await ingress(t, RUNNING, RUNNING, SUCCEEDED);
  assert.equal(await clientOf([server]).run(order, 2, { id: "a/b" }), 2n ** 64n + 1n);
  const path = "/v1/workflows/shop/order/a%2Fb";
  assert.deepEqual(server.requests, [`PUT ${path} 2`, `GET ${path}?wait=true`, `GET ${path}?wait=true`]);
});

test("a proxy's own answer is no verdict", LIMIT, async (t) => {
  for (const status of [200, 302, 401, 404, 409, 429, 500]) {
    const foreign = [status, '{"status":"failed","detail":"no"}', PROXY];
    const server = await ingress(t, foreign, RUNNING, foreign, SUCCEEDED);
    assert.equal(await clientOf([server]).run(order, 2, { id: "w" }), 2n ** 64n + 1n);
  }
});

test("a refusal after a try that may have started the run leaves the outcome unknown", LIMIT, async (t) => {
  for (const earlier of [null, [502, "", PROXY], RUNNING]) {
    for (const status of [400, 401, 404]) {
      const client = clientOf([await ingress(t, earlier, [status, '{"detail":"gone"}'])]);
      await assert.rejects(client.run(order, 2, { id: "w" }), { name: "Unavailable", message: /: gone/ });
    }
  }
});

test("a refusal is final if no try was sent before, or if it speaks of them all", LIMIT, async (t) => {
  const unused = createServer();
  await once(unused.listen(0, "127.0.0.1"), "listening");
  const closed = { url: `http://127.0.0.1:${unused.address().port}` };
  const server = await ingress(t, [404, "{}"], null, [409, "{}"]);
  unused.close();
  const client = clientOf([closed, server]);
  await assert.rejects(client.run(order, 2, { id: "w" }), NotFound);
  await assert.rejects(client.run(order, 2, { id: "w" }), Conflict);
});

test("an answer of another type says that the request was carried out", LIMIT, async (t) => {
  const typed = elsewhere("s").workflow("w", { output: z.string() });
  await assert.rejects(clientOf([await ingress(t, SUCCEEDED)]).run(typed, null, { id: "w" }), Mismatch);
});

test("a failure shows its doubt and what it left", LIMIT, async (t) => {
  const unread = [{ name: "a", id: "1" }];
  const failed = { status: "failed", reason: "no", in_doubt: true, unread_signals: unread, rollbacks: 0 };
  const client = clientOf([await ingress(t, [200, JSON.stringify(failed)])]);
  const status = {
    state: "failed",
    reason: "no",
    inDoubt: true,
    unreadSignals: unread,
    leftovers: undefined,
    rollbacks: 0,
  };
  await assert.rejects(client.run(order, 2, { id: "w" }), { name: "RunFailed", message: "no (in doubt)", status });
});

test("a success that left something is logged", LIMIT, async (t) => {
  const warn = t.mock.fn();
  const server = await ingress(t, [200, '{"status":"succeeded","output":1,"leftovers":"an undo failed"}']);
  await clientOf([server], { logger: { warn } }).run(order, 2, { id: "w" });
  assert.match(warn.mock.calls[0].arguments[0], /an undo failed/);
});

test("a signal keeps its id when it is sent again", LIMIT, async (t) => {
  const [first, second] = [await ingress(t, null), await ingress(t, [200, '{"delivery":"durable"}'])];
  assert.equal(await clientOf([first, second]).signal(order, approve, 5, { id: "w" }), "durable");
  assert.deepEqual(first.requests, second.requests);
  assert.match(second.requests[0], /^PUT \/v1\/workflows\/shop\/order\/w\/signals\/approve\/\S+ 5$/);
});

test("a 503 is tried at the next ingress no sooner than it asks", LIMIT, async (t) => {
  const [first, second] = [await ingress(t, [503, "{}"]), await ingress(t, [200, "7"])];
  const began = performance.now();
  assert.equal(await clientOf([first, second]).query(balance, { key: "k" }), 7);
  assert.ok(performance.now() - began >= 990);
  assert.deepEqual(second.requests, ["GET /v1/queries/shop/balance/k"]);
});

test("a slow answer from a live ingress is waited for", LIMIT, async (t) => {
  const [first, second] = [await ingress(t, () => sleep(3500, SUCCEEDED)), await ingress(t)];
  await clientOf([first, second], { silenceMs: 1500 }).run(order, 2, { id: "w" });
  assert.deepEqual(second.requests, []);
});

async function frozenIngress(t) {
  const server = createServer(() => undefined);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}` };
}

test("requests go to the ingresses in turn", LIMIT, async (t) => {
  const delivering = (delivery) => ingress(t, ...Array(3).fill([200, JSON.stringify({ delivery })]));
  const client = clientOf([await delivering("ended"), await delivering("durable")]);
  for (let turn = 0; turn < 6; turn++) {
    assert.equal(await client.cancel(order, { id: "w" }), turn % 2 ? "durable" : "ended");
  }
});

test("a start leaves a silent ingress early, and a refusal after that is no verdict", LIMIT, async (t) => {
  const run = async (answer) => {
    const client = clientOf([await frozenIngress(t), await ingress(t, answer)], {
      silenceMs: 600_000,
      patienceMs: 10_000,
    });
    return client.start(order, 2, { id: "w" });
  };
  assert.equal((await run(SUCCEEDED)).state, "succeeded");
  await assert.rejects(run([404, "{}"]), { name: "Unavailable", message: /404/ });
});

test("a change waits out a short silence", LIMIT, async (t) => {
  const other = await ingress(t);
  const client = clientOf([await frozenIngress(t), other], { silenceMs: 600_000, patienceMs: 1000 });
  await assert.rejects(client.cancel(order, { id: "w" }), Unavailable);
  assert.deepEqual(other.requests, []);
});

test("an ingress that says to go elsewhere is left without its pause", LIMIT, async (t) => {
  const client = clientOf([await ingress(t, [ELSEWHERE]), await ingress(t, [200, "7"])]);
  assert.equal(await client.query(balance, { key: "k" }), 7);
});

test("aborting waits that share a request closes that request", LIMIT, async (t) => {
  const [aborter, closings] = [new AbortController(), new Queue()];
  const hold = async (response) => {
    if (server.requests.length === 17) aborter.abort(new Error("enough"));
    closings.push(await once(response, "close"));
  };
  const server = await ingress(t, ...Array(17).fill(hold));
  const client = clientOf([server]);
  setMaxListeners(0, aborter.signal);
  const wait = (_, number) => client.result(order, { id: `w${number}`, signal: aborter.signal });
  await Promise.all(Array.from({ length: 100 }, wait).map((it) => assert.rejects(it, /enough/)));
  assert.equal(server.requests.filter((it) => it.startsWith('POST /v1/waits/shop/order ["w16","w17",')).length, 1);
  for (let closed = 0; closed < 17; closed++) await closings.next();
});

test("running out of patience says that the outcome is not known", LIMIT, async (t) => {
  await assert.rejects(clientOf([await ingress(t)], { patienceMs: 300 }).cancel(order, { id: "w" }), Unavailable);
});

test("aborting a request closes its connection", LIMIT, async (t) => {
  const [aborter, closings] = [new AbortController(), new Queue()];
  const server = await ingress(t, async (response) => {
    aborter.abort(new Error("enough"));
    closings.push(await once(response, "close"));
  });
  await assert.rejects(clientOf([server]).result(order, { id: "w", signal: aborter.signal }), /enough/);
  await closings.next();
});

test("mistakes are refused before anything is sent", LIMIT, async (t) => {
  const server = await ingress(t);
  assert.throws(() => new Client({ ingress: [server.url], token: "t\r\n" }), /line break/);
  await assert.rejects(clientOf([server]).run(order, 2, { id: "" }), /cannot be empty/);
  await assert.rejects(clientOf([server]).run(order, "2", { id: "w" }), /expected number/);
  assert.deepEqual(server.requests, []);
});

async function hello(t, ...options) {
  const program = join(
    process.env.TIDEWATER_BIN ?? fileURLToPath(new URL("../../../target/debug", import.meta.url)),
    "hello",
  );
  assert.ok(existsSync(program), "build it with `cargo build -p hello`, or name its folder in TIDEWATER_BIN");
  const parent = mkdtempSync(join(tmpdir(), "tidewater-"));
  const folder = join(parent, "cluster");
  const up = spawn(program, ["up", "--dir", folder, ...options], { stdio: "ignore" });
  const exit = once(up, "exit");
  t.after(async () => {
    up.kill();
    await exit;
    rmSync(parent, { recursive: true });
  });
  while (!existsSync(join(folder, "cluster.json"))) {
    assert.equal(up.exitCode, null);
    await sleep(50, undefined, { signal: t.signal });
  }
  return folder;
}

test("with a real cluster", { timeout: 300_000 }, async (t) => {
  const folder = await hello(t);
  const client = new Client(folder);

  await t.test("a run is started once, joined and read", async () => {
    const greeting = "Hello, Åda! This is visit 1.";
    assert.equal(await client.run(greet, "Åda", { id: "first" }), greeting);
    assert.equal(await client.run(greet, "Åda", { id: "first" }), greeting);
    assert.equal((await client.status(greet, { id: "first" })).output, greeting);
    assert.equal(await client.cancel(greet, { id: "first" }), "ended");
    await client.start(greet, "Åda", { id: "second" });
    assert.equal(await client.result(greet, { id: "second" }), "Hello, Åda! This is visit 2.");
    await assert.rejects(client.run(greet, "Bob", { id: "first" }), Conflict);
    await assert.rejects(client.status(greet, { id: "never" }), NotFound);
  });

  await t.test("a run is found and has a history", async () => {
    const operator = new Client(loadCluster(folder, { asOperator: true }));
    const greeting = await client.run(greet, "Di", { id: "kept" });
    const { run, input, output, steps } = await operator.history(greet, { id: "kept" });
    assert.deepEqual([input, output, steps[0].outcome], ["Di", greeting, "succeeded"]);
    assert.deepEqual(await operator.runs({ id: "kept" }), [run]);
    assert.deepEqual(await operator.runs({ workflow: greet, since: run.started, limit: 1 }), [run]);
    assert.deepEqual(await operator.runs({ labels: { guest: "nobody" } }), []);
    await assert.rejects(operator.runs({ guest: "Di" }), { status: 400 });
  });

  await t.test("an id may hold any character", async () => {
    const ids = ["..", ".", "a/b", "a%2Fb", "a?b#c", "é 😀"];
    assert.equal(new Set(await Promise.all(ids.map((id) => client.run(greet, "Odd", { id })))).size, ids.length);
  });

  await t.test("a wrong token is rejected", async () => {
    await assert.rejects(new Client({ ...loadCluster(folder), token: "wrong" }).status(greet, { id: "first" }), {
      status: 401,
    });
  });

  await t.test("the client leaves an ingress that has gone silent", async () => {
    const [{ pid }] = JSON.parse(readFileSync(join(folder, "cluster.json"))).nodes;
    const patient = new Client(folder, { patienceMs: 120_000 });
    process.kill(pid, "SIGSTOP");
    try {
      const visits = Array.from({ length: 10 }, (_, index) => index + 1);
      const greetings = await Promise.all(visits.map((it) => patient.run(greet, "Cy", { id: `during-${it}` })));
      assert.deepEqual(new Set(greetings), new Set(visits.map((it) => `Hello, Cy! This is visit ${it}.`)));
    } finally {
      process.kill(pid, "SIGCONT");
    }
  });
});

test("the client trusts the authority of a real cluster", LIMIT, async (t) => {
  const folder = await hello(t, "--tls");
  assert.match(loadCluster(folder).ingress[0], /^https:/);
  assert.equal(await new Client(folder).run(greet, "Ada", { id: "first" }), "Hello, Ada! This is visit 1.");
});
