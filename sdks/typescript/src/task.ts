/**
 * Promises that know whether the workflow's code has had their results. The node must be told of a result that never
 * reaches the code, or a charge would be hidden and a signal lost.
 */

import { addResults, currentOwner, resultsIn } from "./context.js";

type Settlers = [resolve: (value: never) => void, reject: (reason: unknown) => void];
export type Handler<In, Out> = ((value: In) => Out | PromiseLike<Out>) | null;

function ignore(): void {
  // A task may fail long before the code awaits it, which Node would otherwise take for an unhandled rejection.
}

/** A promise that comes straight from a flow, so that a race which it loses can withdraw it. */
export class Task<T> extends Promise<T> {
  /** @internal A combinator's task has none. */
  giveUp: ((isAwaitedElsewhere: boolean) => void) | undefined;
  /** @internal */
  state: "pending" | "fulfilled" | "rejected" = "pending";
  /** @internal */
  isSeen = false;
  /** @internal Set once the node has been told that the code never had the result. */
  withdrawn: Error | undefined;
  #isAwaited = false;
  #onSeen: () => void = ignore;
  readonly #settle: Settlers;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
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

  /** @internal */
  settle(hasSucceeded: boolean, value: unknown, onSeen: () => void): void {
    [this.state, this.#onSeen] = [hasSucceeded ? "fulfilled" : "rejected", onSeen];
    if (this.#isAwaited) this.see();
    this.#settle[hasSucceeded ? 0 : 1](value as never);
  }

  /** @internal Settles as the promise does. `parts` gives the tasks whose results that passes on. */
  follow(promise: PromiseLike<unknown>, parts?: (hasSucceeded: boolean) => Task<unknown>[]): this {
    const settle = (hasSucceeded: boolean) => (value: unknown) => {
      const passedOn = parts?.(hasSucceeded) ?? [];
      this.settle(hasSucceeded, value, () => {
        for (const part of passedOn) part.see();
      });
    };
    promise.then(settle(true), settle(false));
    return this;
  }

  /** @internal The same result, for a combinator, which holds it and does not show it to the code yet. */
  unseen(): Promise<T> {
    return this.withdrawn ? Promise.reject(this.withdrawn) : super.then();
  }

  /** @internal */
  see(): void {
    if (this.isSeen || this.withdrawn) return;
    this.isSeen = true;
    this.#onSeen();
  }

  override then<A = T, B = never>(succeeded?: Handler<T, A>, failed?: Handler<unknown, B>): Promise<A | B> {
    if (this.withdrawn) return this.unseen().then(succeeded, failed);
    this.#isAwaited = true;
    if (this.state !== "pending") this.see();
    return super.then(succeeded, failed);
  }
}

/** Something that makes a task when it is awaited, as a chain does. */
export const TASK_OF: unique symbol = Symbol("task of");

type Parts = (tasks: Task<unknown>[], hasSucceeded: boolean) => Task<unknown>[];

const settled = (tasks: Task<unknown>[]): Task<unknown>[] => tasks.filter((task) => task.state !== "pending");
const rejected = (tasks: Task<unknown>[]): Task<unknown>[] => tasks.filter((task) => task.state === "rejected");

/** Whose results each combinator passes on, at the moment when it settles. */
const PASSED_ON = {
  all: (tasks, hasSucceeded) => (hasSucceeded ? tasks : rejected(tasks).slice(0, 1)),
  allSettled: (tasks) => tasks,
  any: (tasks) => [...rejected(tasks), ...tasks.filter((task) => task.state === "fulfilled").slice(0, 1)],
  race: (tasks) => settled(tasks).slice(0, 1),
} satisfies Record<string, Parts>;

function promiseOf(value: unknown): Promise<unknown> {
  if (value instanceof Task) return value;
  const isChain = typeof value === "object" && value !== null && TASK_OF in value;
  return isChain ? (value[TASK_OF] as () => Task<unknown>)() : Promise.resolve(value);
}

/**
 * Wraps `Promise.all`, `allSettled`, `any` and `race`, since a task cannot tell those from an `await`. They do as before
 * unless a workflow's code calls them.
 */
export function wrapCombinators(): void {
  for (const [name, parts] of Object.entries<Parts>(PASSED_ON)) {
    const native = Reflect.get(Promise, name) as (this: unknown, values: unknown) => Promise<unknown>;
    Reflect.set(Promise, name, function (this: unknown, values: Iterable<unknown>): Promise<unknown> {
      if (!currentOwner() || !(Symbol.iterator in (Object(values) as object))) return native.call(this, values);
      const all = Array.from(values, promiseOf);
      const tasks = all.filter((it): it is Task<unknown> => it instanceof Task);
      const whole = native.call(
        this,
        all.map((it) => (it instanceof Task ? it.unseen() : it)),
      );
      const combined = new Task();
      return combined.follow(whole, (hasSucceeded) => {
        const passedOn = parts(tasks, hasSucceeded);
        // The hooks see only the element that settled the whole.
        const isEarly = name === "race" || name === (hasSucceeded ? "any" : "all");
        for (const part of isEarly ? passedOn : all) addResults(combined, resultsIn(part));
        return passedOn;
      });
    });
  }
}
