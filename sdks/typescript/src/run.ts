/** One run's suspended code, which is given one result at a time, and comes to rest after each. */

import { addResults, currentOwner, resultsReceived, runAs } from "./context.js";
import { Abandoned, fromWire, messageOf, shorten, type WireFailure } from "./failure.js";
import type { Json } from "./json.js";
import { atRest } from "./rest.js";
import { read, type Schema } from "./schema.js";
import { Task } from "./task.js";

export type Activation = [time: number, isCancelled: boolean, results: [number, boolean, Json][]];

const WORK = new Set(["chain", "child", "spawn", "send-signal"]);

interface Wait {
  name: string;
  schema: Schema<unknown> | undefined;
  task: Task<unknown>;
  /** Whether work may stand after a success, and after a failure. */
  isWork: [boolean, boolean];
  kind: string;
}

/** A function that is one side of a race, with the tasks that it and its own branches have begun. */
export interface Branch {
  run: Run;
  parent: Branch | undefined;
  tasks: Task<unknown>[];
  hasLost: boolean;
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
  /** The commands whose results have come, and have not been shown to the code. */
  readonly #unseen = new Set<number>();
  /** The work whose results some code has had, which may be in a function that nobody awaits. */
  readonly #heard = new Set<number>();
  /** The commands whose permits are held. */
  #permits: Set<number> | undefined;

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
    if (begin) runAs(this, begin);
    return begin !== undefined;
  }

  #deliver(number: number, hasSucceeded: boolean, value: Json): boolean {
    const wait = this.#waits.get(number);
    if (!wait) return false;
    this.#waits.delete(number);
    const isWork = wait.isWork[hasSucceeded ? 0 : 1];
    if (isWork) addResults(wait.task, 1n << BigInt(number));
    if (isWork || (hasSucceeded && wait.kind === "signal")) this.#unseen.add(number);
    if (hasSucceeded && wait.kind === "acquire") (this.#permits ??= new Set()).add(number);
    try {
      const result = hasSucceeded ? read(wait.schema, value) : fromWire(value as unknown as WireFailure);
      wait.task.settle(hasSucceeded, result, () => {
        this.#unseen.delete(number);
        if (isWork) this.#heard.add(number);
      });
    } catch (error) {
      // A failure would tell the code that nothing was done.
      this.pause(`what came from \`${wait.name}\` cannot be read: ${messageOf(error)}`);
    }
    return true;
  }

  get branch(): Branch | undefined {
    const branch = currentOwner();
    return branch instanceof Run || branch?.run !== this ? undefined : branch;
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
    // The node would close the connection, which other runs share.
    if (command.includes(undefined)) {
      this.pause(
        `\`${this.name}\` must pass a signal or a workflow as it was declared, and not its name or its function`,
      );
    }
    if (!this.isOver) this.#commands.push(command);
  }

  /** Sends a command that has a result. `name` says what the result comes from. */
  open<T>(kind: string, details: unknown[], name: string, schema?: Schema<T>): Task<T> {
    const task = new Task<T>();
    task.giveUp = () => undefined;
    if (this.hasLost) return task;
    const number = ++this.#number;
    this.command([kind, number, ...details]);
    // A chain may have done something before the step that failed.
    const isWork: Wait["isWork"] = [WORK.has(kind), kind === "chain" && (details[2] as unknown[]).length > 1];
    const wait = { name, schema, task, isWork, kind };
    this.#waits.set(number, wait);
    task.giveUp = (isAwaitedElsewhere) => {
      const abandoned = (): Error => new Abandoned(`the wait for \`${name}\` has lost a race`);
      if (this.#waits.delete(number)) {
        this.command(["drop", number]);
        if (isAwaitedElsewhere) task.settle(false, abandoned(), () => undefined);
      } else if (this.#unseen.delete(number)) {
        this.command(["drop", number]);
        task.withdrawn = abandoned();
      } else if (this.#heard.delete(number)) {
        this.command(["lost", number]);
      } else if (this.#permits?.delete(number)) {
        this.command(["drop", number]);
      }
    };
    for (let branch = this.branch; branch; branch = branch.parent) branch.tasks.push(task);
    return task;
  }

  /** Ends the code, and first gives up every result that has not reached the caller. */
  end(command: unknown[]): void {
    const received = resultsReceived();
    for (const number of this.#heard) if (!((received >> BigInt(number)) & 1n)) this.command(["lost", number]);
    for (const number of [...this.#waits.keys(), ...this.#unseen].sort((a, b) => a - b)) this.command(["drop", number]);
    this.command(command);
    this.isOver = true;
  }

  pause(why: string): void {
    if (!this.isOver) this.unfit = shorten(why);
    this.isOver = true;
  }
}
