/** A node's end of the worker protocol, on loopback, for tests to script. */

import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import tls from "node:tls";

import { Worker } from "tidewater";

export const LIMIT = { timeout: 120_000 };

export class Queue {
  items = [];
  #waiting = [];

  push(item) {
    if (this.#waiting.length) this.#waiting.shift()(item);
    else this.items.push(item);
  }

  async next() {
    return this.items.length ? this.items.shift() : new Promise((resolve) => this.#waiting.push(resolve));
  }
}

/** Keeps long integers as text, without the SDK's own parser. */
export function parseExactly(text) {
  return JSON.parse(text.replace(/(?<=[[,:] ?)-?\d{16,}(?=[\],}])/g, '"integer $&"'));
}

class Link {
  unread = new Map();

  constructor(socket) {
    this.socket = socket;
    this.closed = new Promise((resolve) => socket.on("close", resolve));
    let data = Buffer.alloc(0);
    socket.setNoDelay(true).on("error", () => {});
    socket.on("data", (chunk) => {
      data = Buffer.concat([data, chunk]);
      for (let end; data.length >= 8 && data.length >= (end = 8 + data.readUInt32LE(0)); data = data.subarray(end)) {
        this.#queue(data.readUInt32LE(4)).push(parseExactly(data.toString("utf8", 8, end)));
      }
    });
  }

  #queue(id) {
    if (!this.unread.has(id)) this.unread.set(id, new Queue());
    return this.unread.get(id);
  }

  sendText(id, text) {
    const head = Buffer.alloc(8);
    head.writeUInt32LE(Buffer.byteLength(text));
    head.writeUInt32LE(id, 4);
    this.socket.write(Buffer.concat([head, Buffer.from(text)]));
  }

  send(id, message) {
    this.sendText(id, JSON.stringify(message));
  }

  next(id) {
    return this.#queue(id).next();
  }

  ask(id, message) {
    this.send(id, message);
    return this.next(id);
  }

  async welcome() {
    const [kind, manifest] = await this.ask(0, ["welcome", { version: 1 }]);
    assert.equal(kind, "manifest");
    this.manifest = manifest;
    return this;
  }

  async assertQuiet() {
    assert.deepEqual(await this.ask(0, ["ping", 0]), ["pong", 0]);
    const left = [...this.unread.values()].flatMap((queue) => queue.items);
    assert.deepEqual(left, []);
  }
}

export async function node(t, tlsOptions) {
  const [links, arrivals] = [[], new Queue()];
  const greet = (socket) => {
    links.push(new Link(socket));
    arrivals.push(links.at(-1));
  };
  const server = tlsOptions ? tls.createServer(tlsOptions, greet) : net.createServer(greet);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${server.address().port}`;
  const standIn = {
    links,
    address,
    cluster: { workerAddresses: [address], workerToken: "the-token" },
    async accept() {
      const link = await arrivals.next();
      const [kind, hello] = await link.next(0);
      assert.equal(kind, "hello");
      return Object.assign(link, { hello });
    },
    /** Welcomes a worker's seed connection, lists this node, and welcomes the connection that follows. */
    async endpoint() {
      const seed = await (await standIn.accept()).welcome();
      assert.equal(seed.hello.endpoint, null);
      seed.send(0, ["endpoints", [{ name: "m0/0", address }]]);
      const link = await (await standIn.accept()).welcome();
      assert.equal(link.hello.endpoint, "m0/0");
      return link;
    },
    close() {
      server.close();
      for (const link of links) link.socket.destroy();
    },
  };
  t.after(standIn.close);
  return standIn;
}

export function running(t, services, options) {
  const warnings = new Queue();
  const logger = { warn: (it) => warnings.push(it), error() {} };
  const worker = new Worker(services, { graceMs: 1, logger, ...options });
  const ended = worker.run();
  const settled = ended.catch(() => {});
  t.after(() => {
    worker.stop();
    return settled;
  });
  return { worker, ended, warnings };
}

export async function connected(t, services, options) {
  const standIn = await node(t);
  running(t, services, { cluster: standIn.cluster, ...options });
  return standIn.endpoint();
}

/** A `start` with one activation for each result. */
export function start(name, ...results) {
  const activations = [[1000, false, []], ...results.map((result) => [1000, false, [result]])];
  return ["start", name, "w", "0".repeat(32), null, [], activations];
}
