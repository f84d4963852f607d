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

// The global one is replaced by one that makes promises, which the hooks would take for the workflow's own.
const queueNatively = queueMicrotask;

/** Calls back once the microtasks that are queued next have run, and have set off `turns - 1` more each. */
export function afterTurns(turns: number, callback: () => void): void {
  queueNatively(turns === 0 ? callback : afterTurns.bind(undefined, turns - 1, callback));
}
