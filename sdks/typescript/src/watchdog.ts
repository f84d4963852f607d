/** Ends a worker whose event loop is stuck, so that its supervisor can restart it. Its work has gone elsewhere. */

import { Worker } from "node:worker_threads";

const TICKS = 15;

// It is text, so that a bundler needs no second entry point. Counting ticks, and not time, spares a process that was paused.
const WATCHER = `
const { missed, limitMs } = require("node:worker_threads").workerData;
setInterval(() => {
  if (Atomics.add(missed, 0, 1) < ${String(TICKS)}) return;
  try {
    require("node:fs").writeSync(2, "this worker is ending, since its code has blocked it for " + limitMs + " ms\\n");
  } finally {
    process.kill(process.pid, "SIGKILL");
    // Linux drops that signal for a container's first process. The inspector can interrupt the main thread's code.
    const session = new (require("node:inspector").Session)();
    session.connectToMainThread();
    session.post("Runtime.evaluate", { expression: "process.reallyExit(137)" });
  }
}, limitMs / ${String(TICKS)});
`;

/** Gives the function that ends the watch. */
export function exitIfBlocked(limitMs: number): () => void {
  const missed = new Int32Array(new SharedArrayBuffer(4));
  const watcher = new Worker(WATCHER, { eval: true, execArgv: [], workerData: { missed, limitMs } });
  const turning = setInterval(() => Atomics.store(missed, 0, 0), limitMs / TICKS);
  return () => {
    clearInterval(turning);
    void watcher.terminate();
  };
}
