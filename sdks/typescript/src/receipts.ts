/**
 * Tells the node whether the code has had a chain's result, when the code uses that chain's key again.
 *
 * The node undoes a loser only if the code had received every other try's result before it asked for the loser. It
 * cannot see into a combinator or an unread task.
 */

import type { Results } from "./context.js";

export type Steps = [name: string, key: string, undo: string | null][];

function patches(receipt: string, results: Results): string[] {
  if (results === 0n) return [];
  const bits = results.toString(2);
  return Array.from(bits.matchAll(/1/g), ({ index }) => `tidewater.${receipt} ${bits.length - 1 - index}`).reverse();
}

export class Receipts {
  /** By key, the chains whose results have come. */
  readonly #come = new Map<string, Results>();
  #unseen: Results = 0n;
  #toldAsTaken: Results = 0n;
  #toldAsHeld: Results = 0n;

  noteResult(number: number, steps: Steps): void {
    const result = 1n << BigInt(number);
    this.#unseen |= result;
    for (const [, key] of steps) this.#come.set(key, (this.#come.get(key) ?? 0n) | result);
  }

  /** Some code has taken or glimpsed the result, or it is revoked. */
  release(number: number): void {
    this.#unseen &= ~(1n << BigInt(number));
  }

  /** Gives the patches to send before a chain. `known` has the results that have reached the code which asks. */
  before(steps: Steps, known: Results): string[] {
    let earlier = 0n;
    for (const [, key, undo] of steps) if (undo) earlier |= this.#come.get(key) ?? 0n;
    if (earlier === 0n) return [];
    const taken = earlier & known & ~(this.#unseen | this.#toldAsTaken);
    this.#toldAsTaken |= taken;
    const changed = earlier & ~this.#toldAsTaken & (this.#unseen ^ this.#toldAsHeld);
    this.#toldAsHeld ^= changed;
    const held = changed & this.#unseen;
    return [...patches("taken", taken), ...patches("held", held), ...patches("seen", changed ^ held)];
  }
}
