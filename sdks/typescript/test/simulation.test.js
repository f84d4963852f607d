/** `Simulation`: mocks, skipped time and crashes, on the simulated nodes. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { afterEach, beforeEach, test } from "node:test";

import { currentCall, elsewhere, Failure, service, signal, TimedOut } from "tidewater";
import { Simulation, Stuck } from "tidewater/testing";

const options = { server: join(process.env.TIDEWATER_BIN, "tidewater"), logger: { warn() {}, error() {} } };
const shop = service("shop");
const [visits, approval] = [shop.value("visits"), signal("approval")];
const [screen, score] = [elsewhere("risk").step("screen"), elsewhere("risk").function("score")];
let outside, simulation;

class Declined extends Failure {}

const charge = shop.step("charge", (customer, cents) => {
  outside.push(`${customer} ${cents} ${currentCall().idempotencyKey}`);
  return "real";
});
const mail = shop.step("mail", (text) => void outside.push(text));
const wire = shop.atMostOnce("wire", { call: () => "real", resolve: () => "real" });
const count = shop.handler("count", async (state, step) => {
  if (step < 0) throw new Declined("down");
  const total = ((await state.get(visits)) ?? 0) + step;
  state.set(visits, total);
  return total;
});

const buy = shop.workflow("buy", { expose: true }, async (flow, key) => {
  const first = await flow.call(count, 1, { key });
  const receipt = await charge(key, 5);
  // So the receipt is saved before the next step, and a crash after that cannot lose it.
  await flow.sleep(100);
  return [first, receipt, await flow.call(count, 1, { key })];
});
const vet = shop.workflow("vet", { expose: true }, async (flow, key) => [
  await flow.call(screen, key, { key }),
  await score(key, 5),
]);
const wait = shop.workflow("wait", { expose: true, signals: [approval] }, (flow) => flow.signal(approval));
const remind = shop.workflow("remind", { expose: true, signals: [approval] }, async (flow, days) => {
  for (let day = 1; day <= days; day++) {
    try {
      await flow.timeout(86_400_000, flow.signal(approval));
      return "approved";
    } catch (error) {
      if (!(error instanceof TimedOut)) throw error;
      await mail(`day ${day}`);
    }
  }
  return "expired";
});

beforeEach(async () => {
  outside = [];
  simulation = await Simulation.start(shop, options);
});
afterEach(() => simulation.close());

test("skipped time stops at each timer, and at none that is later", async () => {
  const status = () => simulation.client.status(remind, { id: "a" });
  await simulation.client.start(remind, 3, { id: "a" });
  await simulation.advance({ days: 2, hours: 23 });
  assert.deepEqual([outside, (await status()).state], [["day 1", "day 2"], "running"]);
  await simulation.advance({ hours: 1 });
  assert.deepEqual([outside.length, (await status()).output], [3, "expired"]);
  await assert.rejects(simulation.advance({ day: 1 }), /such as `{ days: 3 }`/);
});

test("a run skips its own sleeps and backoffs", async () => {
  let attempts = 0;
  const flaky = () => assert.ok(++attempts > 12);
  assert.equal(await simulation.withMock(mail, flaky, () => simulation.run(remind, 30)), "expired");
  assert.equal((await simulation.steps()).length, 42);
});

test("a run that cannot end says why, and does not hang", async () => {
  const isStuck = (words) => (error) => error instanceof Stuck && words.test(error.message);
  await assert.rejects(simulation.run(wait, null), isStuck(/waits for signal `approval`/));
  const buying = () => simulation.run(buy, "ada");
  await assert.rejects(simulation.withMock(charge, JSON.parse, buying), isStuck(/failed 100 times.*SyntaxError/));
});

test("a client that gives no id starts a new run each time", async () => {
  assert.deepEqual(await simulation.client.run(buy, "ada"), [1, "real", 2]);
  assert.deepEqual(await simulation.client.run(buy, "ada"), [3, "real", 4]);
  await assert.rejects(simulation.client.run(wait, { id: "a" }), /or its options. Give both/);
});

test("a handler runs by itself", async () => {
  assert.equal(await simulation.call(count, 2, { key: "ada" }), 2);
  assert.equal(await simulation.call(count, 2, { key: "ada" }), 4);
  await assert.rejects(simulation.call(count, -1, { key: "ada" }), Declined);
});

test("a mock takes the place of a function while its work lasts", async () => {
  const fake = (customer, cents) => `${customer} ${cents}`;
  assert.deepEqual(await simulation.withMock(charge, fake, () => simulation.run(buy, "ada")), [1, "ada 5", 2]);
  assert.deepEqual([outside.length, await simulation.run(buy, "ada")], [0, [3, "real", 4]]);
});

test("another program's steps can be mocked", async (context) => {
  const mocks = new Map().set(screen, () => true).set(score, (_, cents) => cents);
  const other = await Simulation.start(shop, { ...options, mocks });
  context.after(() => other.close());
  assert.deepEqual(await other.run(vet, "ada"), [true, 5]);
});

test("a mock that cannot take effect is an error", async () => {
  for (const [step, mock, advice] of [
    [() => 1, String, /is no step/],
    [buy, String, /is no step/],
    [service("mail").step("send", String), String, /Pass its service too/],
    [screen, String, /Give it in `mocks`/],
    [charge, "paid", /must be a function/],
    [wire, String, /Give `{ call, resolve }`/],
  ]) {
    await assert.rejects(simulation.withMock(step, mock, assert.fail), advice);
  }
  await assert.rejects(Simulation.start(shop, { ...options, mocks: { charge: String } }), /has pairs/);
});

test("a scenario is crashed after each step, and its state counts once", async () => {
  const charges = [];
  const crashes = await simulation.crashEverywhere(async (twin) => {
    outside = [];
    assert.deepEqual([await twin.run(buy, "ada"), new Set(outside).size], [[1, "real", 2], 1]);
    charges.push(outside.length);
  });
  assert.deepEqual([crashes.length, charges], [6, [1, 1, 1, 2, 2, 1, 1]]);
});

test("the crash that breaks a scenario is named", async () => {
  const assumesOneCall = async (twin) => {
    outside = [];
    await twin.run(buy, "ada");
    assert.equal(outside.length, 1);
  };
  await assert.rejects(simulation.crashEverywhere(assumesOneCall), /nodes after attempt 1 of `shop\/charge`/);
  const buying = () => simulation.run(buy, "ada");
  await assert.rejects(simulation.crashAfter(mail, buying), /nothing crashed/);
});

test("a deploy replays the runs under way on the new code", async () => {
  const changed = service("shop");
  const welcome = changed.step("mail", () => null);
  changed.workflow("remind", { expose: true, signals: [approval] }, () => welcome("welcome"));
  await simulation.client.start(remind, 3, { id: "a" });
  await simulation.advance({ hours: 1 });
  await simulation.deploy(changed);
  await assert.rejects(simulation.result(remind, { id: "a" }), /is paused/);
});
