/** Busy polling: keeps the event loop from sleeping for a while after each request. */

export class Polling {
  readonly #spanMs: number;
  #until: number | undefined;

  constructor(spanMs: number) {
    this.#spanMs = spanMs;
  }

  extend(): void {
    if (this.#until === undefined) setImmediate(this.#poll);
    this.#until = performance.now() + this.#spanMs;
  }

  readonly #poll = (): void => {
    if (performance.now() < (this.#until ?? 0)) setImmediate(this.#poll);
    else this.#until = undefined;
  };
}
