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

class Sealed {
  #number;
  constructor(number) {
    this.#number = number;
  }
  toString() {
    return `${this.#number}`;
  }
  show() {
    return this.#number;
  }
}

class Link extends URL {
  constructor(number) {
    super(`https://shop.example/${number}`);
  }
  show() {
    return this.href;
  }
}

/** Gives what a workflow returns when it runs, and when it is replayed. Or else why it has paused. */
async function shown(t, id) {
  const it = service("s");
  it.workflow("w", { input: z.object({ id }) }, async (_, value) => value.id.show());
  const [link, idle] = [await connected(t, it), [1000, false, []]];
  const start = (patches, ...activations) => ["start", "s/w", "w", "0".repeat(32), {}, patches, activations];
  const [kind, decisions] = await link.ask(1, start([], idle));
  if (kind === "unfit") return decisions;
  const [live] = decisions;
  const patches = live.filter(([kind]) => kind === "patch").map(([, name]) => name);
  const [, [replayed]] = await link.ask(2, start(patches, idle, idle));
  assert.equal(live.at(-1)[0], "return");
  return [live.at(-1), replayed.at(-1)];
}

const waysToMake = (Kind, next = () => tickets++) => [
  z.instanceof(Kind).default(() => new Kind(next())),
  z
    .number()
    .default(next)
    .transform((number) => new Kind(number)),
];

for (const Kind of [Id, Wrapped]) {
  test(`a replay reads the same changing default if that is an instance of ${Kind.name}`, LIMIT, async (t) => {
    for (const id of waysToMake(Kind)) assert.deepEqual(...(await shown(t, id)));
  });
}

for (const Kind of [Hidden, Sealed, Link]) {
  test(`no run reads a changing ${Kind.name} that its replay would not read too`, LIMIT, async (t) => {
    const [instance, transformed] = waysToMake(Kind);
    assert.match(await shown(t, instance), /id.*its default would differ at each reading/);
    assert.match(await shown(t, transformed), /id.*its default would differ at each reading/);
  });

  test(`a constant default may be an instance of ${Kind.name}`, LIMIT, async (t) => {
    const returned = ["return", new Kind(7).show()];
    for (const id of waysToMake(Kind, () => 7)) assert.deepEqual(await shown(t, id), [returned, returned]);
  });
}
