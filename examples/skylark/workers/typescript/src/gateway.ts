/** The payment step's calls to the gateway. A request that may have left is never sent again, and any error is unclear. */

import { setTimeout as sleep } from "node:timers/promises";

import type { Call } from "tidewater";

import { type Connection, HttpClient, type Response } from "./http.js";
import type { Charge } from "./order.js";

export type ChargeStatus = "approved" | "declined" | "closed";

/** How long a call keeps trying to connect. */
const START_MS = 20_000;
const RECONNECT_MS = 100;
const CHARGE_MS = 10_000;
/** Longer, so that a gateway too slow for a charge's answer still gets through in the end. */
const RESOLVE_MS = 30_000;

function replyIn({ code, body }: Response): { status: ChargeStatus; same: unknown } {
  const { status, same } = (code >= 200 && code < 300 ? JSON.parse(body) : {}) as Record<string, unknown>;
  if (status === "approved" || status === "declined" || status === "closed") return { status, same };
  throw new Error(`the gateway answered ${code}, with no status of a charge`);
}

export class Gateway {
  readonly #client: HttpClient;
  readonly #charges: string;

  constructor(url: URL) {
    this.#client = new HttpClient(url);
    this.#charges = `${url.pathname.replace(/\/+$/, "")}/charges`;
  }

  async charge(charge: Charge, call: Call): Promise<ChargeStatus> {
    const response = await this.#post(this.#charges, toJson(charge), CHARGE_MS, call);
    return response.code === 409 ? "closed" : replyIn(response).status;
  }

  /** After a restore the gateway is shown the charge. If it took another, the checkout fails as if none had arrived. */
  async resolve(charge: Charge, afterRestore: boolean, call: Call): Promise<ChargeStatus> {
    // An id needs no escaping, unless a server would take it for a step through its folders.
    const id = /^\.\.?$/.test(charge.checkout) ? charge.checkout.replaceAll(".", "%2E") : charge.checkout;
    const body = afterRestore ? toJson(charge) : "";
    const { status, same } = replyIn(await this.#post(`${this.#charges}/${id}/resolve`, body, RESOLVE_MS, call));
    return afterRestore && same === false ? "closed" : status;
  }

  async #post(path: string, body: string, limitMs: number, { queued }: Call): Promise<Response> {
    const connection = await this.#client.connection().catch(() => queued(this.#insist()));
    return this.#client.postJson(connection, path, body, limitMs);
  }

  /** Keeps trying to connect, so a gateway that restarts fails no checkout that it never saw. */
  async #insist(): Promise<Connection> {
    const startBy = performance.now() + START_MS;
    for (;;) {
      await sleep(RECONNECT_MS);
      try {
        return await this.#client.connection();
      } catch (error) {
        if (performance.now() > startBy) throw error;
      }
    }
  }
}

/** `JSON.stringify` refuses a `bigint`, so the amount is written apart. */
function toJson({ amount, ...rest }: Charge): string {
  return `{"amount":${String(amount)},${JSON.stringify(rest).slice(1)}`;
}
