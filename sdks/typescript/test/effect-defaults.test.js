import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";

import { service } from "tidewater";
import { z } from "zod";

import { connected, LIMIT } from "./stand-in.js";

for (const [name, field, reply] of [
  ["a number from the clock", z.number().default(() => Date.now()), "answer"],
  ["a date", z.date().default(() => new Date()), "answer"],
  ["a time as text", z.string().default(() => new Date().toISOString()), "answer"],
  ["a name from the clock", z.string().default(() => `order-${Date.now()}`), "unfit"],
  ["a random number", z.number().default(() => (Date.now() % 1000) + Math.random()), "unfit"],
  ["a random name", z.string().default(() => randomUUID()), "unfit"],
]) {
  test(`a call whose missing default is ${name} gets the reply ${reply}, and a resolve waits`, LIMIT, async (t) => {
    const [it, input, call] = [service("s"), z.object({ field }), () => null];
    it.idempotent("mail", { input, call });
    it.atMostOnce("charge", { input, call, resolve: call });
    const link = await connected(t, it);
    const ask = async (verb, effect, detail) => (await link.ask(1, [verb, effect, "k", {}, 60_000, detail]))[0];
    assert.equal(await ask("call", "s/mail", "key"), reply);
    assert.equal(await ask("call", "s/charge", null), reply);
    assert.equal(await ask("resolve", "s/charge", false), "unfit");
  });
}
