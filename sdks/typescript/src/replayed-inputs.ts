/** Digests in place of a long replay's large inputs, which together would outgrow a frame. */

import { createHash } from "node:crypto";

import { stringify } from "./json.js";

const LARGE_BYTES = 1 << 10;
const WHOLE_BYTES = 16 << 20;

export class ReplayedInputs {
  #bytes = 0;

  shorten(command: unknown[]): unknown[] {
    if (command[0] !== "chain") return command;
    const input = Buffer.from(stringify([command[3]])).subarray(1, -1);
    if (input.length < LARGE_BYTES) return command;
    this.#bytes += input.length;
    if (this.#bytes <= WHOLE_BYTES) return command;
    return [...command.slice(0, 3), `sha256:${createHash("sha256").update(input).digest("hex")}`, ...command.slice(4)];
  }
}
