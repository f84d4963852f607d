/**
 * Tracks, through V8's promise hooks, whose code is running and which results have reached it.
 *
 * A result passes from an async function to whoever awaits that function. One that never arrives at the workflow's own
 * end went to a function that was abandoned. That is an inference, so it only names a step, and never undoes one.
 */

import { promiseHooks } from "node:v8";

import type { Branch } from "./branch.js";
import type { HeldPermit } from "./permits.js";

/** A set of commands' results, in which bit N stands for command N. */
export type Results = bigint;

/** What is known of one promise, and of the code that runs to settle it. */
export interface Context {
  owner: Branch;
  serial: number;
  results: Results;
  /** The results that this promise does not pass on, since they belong to members that its combinator discarded. */
  discarded: Results;
  /** The context of the promise which this one reacts to, until it has reacted. */
  awaited: Context | undefined;
  /** Whether the promise comes from `then` or `await`, and not from a constructor or an async function. */
  isReaction: boolean;
  isSettled: boolean;
  /** How often code has asked for the value. */
  reads: number;
  /** The context of the promise that the engine looked at next. `for await` wraps that one without telling the hooks. */
  wrapped: Context | undefined;
  /** The context of the code that made the promise. It is kept only within a race. */
  origin: Context | undefined;
  /** Another branch's older promise that has been resolved with this one, for as long as this is pending. */
  adopter: { owner: Branch; serial: number } | undefined;
  /** Whether an older promise of its own branch has been resolved with this one, as a queue does with a job. */
  isAdopted: boolean;
  /** Whether this is the end of such a promise, or code that its end has set off other than through its adopter. */
  followsJob: boolean;
  /** Whether this code has begun a job that earlier code of its own branch had asked for. */
  hasBegunOwnJob: boolean;
  /** Those whose work has set this code off. */
  permits: readonly HeldPermit[] | undefined;
}

const CONTEXT = Symbol("workflow context");

type Tracked = Promise<unknown> & { [CONTEXT]?: Context };

let serial = 0;
let current: Context | undefined;
let newest: Context | undefined;
/**
 * The promise that the running code settled as its last act, as an async function does when it ends. Any other that it
 * settles, such as a semaphore's, says nothing of its results.
 */
let returnedTo: Context | undefined;

function newContext(owner: Branch, awaited?: Tracked): Context {
  const context: Context = {
    owner,
    serial: serial++,
    results: resultsReceived(),
    discarded: 0n,
    awaited: awaited?.[CONTEXT],
    isReaction: awaited !== undefined,
    isSettled: false,
    reads: 0,
    wrapped: undefined,
    origin: owner === owner.run.root ? undefined : current,
    adopter: undefined,
    isAdopted: false,
    followsJob: false,
    hasBegunOwnJob: false,
    permits: current?.permits,
  };
  current?.owner.addContext(context);
  return context;
}

/** Starts the tracking, which slows every promise of the process a little. Workflows' plain promises get `prototype`. */
export function trackPromises(prototype: object): void {
  promiseHooks.createHook({
    init(promise: Tracked, parent: Tracked | undefined) {
      if (!current) return;
      if (Object.getPrototypeOf(promise) === Promise.prototype) Object.setPrototypeOf(promise, prototype);
      newest = promise[CONTEXT] = newContext(current.owner, parent);
      returnedTo = undefined;
      const { awaited } = newest;
      if (awaited && !current.isReaction) noteAdoption(awaited, current);
    },
    before(promise: Tracked) {
      current = promise[CONTEXT];
      returnedTo = newest = undefined;
      if (!current?.awaited) return;
      add(current, passedOnBy(current.awaited));
      current.followsJob ||= followsJob(current.awaited);
      current.awaited = undefined;
    },
    settled(promise: Tracked) {
      const context = promise[CONTEXT];
      if (current && context !== current) returnedTo = context;
      if (!context) return;
      if (context === current) add(context, passedOnBy(context.wrapped));
      context.isSettled = true;
      noteIfShared(context);
      context.adopter = context.wrapped = undefined;
    },
    after() {
      if (current && returnedTo) {
        add(returnedTo, current.results);
        noteIfShared(returnedTo);
        // An `await` of a task has a promise in between.
        if (returnedTo.isReaction) returnedTo.followsJob ||= current.followsJob;
        current.followsJob ||= returnedTo.isAdopted;
      }
      current = returnedTo = newest = undefined;
    },
  });
  // The hooks see only promises, so a workflow's other microtasks are made into those.
  const native = queueMicrotask;
  globalThis.queueMicrotask = (callback) => {
    if (current) void Promise.resolve().then(callback);
    else native(callback);
  };
}

function noteAdoption(job: Context, { owner: by, serial, origin }: Context): void {
  if (serial > job.serial) return;
  if (job.owner === by) {
    job.isAdopted = true;
    if (job.origin && job.origin !== origin) job.origin.hasBegunOwnJob = true;
  }
  if (!job.isSettled && !job.owner.contains(by)) job.adopter = { owner: by, serial };
}

export function followsJob(context: Context): boolean {
  return context.followsJob || (context.isAdopted && context.isSettled);
}

function add(context: Context | undefined, results: Results): void {
  if (context && results !== 0n) context.results |= results;
}

function passedOnBy(context: Context | undefined): Results {
  if (!context) return 0n;
  return context.discarded === 0n ? context.results : context.results & ~context.discarded;
}

export function currentContext(): Context | undefined {
  return current;
}

export function contextOf(promise: Tracked): Context | undefined {
  return promise[CONTEXT];
}

/** Is called whenever the engine is about to react to this promise. */
export function noteLookAt(promise: Tracked): void {
  if (newest && !newest.isReaction) newest.wrapped = promise[CONTEXT];
  newest = undefined;
}

/** Resolving one promise with another is no read. */
export function countRead(promise: Tracked): void {
  const context = promise[CONTEXT];
  if (!context || !current?.isReaction) return;
  context.reads++;
  noteIfShared(context);
}

function noteIfShared({ isSettled, reads, owner, results }: Context): void {
  if (isSettled && reads > 1) owner.run.sharedResults |= results;
}

/** Calls the code, which belongs to `owner` with all that it sets off. */
export function runAs<T>(owner: Branch, code: () => T): T {
  const outer = current;
  current = Object.assign(newContext(owner), { isReaction: true });
  try {
    return code();
  } finally {
    current = outer;
  }
}

/** Calls the code, which is under this permit with all that it sets off. */
export function runUnder<T>(permit: HeldPermit, code: () => T): T {
  const [context, outer] = [current, current?.permits];
  if (context) context.permits = [...(outer ?? []), permit];
  try {
    return code();
  } finally {
    if (context) context.permits = outer;
  }
}

/** The results that have reached the running code. */
export function resultsReceived(): Results {
  return current?.results ?? 0n;
}

/** The results that reach the code which awaits this settled promise. */
export function resultsIn(promise: Tracked): Results {
  return passedOnBy(promise[CONTEXT]);
}

export function addResults(promise: Tracked, results: Results): void {
  add(promise[CONTEXT], results);
}
