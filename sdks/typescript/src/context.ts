/**
 * Tracks, through V8's promise hooks, whose code is running and which results have reached it.
 *
 * A result passes from an async function to whoever awaits that function. One that never arrives at the workflow's own
 * end went to a function that was abandoned, and the node must be told, or a charge would be hidden.
 */

import { promiseHooks } from "node:v8";

import type { Branch, Run } from "./run.js";

/** A set of commands' results, in which bit N stands for command N. */
export type Results = bigint;

interface Context {
  owner: Branch | Run;
  results: Results;
  /** That of the promise which this one reacts to, until it has reacted. */
  awaited: Context | undefined;
}

const CONTEXT = Symbol("workflow context");

type Tracked = Promise<unknown> & { [CONTEXT]?: Context };

let current: Context | undefined;
/**
 * The promise that the running code settled as its last act, as an async function does when it ends. Any other that it
 * settles, such as a semaphore's, says nothing of its results.
 */
let returnedTo: Context | undefined;

/** Starts the tracking, which slows every promise of the process a little. */
export function trackPromises(): void {
  promiseHooks.createHook({
    init(promise: Tracked, awaited: Tracked | undefined) {
      if (!current) return;
      promise[CONTEXT] = { owner: current.owner, results: current.results, awaited: awaited?.[CONTEXT] };
      returnedTo = undefined;
    },
    before(promise: Tracked) {
      current = promise[CONTEXT];
      returnedTo = undefined;
      if (!current?.awaited) return;
      add(current, current.awaited.results);
      current.awaited = undefined;
    },
    settled(promise: Tracked) {
      if (current && promise[CONTEXT] !== current) returnedTo = promise[CONTEXT];
    },
    after() {
      if (current) add(returnedTo, current.results);
      current = returnedTo = undefined;
    },
  });
  // The hooks see only promises, so a workflow's other microtasks are made into those.
  const native = queueMicrotask;
  globalThis.queueMicrotask = (callback) => {
    if (current) void Promise.resolve().then(callback);
    else native(callback);
  };
}

function add(context: Context | undefined, results: Results): void {
  if (context && results !== 0n) context.results |= results;
}

export function currentOwner(): Branch | Run | undefined {
  return current?.owner;
}

/** Calls the code, which belongs to `owner` with all that it sets off. */
export function runAs<T>(owner: Branch | Run, code: () => T): T {
  const outer = current;
  current = { owner, results: resultsReceived(), awaited: undefined };
  try {
    return code();
  } finally {
    current = outer;
  }
}

/** The results that have reached the running code. */
export function resultsReceived(): Results {
  return current?.results ?? 0n;
}

/** The results that reach the code which awaits this settled promise. */
export function resultsIn(promise: Tracked): Results {
  return promise[CONTEXT]?.results ?? 0n;
}

export function addResults(promise: Tracked, results: Results): void {
  add(promise[CONTEXT], results);
}
