import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import tls from "node:tls";

import { Client, elsewhere, Unavailable } from "tidewater";

import { certificate } from "./files.js";
import { LIMIT } from "./stand-in.js";

const order = elsewhere("shop").workflow("order");

async function silentIngress(t, address) {
  const made = certificate(t, address);
  const server = tls.createServer(made);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const cluster = { ingress: [`https://127.0.0.1:${server.address().port}`], token: "t", authority: made.file };
  t.after(() => server.close());
  return { server, cluster };
}

test("a try under TLS that is given up resets its connection", LIMIT, async (t) => {
  const { server, cluster } = await silentIngress(t, "127.0.0.1");
  const aborter = new AbortController();
  const request = new Client(cluster, { silenceMs: 60_000 }).cancel(order, { id: "1", signal: aborter.signal });
  const [socket] = await once(server, "secureConnection");
  await once(socket, "data");
  // The server's last write of the handshake would otherwise meet the reset, and hide it.
  await setImmediate();
  aborter.abort();
  await Promise.all([assert.rejects(once(socket, "end"), { code: "ECONNRESET" }), assert.rejects(request)]);
});

test("an ingress whose certificate is of another address gets no request", LIMIT, async (t) => {
  const { server, cluster } = await silentIngress(t, "127.0.0.9");
  server.on("secureConnection", (socket) => socket.on("data", assert.fail).on("error", () => null));
  await assert.rejects(new Client(cluster, { patienceMs: 500 }).cancel(order, { id: "1" }), Unavailable);
});

test("a TLS ingress that refuses connections makes the client unavailable", LIMIT, async (t) => {
  const { server, cluster } = await silentIngress(t, "127.0.0.1");
  server.close();
  await assert.rejects(new Client(cluster, { patienceMs: 500 }).cancel(order, { id: "1" }), Unavailable);
});
