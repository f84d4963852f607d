/** `tidewater/testing`, on real nodes, with the shop and a gateway that notes its calls. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { after, beforeEach, test } from "node:test";

import { elsewhere, loadCluster, service } from "tidewater";
import { TemporaryCluster } from "tidewater/testing";

import { balance, order, shop } from "../build/examples/shop.js";

const [book, deposit] = ["book", "deposit"].map((name) => elsewhere("shop").step(name));
const till = service("till");
const receipts = till.value("receipts");
let noted, charged, resolved;

// Each execution adds a receipt of its own, so a result shows which executions still count.
const issue = till.handler("issue", async (state) => {
  const issued = [...((await state.get(receipts)) ?? []), randomUUID()];
  state.set(receipts, issued);
  return issued;
});

const note = till.handler("note", (_, issued) => {
  noted.push(issued);
  return issued;
});

const charge = till.atMostOnce("charge", {
  call(issued) {
    charged.push(...issued);
    return issued;
  },
  resolve(issued) {
    resolved.push(...issued);
    return charged;
  },
});

const buy = till.workflow("buy", { expose: true }, (flow, count) =>
  [book, deposit, issue, note, charge].reduce((chain, step) => chain.step(step, { key: flow.id }), flow.chain(count)),
);

const cluster = await TemporaryCluster.start([shop, till], { server: join(process.env.TIDEWATER_BIN, "tidewater") });
const { client } = cluster;

after(async () => {
  await cluster.close();
  assert.ok(!existsSync(cluster.folder));
});

beforeEach(() => {
  [noted, charged, resolved] = [[], [], []];
});

test("a worker that dies after a charge has it resolved and not repeated", async () => {
  const issued = await cluster.crashAfter(charge, () => client.run(buy, 4, { id: "worker" }), { of: "worker" });
  assert.deepEqual([issued.length, charged, resolved], [1, issued, issued]);
});

test("a crash of the nodes rolls back a result that was passed on", async () => {
  // A host that stalls for a whole flush between two steps saves the first. The outcome must be right then too.
  for (const id of "abcde") {
    const [receipt, ...others] = await cluster.crashAfter(note, () => client.run(buy, 3, { id }));
    assert.deepEqual([others, noted.at(-1), charged], [[], [receipt], [receipt]]);
    assert.equal(await client.query(balance, { key: id }), 3);
    if (noted[0][0] !== receipt) return;
    [noted, charged] = [[], []];
  }
  assert.fail("no crash discarded a receipt");
});

test("a run waits while its worker is dead", async () => {
  cluster.killWorker();
  assert.equal((await client.start(buy, 5, { id: "waits" })).state, "running");
  assert.deepEqual(noted, []);
  cluster.restartWorker();
  const issued = await cluster.crashAfter(deposit, () => client.result(buy, { id: "waits" }), { of: "worker" });
  assert.deepEqual(issued, charged);
  assert.equal(await client.query(balance, { key: "waits" }), 5);
});

test("two nodes go on while the third is dead", async () => {
  const health = `${loadCluster(cluster.folder).ingress[0]}/healthz`;
  await cluster.killNode(0);
  await assert.rejects(fetch(health));
  assert.equal(await client.run(order, 2, { id: "two" }), 2);
  await cluster.restartNodes();
  assert.ok((await fetch(health)).ok);
});

test("a crash that never came fails the test", async () => {
  const idle = async () => undefined;
  await assert.rejects(cluster.crashAfter(note, idle), /`till\/note` did not run/);
  await assert.rejects(cluster.crashAfter(buy, idle), /a handler or an effect/);
});
