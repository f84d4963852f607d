/** The handler by which an ingress asks whether a signal can be read, before it acknowledges that signal. */

import { isDeepStrictEqual } from "node:util";

import { shorten } from "./failure.js";
import { BadValue, copy, type Json } from "./json.js";
import { LossyValue, read, type Schema } from "./schema.js";

export const SIGNAL_CHECK = "tidewater.check-signal";

const JUDGED_BY_SCHEMA: unknown[] = ["null", "boolean", "integer", "number"];

export class SignalCheck {
  readonly #signals = new Map<string, [Schema<unknown>, object]>();

  get isNeeded(): boolean {
    return this.#signals.size > 0;
  }

  add(workflow: string, signal: string, schema: Schema<unknown> | undefined, description: object): void {
    if (!schema || JUDGED_BY_SCHEMA.includes(Reflect.get(description, "type"))) return;
    this.#signals.set(`${workflow}/${signal}`, [schema, description]);
  }

  /** Says why the value cannot be read, unless it can or may be meant for another build. */
  answer([workflow, signal, inForce, value]: [string, string, Json, Json]): string | null {
    const [schema, description] = this.#signals.get(`${workflow}/${signal}`) ?? [];
    if (!schema || !isDeepStrictEqual(copy(description), copy(inForce))) return null;
    try {
      read(schema, value);
      return null;
    } catch (error) {
      return error instanceof BadValue && !(error instanceof LossyValue) ? shorten(error.message) : null;
    }
  }
}
