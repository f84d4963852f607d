import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { describe, readStable } from "../dist/schema.js";
import { connected, LIMIT } from "./stand-in.js";

const Id = z.object({ id: z.string() });
const BEGAN = Date.now() - 86_400_000;

class Payment {
  constructor({ id }) {
    this.id = id;
  }
  body = () => this.id;
}

test("an effect reads an input to which a transform adds a function, or a text from the clock", () => {
  for (const fillsTimes of [true, false]) {
    for (const schema of [Id, Id.strict()]) {
      for (const make of [(it) => new Payment(it), (it) => ({ ...it, state: Date.now() > BEGAN ? "late" : "due" })]) {
        assert.equal(readStable(schema.transform(make), { id: "a" }, { fillsTimes }).id, "a");
      }
    }
  }
});

test("an effect still waits for a missing name beside such a function", () => {
  for (const make of [() => crypto.randomUUID(), () => `order-${Date.now()}`]) {
    const schema = z.object({ id: z.string().default(make) }).transform((it) => new Payment(it));
    assert.throws(() => readStable(schema, {}, { fillsTimes: true }), /differ at each reading/);
  }
});

/** Gives the patches that a workflow journals, and what it returns when it runs and when it is replayed. */
async function run(t, input, sent, beforeReplay = () => undefined) {
  const it = service("s");
  it.workflow("w", { input }, async (_, value) => value);
  const [link, idle] = [await connected(t, it), [1000, false, []]];
  const start = (patches, ...activations) => ["start", "s/w", "w", "0".repeat(32), sent, patches, activations];
  const [, [live]] = await link.ask(1, start([], idle));
  const patches = live.filter(([kind]) => kind === "patch").map(([, name]) => name);
  beforeReplay();
  const [, [replayed]] = await link.ask(2, start(patches, idle, idle));
  assert.equal(live.at(-1)[0], "return");
  assert.deepEqual(replayed.at(-1), live.at(-1));
  return patches;
}

test("a default that throws or spins at an earlier time is read, journaled and described", LIMIT, async (t) => {
  const refuse = () => assert.fail("the clock has gone back");
  for (const whileEarly of [refuse, () => undefined]) {
    let list = "launch";
    const make = () => {
      while (Date.now() < BEGAN) whileEarly();
      return list;
    };
    const input = Id.extend({ list: z.string().default(make) });
    assert.deepEqual(describe(input).required, ["id"]);
    assert.equal(readStable(input, { id: "a" }).list, "launch");
    await run(t, input, { id: "a" }, () => (list = "summer"));
  }
});

test("a workflow journals only what it has filled in", LIMIT, async (t) => {
  const input = z.array(Id.extend({ ticket: z.number().default(() => Math.random()) }));
  const patches = await run(t, input, [{ id: "a", ticket: 1 }, { id: "x".repeat(10_000) }]);
  assert.ok(patches.join().length < 1000);
});

test("a schema that throws on null is still described", () => {
  assert.equal(describe(z.preprocess((it) => it.trim(), z.string())).type, "string");
});
