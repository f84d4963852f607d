/** What `runs` tells of a listing that may not be whole. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { Client } from "tidewater";

const RUN = { workflow: "shop/order", id: "a", state: "running", started_unix_micros: 0, ended_unix_micros: null };

/** Each page has one run, and the given marks. */
async function listing(t, ...marks) {
  const server = createServer((request, response) => {
    const page = Number(new URL(request.url, "http://ingress").searchParams.get("from"));
    const next = page + 1 < marks.length ? String(page + 1) : null;
    response.setHeader("tidewater-answer", "1");
    response.end(JSON.stringify({ workflows: [RUN], next, ...marks[page] }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const warnings = [];
  const options = { patienceMs: 120_000, logger: { ...console, warn: (text) => warnings.push(text) } };
  const client = new Client({ ingress: [`http://127.0.0.1:${server.address().port}`], token: "t" }, options);
  return { found: await client.runs(), said: warnings.join("\n") };
}

test("a whole listing is a plain array, and warns of nothing", async (t) => {
  const { found, said } = await listing(t, {}, {});
  assert.deepEqual([found, said], [[found[0], found[0]], ""]);
});

test("one incomplete page makes the listing incomplete", async (t) => {
  const { found, said } = await listing(t, {}, { incomplete: true }, {});
  assert.deepEqual([found.length, found.incomplete], [3, true]);
  assert.match(said, /the listing is incomplete/);
});

test("a listing names the silent shards of all its pages", async (t) => {
  const { found, said } = await listing(t, { silent: ["old/1"] }, { silent: ["old/0", "old/1"] }, {});
  assert.deepEqual([found.incomplete, found.silent], [undefined, ["old/0", "old/1"]]);
  assert.match(said, /no answer from old\/0, old\/1/);
});
