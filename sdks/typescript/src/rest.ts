/** Tells when all promises that can settle have settled. */

let waiting: (() => void)[] = [];

/**
 * Calls back once no microtask is left. A tick that is queued from a microtask runs only then, and before any timer or
 * socket. All who ask at once share one tick.
 */
export function atRest(callback: () => void): void {
  if (waiting.push(callback) > 1) return;
  queueMicrotask(() => {
    const callbacks = waiting;
    waiting = [];
    process.nextTick(() => {
      for (const callback of callbacks) callback();
    });
  });
}
