// A client of Skylark's own routes, for a cluster without TLS.

import assert from "node:assert/strict";

import { eventually } from "./cluster.js";

export class Skylark {
  constructor(cluster) {
    this.cluster = cluster;
  }

  /** Gives `undefined` if the request should be sent again. */
  async request(method, path, headers = {}, body = undefined) {
    const { ingress, token } = this.cluster.info;
    headers = { authorization: `Bearer ${token}`, "content-type": "application/json", ...headers };
    const response = await fetch(ingress[0] + path, { method, headers, body: JSON.stringify(body) }).catch(() => {});
    await response?.arrayBuffer();
    return response?.status === 503 ? undefined : response?.status;
  }

  async #put(path, body, headers) {
    const status = await eventually(`${path} is answered`, () => this.request("PUT", path, headers, body));
    assert.ok(status < 300, `${path} got ${status}`);
  }

  addFlight = () => this.#put("/v1/flights/f1", { capacity: 100_000, price: 21_900 });

  checkOut = (id, order = {}, headers = {}) =>
    this.#put(`/v1/checkouts/${id}`, { traveler: "t81", card: "c81", flight: "f1", seats: 1, ...order }, headers);

  start = (id) => this.checkOut(id, {}, { prefer: "respond-async" });
}
