import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { service, signal } from "tidewater";
import { TemporaryCluster } from "tidewater/testing";
import { z } from "zod";

import { LIMIT } from "./stand-in.js";

const shop = service("shop");
const note = signal("note");
const echo = shop.handler("echo", (_, value) => value);
const nothing = shop.handler("nothing", { query: true, output: z.void() }, () => {});
const send = shop.idempotent("send", { call: (value) => value, record: (_, __, answer) => answer });
const inner = shop.workflow("inner", { expose: true }, async (_, value) => value);
const outer = shop.workflow("outer", { expose: true, signals: [note] }, (flow, value) =>
  Promise.all([
    flow.chain(value).step(echo, { key: "k" }).step(send, { key: "k" }),
    flow.child(inner, value, { id: flow.id }),
    flow.signal(note),
  ]),
);

test("undefined and null stay apart through every kind of step, on real nodes", LIMIT, async (t) => {
  const cluster = await TemporaryCluster.start(shop, { server: join(process.env.TIDEWATER_BIN, "tidewater") });
  t.after(() => cluster.close());
  const { client } = cluster;
  for (const value of [undefined, null]) {
    const options = { id: `${value}` };
    await client.start(outer, value, options);
    await client.signal(outer, note, value, options);
    assert.deepEqual(await client.result(outer, options), [value, value, value]);
    assert.equal(await client.run(inner, value, options), value);
  }
  assert.equal(await client.query(nothing, { key: "k" }), undefined);
});
