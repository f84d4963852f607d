import assert from "node:assert/strict";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

let tickets = 1;

class Id {
  constructor(number) {
    this.number = number;
    this.made = { at: new Date(number) };
  }
  show() {
    return `${this.number} ${this.made.at.getTime()}`;
  }
}

class Wrapped {
  constructor(number) {
    this.ids = [new Id(number)];
    Object.freeze(this);
  }
  show() {
    return `${this.ids[0].show()} ${Object.isFrozen(this)}`;
  }
}

class Hidden {
  #secret;
  constructor(number) {
    this.number = this.#secret = number;
  }
  show() {
    return this.#secret === this.number;
  }
}

/** Gives what a workflow returns when it runs, and when it is replayed. */
async function shown(t, id) {
  const it = service("s");
  it.workflow("w", { input: z.object({ id }) }, async (_, value) => value.id.show());
  const [link, idle] = [await connected(t, it), [1000, false, []]];
  const start = (patches, ...activations) => ["start", "s/w", "w", "0".repeat(32), {}, patches, activations];
  const [, [live]] = await link.ask(1, start([], idle));
  const patches = live.filter(([kind]) => kind === "patch").map(([, name]) => name);
  const [, [replayed]] = await link.ask(2, start(patches, idle, idle));
  assert.equal(live.at(-1)[0], "return");
  return [live.at(-1), replayed.at(-1)];
}

const waysToMake = (Kind) => [
  z.instanceof(Kind).default(() => new Kind(tickets++)),
  z
    .number()
    .default(() => tickets++)
    .transform((number) => new Kind(number)),
];

for (const Kind of [Id, Wrapped]) {
  test(`a replay reads the same changing default if that is an instance of ${Kind.name}`, LIMIT, async (t) => {
    for (const id of waysToMake(Kind)) assert.deepEqual(...(await shown(t, id)));
  });
}

test("a replay does not break a default that has private fields", LIMIT, async (t) => {
  for (const id of waysToMake(Hidden)) assert.deepEqual((await shown(t, id))[1], ["return", true]);
});
