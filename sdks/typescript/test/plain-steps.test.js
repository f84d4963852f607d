/** Declaring plain steps, and the classes of failures. The conformance suite runs them on nodes. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as z from "zod";

import { fromWire, toWire } from "../dist/failure.js";
import { Cancelled, currentCall, elsewhere, Failure, service } from "../dist/index.js";

class Declined extends Failure {
  constructor(code) {
    super("declined");
    this.code = code;
  }

  get isFinal() {
    return this.code > 50;
  }
}

class Expired extends Declined {}

test("outside a workflow a step is its function", () => {
  assert.equal(service("shop").step("add", (one, other) => one + other)(1, 2), 3);
  assert.throws(currentCall, /no plain step/);
  assert.throws(elsewhere("risk").function("screen"), /only a workflow can call it/);
});

test("wrong use is refused as it is declared, with what to write", () => {
  const [shop, code] = [service("shop"), () => null];
  assert.throws(() => shop.step(code), /needs a name first/);
  assert.throws(() => shop.step("a", { retry: 3 }, code), /such as `{ attempts: 3/);
  assert.throws(() => shop.step("a", { retry: { tries: 3 } }, code), /such as `{ attempts: 3/);
  assert.throws(() => shop.step("a", { key: "k" }, code), /has no option `key`/);
  assert.throws(() => shop.step("a", { input: z.string() }, code), /z\.tuple/);
  assert.throws(() => shop.step("a", { undo: service("mail").step("b", code) }, code), /of the same service/);
  assert.deepEqual(shop.describe().effects, {});
});

test("a failure comes back as its class, with its fields and methods", () => {
  const wire = toWire(new Expired(51));
  assert.deepEqual(wire.class, { names: ["Expired", "Declined"], data: { code: 51 } });
  const failure = fromWire(wire);
  assert.ok(failure instanceof Declined && failure instanceof Expired && failure instanceof Failure);
  assert.deepEqual([failure.isFinal, failure instanceof Cancelled, toWire(failure)], [true, false, wire]);
  assert.ok(!(fromWire(toWire(new Declined(1))) instanceof Expired));
});

test("a class that this program lacks is passed on whole", () => {
  const wire = { kind: "terminal", reason: "no", class: { names: ["Seized"], data: { court: 7, kind: "theirs" } } };
  const failure = fromWire(wire);
  assert.deepEqual([failure.kind, failure.court, toWire(failure)], ["terminal", 7, wire]);
});
