/**
 * Keeps a permit until the steps that were sent under it are over, though its work may end before them.
 *
 * The node does that for steps that were given up. It cannot tell under which permit a step that is still awaited was sent.
 */

export const PERMITS_OUTLAST_OPEN_STEPS = "tidewater.permits-outlast-open-steps";

export class HeldPermit {
  readonly #openSteps = new Set<number>();
  #hasWorkEnded = false;

  constructor(readonly giveBack: () => void) {}

  noteSent(number: number): void {
    if (!this.#hasWorkEnded) this.#openSteps.add(number);
  }

  noteOver(number: number): void {
    if (this.#openSteps.delete(number) && this.#hasWorkEnded && this.#openSteps.size === 0) this.giveBack();
  }

  endWork(mayKeep: () => boolean): void {
    this.#hasWorkEnded = true;
    if (this.#openSteps.size > 0 && mayKeep()) return;
    this.#openSteps.clear();
    this.giveBack();
  }
}
