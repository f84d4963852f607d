/**
 * Tells the node whether the code has had a chain's result, when the code uses that chain's key again.
 *
 * The node undoes a loser only if the code had received every other try's result before it asked for the loser. It
 * cannot see into a combinator or an unread task.
 */

export type Steps = [name: string, key: string, undo: string | null][];

/** `taken` by the code that asks, or `held` where no code has seen it. The node judges any other result by itself. */
export type Receipt = "taken" | "held";

export class Receipts {
  /** By key, the chains whose results have come, until they have been told as taken. */
  readonly #come = new Map<string, Set<number>>();
  readonly #told = new Map<number, Receipt>();

  noteResult(number: number, steps: Steps): void {
    for (const [, key] of steps) this.#come.set(key, (this.#come.get(key) ?? new Set<number>()).add(number));
  }

  /** Gives the patches to send before a chain. */
  before(steps: Steps, receiptFor: (number: number) => Receipt | undefined): string[] {
    const patches = [];
    for (const [, key, undo] of steps) {
      const earlier = undo ? this.#come.get(key) : undefined;
      for (const number of earlier ?? []) {
        const told = this.#told.get(number);
        const receipt = told === "taken" ? told : receiptFor(number);
        if (receipt === "taken") earlier?.delete(number);
        if (!receipt || receipt === told) continue;
        this.#told.set(number, receipt);
        patches.push(`tidewater.${receipt} ${number}`);
      }
    }
    return patches;
  }
}
