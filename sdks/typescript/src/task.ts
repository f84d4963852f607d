/**
 * Promises that know whether the workflow's code has had their results.
 *
 * A result is held until the code takes it, or until it is revoked. Only revoking has the node undo a step or give a
 * signal back, and a revoked result never yields its value.
 */

import type { Branch } from "./branch.js";
import { type Context, contextOf, countRead, currentContext, noteLookAt } from "./context.js";

type Settlers = [resolve: (value: never) => void, reject: (reason: unknown) => void];
export type Handler<In, Out> = ((value: In) => Out | PromiseLike<Out>) | null;

/**
 * How far a result has got. An exposed one is also in a plain promise, from `catch`. A glimpse, by `finally`, tells
 * the code that the result has come. The code may rely on either, so the step is named, and never undone.
 */
export type Access = "exposed" | "glimpsed" | "taken";

/** Code that waits for a task. */
interface Reader {
  context: Context | undefined;
  onSuccess: Access;
  onFailure: Access;
  isServed: boolean;
}

function ignore(): void {
  // A task may fail long before the code awaits it, which Node would otherwise take for an unhandled rejection.
}

/** While this is set, reacting to a promise gives the workflow's code no value. */
let isHolding = false;

export function holding<T>(react: () => T): T {
  const wasHolding = isHolding;
  isHolding = true;
  try {
    return react();
  } finally {
    isHolding = wasHolding;
  }
}

/** The tasks whose values the promises from `catch` and `finally` pass on. */
const sources = new WeakMap<Promise<unknown>, Task<unknown>>();

export function taskBehind(promise: Promise<unknown>): Task<unknown> | undefined {
  return promise instanceof Task ? promise : sources.get(promise);
}

function passingOn<T>(from: Promise<unknown>, derived: Promise<T>): Promise<T> {
  const source = taskBehind(from);
  if (source && !source.revocation) sources.set(derived, source);
  return derived;
}

/** Puts the handler off for as long as its branch is stopped. */
function unlessStopped<In, Out>(handler: Handler<In, Out> | undefined, isDue = () => false): Handler<In, Out> {
  if (typeof handler !== "function") return null;
  return (value) => {
    const branch = currentContext()?.owner;
    return !isDue() && branch?.isStopped ? branch.whenAwaited().then(() => handler(value)) : handler(value);
  };
}

/** The promises of the functions that are sides of a race. Only their race awaits them. */
export const sidesOfRaces = new WeakSet<Promise<unknown>>();

function noteAwaited(promise: Promise<unknown>): void {
  const [context, by] = [contextOf(promise), currentContext()?.owner];
  if (context && by && context.owner !== by && !sidesOfRaces.has(promise)) context.owner.noteAwaited(context, by);
}

/** Whether the running code is a side of a race, and the promise is from outside it. */
function isForeign(promise: Promise<unknown>): boolean {
  const branch = currentContext()?.owner;
  return !isHolding && !!branch && !branch.contains(contextOf(promise)?.owner) && branch.run.separatesBranches();
}

/** The class that every plain promise of a workflow's code is given. */
export class PlainPromise<T> extends Promise<T> {
  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  static {
    // The engine reads `constructor` before it reacts to a promise in any way. An `await` calls `then` only if that is
    // not `Promise`.
    Reflect.defineProperty(this.prototype, "constructor", {
      get(this: Promise<unknown>) {
        noteLookAt(this);
        noteAwaited(this);
        if (!isHolding) {
          countRead(this);
          sources.get(this)?.addReader("taken", "taken");
        }
        return sources.get(this)?.revocation || isForeign(this) ? PlainPromise : Promise;
      },
    });
  }

  override then<A = T, B = never>(succeeded?: Handler<T, A>, failed?: Handler<unknown, B>): Promise<A | B> {
    const revocation = sources.get(this)?.revocation;
    if (revocation) return Promise.reject(revocation).then(succeeded, failed);
    if (isForeign(this)) [succeeded, failed] = [unlessStopped(succeeded), unlessStopped(failed)];
    const react = (): Promise<A | B> => super.then(succeeded, failed);
    return typeof succeeded === "function" ? react() : passingOn(this, holding(react));
  }

  override finally(settled?: (() => void) | null): Promise<T> {
    return sources.has(this) ? glimpse(this, () => super.finally(settled)) : super.finally(settled);
  }
}

function glimpse<T>(promise: Promise<T>, react: () => Promise<T>): Promise<T> {
  taskBehind(promise)?.addReader("glimpsed", "glimpsed");
  return passingOn(promise, holding(react));
}

/** A promise that comes straight from a flow, so that a race which it loses can withdraw it. */
export class Task<T> extends Promise<T> {
  /** @internal A combinator's task has none. */
  giveUp: ((isAwaitedElsewhere: boolean) => void) | undefined;
  /** @internal */
  onAccess: (access: Access) => void = ignore;
  /** @internal */
  state: "pending" | "fulfilled" | "rejected" = "pending";
  #isTaken = false;
  #revocation: Error | undefined;
  #readers: Reader[] = [];
  /** The tasks whose results this one passes on. */
  #parts: Task<unknown>[] = [];
  readonly #settle: Settlers;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  static {
    Reflect.defineProperty(this.prototype, "constructor", {
      get(this: Promise<unknown>) {
        noteLookAt(this);
        return Task;
      },
    });
  }

  /** @internal */
  constructor() {
    let settle!: Settlers;
    super((...both) => (settle = both));
    this.#settle = settle;
    void super.then(undefined, ignore);
  }

  /** @internal */
  static of<T>(promise: PromiseLike<T>, giveUp: Task<T>["giveUp"] = ignore): Task<T> {
    return Object.assign(new Task<T>().follow(promise), { giveUp });
  }

  /** @internal A branch that has not lost, and that owns this task or awaits it. */
  get wantedBy(): Branch | undefined {
    const waiting = this.#readers.filter((reader) => reader.onSuccess === "taken").map((reader) => reader.context);
    return [contextOf(this), ...waiting].find((context) => context?.owner.hasLost === false)?.owner;
  }

  /** @internal What the code gets in place of a result that has been revoked, wholly or in part. */
  get revocation(): Error | undefined {
    if (!this.#isTaken) for (const part of this.#parts) this.#revocation ??= part.revocation;
    return this.#revocation;
  }

  /** @internal */
  revoke(why: Error): void {
    if (!this.#isTaken) this.#revocation = why;
  }

  /** @internal */
  settle(hasSucceeded: boolean, value: unknown, parts: Task<unknown>[] = []): void {
    [this.state, this.#parts] = [hasSucceeded ? "fulfilled" : "rejected", parts];
    for (const reader of this.#readers.splice(0)) this.#serve(reader);
    this.#settle[hasSucceeded ? 0 : 1](value as never);
  }

  /** @internal Settles as the promise does. `parts` gives the tasks whose results that passes on. */
  follow(promise: PromiseLike<unknown>, parts?: (hasSucceeded: boolean) => Task<unknown>[]): this {
    const settle = (hasSucceeded: boolean) => (value: unknown) => {
      this.settle(hasSucceeded, value, parts?.(hasSucceeded));
    };
    promise.then(settle(true), settle(false));
    return this;
  }

  /** @internal The same result, for a combinator, which holds it and does not show it to the code yet. */
  held(): Promise<T> {
    return this.revocation ? Promise.reject(this.revocation) : super.then();
  }

  /** @internal Notes that the running code waits for the result. */
  addReader(onSuccess: Access, onFailure: Access): Reader {
    const reader = { context: currentContext(), onSuccess, onFailure, isServed: false };
    if (onSuccess === "taken") countRead(this);
    if (this.state === "pending") this.#readers.push(reader);
    else this.#serve(reader);
    return reader;
  }

  #serve(reader: Reader): void {
    reader.isServed = !reader.context?.owner.isStopped;
    if (reader.isServed) this.#access(this.state === "fulfilled" ? reader.onSuccess : reader.onFailure);
  }

  #access(access: Access): void {
    if (this.#isTaken || this.revocation) return;
    this.#isTaken = access === "taken";
    this.onAccess(access);
    for (const part of this.#parts) part.#access(access);
  }

  override then<A = T, B = never>(succeeded?: Handler<T, A>, failed?: Handler<unknown, B>): Promise<A | B> {
    const accessBy = (handler: unknown): Access => (typeof handler === "function" && !isHolding ? "taken" : "exposed");
    // The promise from `then(f)` is not traced back to this task, so it takes a failure along with a success.
    const reader = this.addReader(accessBy(succeeded), accessBy(typeof failed === "function" ? failed : succeeded));
    const fail = (reason: unknown): B | PromiseLike<B> => {
      if (typeof failed !== "function") throw reason;
      return failed(reason);
    };
    const succeed = (value: T): A | B | PromiseLike<A | B> => {
      if (this.revocation) return fail(this.revocation);
      return typeof succeeded === "function" ? succeeded(value) : (value as unknown as A);
    };
    const whenServed = <In, Out>(handler: (value: In) => Out | PromiseLike<Out>): Handler<In, Out> =>
      unlessStopped(
        (value: In) => {
          if (!reader.isServed) this.#serve(reader);
          return handler(value);
        },
        () => reader.isServed,
      );
    const derived = super.then(
      whenServed<T, A | B>(succeed),
      whenServed((reason) => fail(this.revocation ?? reason)),
    );
    return typeof succeeded === "function" ? derived : passingOn(this, derived);
  }

  override finally(settled?: (() => void) | null): Promise<T> {
    return glimpse(this, () => super.finally(settled));
  }
}
