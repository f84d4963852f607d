/** Busy polling: keeps the event loop from sleeping for a while after each request, if the next is likely by then. */

export class Polling {
  readonly #spanMs: number;
  #until: number | undefined;
  #lastRequest = performance.now();
  #usualGapMs: number;

  constructor(spanMs: number) {
    this.#spanMs = this.#usualGapMs = spanMs;
  }

  noteRequest(): void {
    const now = performance.now();
    this.#usualGapMs += (Math.min(now - this.#lastRequest, 4 * this.#spanMs) - this.#usualGapMs) / 16;
    this.#lastRequest = now;
    if (2 * this.#usualGapMs >= this.#spanMs) return;
    if (this.#until === undefined) setImmediate(this.#poll);
    this.#until = now + this.#spanMs;
  }

  readonly #poll = (): void => {
    if (performance.now() < (this.#until ?? 0)) setImmediate(this.#poll);
    else this.#until = undefined;
  };
}
