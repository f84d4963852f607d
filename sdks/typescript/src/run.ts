/** One run's suspended code, which is given one result at a time, and comes to rest after each. */

import { AsyncLocalStorage } from "node:async_hooks";

import { Abandoned, fromWire, messageOf, shorten, type WireFailure } from "./failure.js";
import type { Json } from "./json.js";
import { atRest } from "./rest.js";
import { read, type Schema } from "./schema.js";

export type Activation = [time: number, isCancelled: boolean, results: [number, boolean, Json][]];

export const GIVE_UP: unique symbol = Symbol("give up");

/** A promise that comes straight from a flow, so that a race which it loses can withdraw it. */
export interface Task<T> extends Promise<T> {
  [GIVE_UP]: (isAwaitedElsewhere: boolean) => void;
}

interface Wait {
  name: string;
  schema: Schema<unknown> | undefined;
  resolve(value: unknown): void;
  reject(error: Error): void;
}

/** A function that is one side of a race, with the tasks that it and its own branches have begun. */
export interface Branch {
  run: Run;
  parent: Branch | undefined;
  tasks: Task<unknown>[];
  hasLost: boolean;
}

// This slows promises down only from the first race that has a function as a side.
export const branches = new AsyncLocalStorage<Branch>();

function ignore(): void {
  // A task may fail long before the code awaits it, which Node would otherwise take for an unhandled rejection.
}

export function taskOf<T>(promise: Promise<T>, giveUp: Task<T>[typeof GIVE_UP] = ignore): Task<T> {
  promise.catch(ignore);
  (promise as Task<T>)[GIVE_UP] = giveUp;
  return promise as Task<T>;
}

export class Run {
  time = 0;
  isCancelled = false;
  isReplaying = false;
  isOver = false;
  unfit: string | undefined;
  #isActive = false;
  #commands: unknown[] = [];
  #number = 0;
  #begin: (() => void) | undefined;
  readonly #waits = new Map<number, Wait>();

  constructor(
    readonly name: string,
    begin: () => void,
  ) {
    this.#begin = begin;
  }

  /** Calls back with a list of commands for each activation. All but the last are replayed. */
  activate(activations: Activation[], done: (decisions: unknown[]) => void): void {
    const decisions: unknown[] = [];
    let next = 0;
    const advance = (): void => {
      for (let activation; (activation = activations[decisions.length]); next = 0) {
        [this.time, this.isCancelled] = activation;
        this.isReplaying = decisions.length < activations.length - 1;
        this.#isActive = true;
        let hasWoken = this.#start();
        for (let result; !hasWoken && !this.isOver && (result = activation[2][next]); next++) {
          hasWoken = this.#deliver(...result);
        }
        if (hasWoken) {
          atRest(advance);
          return;
        }
        if (this.#waits.size === 0) this.pause(`\`${this.name}\` waits for something that is not from its flow`);
        decisions.push(this.#commands);
        this.#commands = [];
      }
      this.#isActive = false;
      done(decisions);
    };
    advance();
  }

  #start(): boolean {
    const begin = this.#begin;
    this.#begin = undefined;
    begin?.();
    return begin !== undefined;
  }

  #deliver(number: number, hasSucceeded: boolean, value: Json): boolean {
    const wait = this.#waits.get(number);
    if (!wait) return false;
    this.#waits.delete(number);
    try {
      if (hasSucceeded) wait.resolve(read(wait.schema, value));
      else wait.reject(fromWire(value as unknown as WireFailure));
    } catch (error) {
      // A failure would tell the code that nothing was done.
      this.pause(`what came from \`${wait.name}\` cannot be read: ${messageOf(error)}`);
    }
    return true;
  }

  get branch(): Branch | undefined {
    const branch = branches.getStore();
    return branch?.run === this ? branch : undefined;
  }

  /** Whether the calling code is on a side of a race that has been lost. */
  get hasLost(): boolean {
    for (let branch = this.branch; branch; branch = branch.parent) if (branch.hasLost) return true;
    return false;
  }

  /** Pauses the run if its code was woken by something that a replay would not repeat. */
  checkActive(): void {
    if (!this.#isActive) this.pause(`\`${this.name}\` went on after it awaited something that is not from its flow`);
  }

  command(command: unknown[]): void {
    this.checkActive();
    if (!this.isOver) this.#commands.push(command);
  }

  /** Sends a command that has a result. `name` says what the result comes from. */
  open<T>(kind: string, details: unknown[], name: string, schema?: Schema<T>): Task<T> {
    if (this.hasLost) return taskOf(new Promise(ignore));
    const number = ++this.#number;
    this.command([kind, number, ...details]);
    let isHeard = false;
    const promise = new Promise<T>((resolve, reject) => {
      const hear = (value: T): void => {
        isHeard = kind === "chain" || kind === "child";
        resolve(value);
      };
      this.#waits.set(number, { name, schema, resolve: hear, reject });
    });
    const task = taskOf(promise, (isAwaitedElsewhere) => {
      const wait = this.#waits.get(number);
      this.#waits.delete(number);
      if (wait || isHeard) this.command([wait ? "drop" : "lost", number]);
      isHeard = false;
      if (isAwaitedElsewhere) wait?.reject(new Abandoned(`the wait for \`${name}\` has lost a race`));
    });
    for (let branch = this.branch; branch; branch = branch.parent) branch.tasks.push(task);
    return task;
  }

  end(command: unknown[]): void {
    this.command(command);
    this.isOver = true;
  }

  pause(why: string): void {
    if (!this.isOver) this.unfit = shorten(why);
    this.isOver = true;
  }
}
