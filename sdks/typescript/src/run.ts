/** One run's suspended code, which is given one result at a time, and comes to rest after each. */

import { AsyncResource } from "node:async_hooks";
import { createHash } from "node:crypto";

import { textFor, valueFrom } from "./additions.js";
import { OWN } from "./ambient.js";
import { Branch } from "./branch.js";
import { addResults, currentContext, resultsReceived, runAs } from "./context.js";
import { Abandoned, fromWire, type Logger, messageOf, shorten, type WireFailure } from "./failure.js";
import type { Flow } from "./flow.js";
import { BadValue, hasUndefined, type Json, replaced } from "./json.js";
import { pin, withPinned } from "./pinned.js";
import type { HeldPermit } from "./permits.js";
import { Receipts, type Steps } from "./receipts.js";
import { ReplayedInputs } from "./replayed-inputs.js";
import { afterTurns, atRest } from "./rest.js";
import { keptChanges, LossyValue, read, type Schema, stabilized } from "./schema.js";
import { awaitTurn, endTurn, hasTime } from "./slices.js";
import { type Access, Task } from "./task.js";

export type Activation = [time: number, isCancelled: boolean, results: [number, boolean, Json][]];

const WORK = new Set(["chain", "child", "map", "spawn", "send-signal"]);
/** The SDK's own patch. Keeping branches apart changes the order in which their code runs. */
const SEPARATE_BRANCHES = "tidewater.branches";
/** Begins a patch that goes on with a command's number, or 0 for the input, and the JSON that the code has read for it. */
const READING = "tidewater.read ";
/** Likewise, with the parts of that reading that JSON cannot give. */
const PINNED = "tidewater.pinned ";

interface Wait {
  name: string;
  schema: Schema<unknown> | undefined;
  task: Task<unknown>;
  /** Whether work may stand after a success, and after a failure. */
  isWork: [boolean, boolean];
  kind: string;
  /** Only a chain has any. */
  steps: Steps;
  /** Only a wait for a question has these. */
  present: Present | undefined;
  /** Those that a chain was sent under. */
  permits: readonly HeldPermit[] | undefined;
  sendAgain: () => void;
}

/** Makes what the code gets of a question, from its value and the number of the command that took it. */
type Present = (value: never, number: number) => unknown;

interface Held {
  isWork: boolean;
  access?: Access;
}

export class Run {
  readonly root: Branch = new Branch(this);
  /** The results that several pieces of code have awaited. */
  sharedResults = 0n;
  time = 0;
  isCancelled = false;
  isReplaying = false;
  isOver = false;
  unfit: string | undefined;
  /** A plain step is sent through it. */
  flow: Flow | undefined;
  #isActive = false;
  #isReading = false;
  #draws = 0;
  /** By package, so that a library which draws only now and then, as a tracer does, shifts nobody else's. */
  #otherDraws: Map<string, number> | undefined;
  #hasUntoldDraws = false;
  #commands: unknown[][] = [];
  #number = 0;
  #begin: (() => void) | undefined;
  readonly #waits = new Map<number, Wait>();
  /** The commands whose results have come, and have been neither taken nor revoked. */
  readonly #held = new Map<number, Held>();
  /** The work whose results some code has had, which may be in a function that nobody awaits. */
  readonly #heard = new Set<number>();
  readonly #receipts = new Receipts();
  /** The commands whose permits are held. */
  #permits: Set<number> | undefined;
  readonly #journaledPatches: string[];
  #readings: Map<string, string> | undefined;
  #patches: Map<string, boolean> | undefined;

  constructor(
    readonly name: string,
    readonly logger: Logger,
    readonly seed: string,
    journaledPatches: string[],
    begin: () => void,
  ) {
    this.#journaledPatches = journaledPatches;
    this.#begin = begin;
    for (const patch of journaledPatches.filter((it) => it.startsWith(READING) || it.startsWith(PINNED))) {
      const gap = patch.indexOf(" ", patch.indexOf(" ") + 1);
      (this.#readings ??= new Map()).set(patch.slice(0, gap), patch.slice(gap + 1));
    }
  }

  /** Whether the code in this run's context is the workflow's own, and so will be replayed. */
  get isRunningCode(): boolean {
    return this.#isActive && !this.#isReading;
  }

  /** The flow's next random bytes. */
  draw(): Buffer {
    this.checkActive();
    this.#hasUntoldDraws = true;
    return createHash("sha256").update(`${this.seed}:${this.#draws++}`).digest();
  }

  /** The next random bytes for a package that has asked the platform. */
  drawFor(name: string): Buffer {
    const draws = (this.#otherDraws ??= new Map<string, number>());
    const count = (draws.get(name) ?? 0) + 1;
    draws.set(name, count);
    this.#hasUntoldDraws ||= name === OWN;
    return createHash("sha256").update(`${this.seed}:${name}:${count}`).digest();
  }

  read<T>(number: number, schema: Schema<T> | undefined, sent: Json): T {
    // A replay reads a value less often than the first run did, so a default must not count as a draw.
    this.#isReading = true;
    try {
      return this.#read(number, schema, sent);
    } finally {
      this.#isReading = false;
    }
  }

  /**
   * Journals a reading that a replay might not repeat: one with a default that is random or comes from the clock, or one
   * with `undefined`, which earlier nodes and SDKs take for null.
   */
  #read<T>(number: number, schema: Schema<T> | undefined, sent: Json): T {
    const [journaled, pinned] = [READING, PINNED].map((kind) => this.#readings?.get(`${kind}${number}`));
    if (journaled !== undefined) return withPinned(read(schema, valueFrom(sent, journaled)), pinned);
    if (this.isReplaying || pinned !== undefined) {
      return withPinned(read(schema, hasUndefined(sent) ? replaced(sent, undefined, null) : sent), pinned);
    }
    let reading = read(schema, sent);
    const kept = stabilized(schema, sent, reading);
    if (kept !== sent || hasUndefined(sent)) {
      this.command(["patch", `${READING}${number} ${textFor(sent, kept)}`, false]);
      reading = read(schema, kept);
    }
    const rest = pin(reading, keptChanges(schema, kept, reading));
    if (rest) this.command(["patch", `${PINNED}${number} ${rest}`, false]);
    return reading;
  }

  /**
   * Calls back with a list of commands for each activation. All but the last are replayed. `stops` is asked before each of a
   * replay's turns, and is given what would go on with it.
   */
  activate(
    activations: Activation[],
    done: (decisions: unknown[]) => void,
    stops: (goOn: () => void) => boolean,
  ): void {
    const decisions: unknown[] = [];
    const inputs = new ReplayedInputs();
    let next = 0;
    const isReplay = activations.length > 1;
    const inTurn = (goOn: () => void): void => {
      awaitTurn(() => {
        // Thousands may stop together, and would fill the stack if each passed the turn on at once.
        if (stops(inTurn.bind(undefined, goOn))) atRest(endTurn);
        else goOn();
      });
    };
    const advance = (): void => {
      for (let activation; (activation = activations[decisions.length]); next = 0) {
        if (next === 0 && decisions.length > 0 && !hasTime()) {
          // A long replay lets pings and other work in between.
          this.#isActive = false;
          inTurn(advance);
          endTurn();
          return;
        }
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
        // A replay shows that this SDK knows its own patch, even if a later build's code has no need of it.
        const endsReplay = decisions.length === activations.length - 2;
        if (endsReplay && this.#journaledPatches.includes(SEPARATE_BRANCHES)) this.separatesBranches();
        if (this.#hasUntoldDraws && !this.isOver) {
          this.#commands.unshift(["drew", this.#draws, this.#otherDraws?.get(OWN) ?? 0]);
          this.#hasUntoldDraws = false;
        }
        decisions.push(this.isReplaying ? this.#commands.map((it) => inputs.shorten(it)) : this.#commands);
        this.#commands = [];
      }
      this.#isActive = false;
      done(decisions);
      if (isReplay) endTurn();
    };
    // The code must begin in this async context, and not in that of whatever gives it its turn.
    if (isReplay) inTurn(AsyncResource.bind(advance));
    else advance();
  }

  #start(): boolean {
    const begin = this.#begin;
    this.#begin = undefined;
    if (begin) runAs(this.root, AsyncResource.bind(begin));
    return begin !== undefined;
  }

  #deliver(number: number, hasSucceeded: boolean, value: Json): boolean {
    const wait = this.#waits.get(number);
    if (!wait) return false;
    this.#waits.delete(number);
    if (wait.permits) for (const permit of wait.permits) permit.noteOver(number);
    const isWork = wait.isWork[hasSucceeded ? 0 : 1];
    if (isWork) this.#receipts.noteResult(number, wait.steps);
    if (isWork || (hasSucceeded && wait.kind === "signal")) this.#hold(number, wait.task, isWork);
    if (hasSucceeded && wait.kind === "acquire") (this.#permits ??= new Set()).add(number);
    try {
      const result = hasSucceeded ? this.read(number, wait.schema, value) : fromWire(value as unknown as WireFailure);
      wait.task.settle(hasSucceeded, hasSucceeded && wait.present ? wait.present(result as never, number) : result);
    } catch (error) {
      // A question with a field that this build lacks waits for another build.
      if (wait.present && error instanceof BadValue && !(error instanceof LossyValue)) {
        this.#held.delete(number);
        this.command(["refuse", number, shorten(`the question is malformed: ${error.message}`)]);
        wait.sendAgain();
        return true;
      }
      // A failure would tell the code that nothing was done.
      this.pause(`what came from \`${wait.name}\` cannot be read: ${messageOf(error)}`);
    }
    return true;
  }

  #hold(number: number, task: Task<unknown>, isWork: boolean): void {
    addResults(task, 1n << BigInt(number));
    const held: Held = { isWork };
    this.#held.set(number, held);
    task.onAccess = (access) => {
      if (access !== "exposed") this.#receipts.release(number);
      if (access === "taken") {
        this.#held.delete(number);
        this.#heard.add(number);
        // An `await` takes two turns to resume its code. A signal is listed if the run ends before that.
        if (!isWork) afterTurns(2, () => this.#heard.delete(number));
      } else if (held.access !== "glimpsed") {
        held.access = access;
      }
    };
  }

  /** The branch of the calling code. */
  get branch(): Branch {
    const branch = currentContext()?.owner;
    return branch?.run === this ? branch : this.root;
  }

  /** Whether the calling code is on a side of a race that has been lost. */
  get hasLost(): boolean {
    return this.branch.hasLost;
  }

  patch(name: string, { mayBeNew, isRequired }: { mayBeNew: boolean; isRequired: boolean }): boolean {
    const patches = (this.#patches ??= new Map<string, boolean>());
    let answer = patches.get(name);
    if (answer === undefined) {
      answer = this.#journaledPatches.includes(name) || (mayBeNew && !this.isReplaying);
      patches.set(name, answer);
      if (answer) this.command(["patch", name, isRequired]);
    }
    return answer;
  }

  /**
   * Is asked only where a side of a race shares a promise with other code. The patch is required, so that an SDK
   * which lacks it pauses the run, and does not take another path.
   */
  separatesBranches(): boolean {
    return this.patch(SEPARATE_BRANCHES, { mayBeNew: true, isRequired: true });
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
  open<T>(kind: string, details: unknown[], name: string, schema?: Schema<T>, present?: Present): Task<T> {
    const task = new Task<T>();
    task.giveUp = () => undefined;
    if (this.hasLost) return task;
    let number = ++this.#number;
    const steps = kind === "chain" ? (details[2] as Steps) : [];
    for (const receipt of this.#receipts.before(steps, resultsReceived())) {
      this.command(["patch", receipt, false]);
    }
    this.command([kind, number, ...details]);
    // A chain may have done something before the step that failed.
    const isWork: Wait["isWork"] = [WORK.has(kind), steps.length > 1];
    const sendAgain = (): void => {
      number = ++this.#number;
      this.command([kind, number, ...details]);
      this.#waits.set(number, wait);
    };
    const permits = kind === "chain" ? currentContext()?.permits : undefined;
    if (permits) for (const permit of permits) permit.noteSent(number);
    const wait = { name, schema, task, isWork, kind, steps, present, permits, sendAgain };
    this.#waits.set(number, wait);
    task.giveUp = (isAwaitedElsewhere) => {
      const abandoned = (): Error => new Abandoned(`the wait for \`${name}\` has lost a race`);
      if (this.#waits.delete(number)) {
        this.command(["drop", number]);
        if (permits) for (const permit of permits) permit.noteOver(number);
        if (isAwaitedElsewhere) task.settle(false, abandoned());
      } else if (this.#held.has(number)) {
        // A step that a plain promise passes on is left to the run's end. A signal must reach the next wait.
        if (this.#held.get(number)?.access && !(kind === "signal" && this.separatesBranches())) return;
        this.#held.delete(number);
        this.#receipts.release(number);
        this.command(["drop", number]);
        task.revoke(abandoned());
      } else if (!isAwaitedElsewhere && this.#heard.delete(number)) {
        this.command(["lost", number]);
      } else if (this.#permits?.delete(number)) {
        this.command(["drop", number]);
      }
    };
    this.branch.addTask(task);
    return task;
  }

  /** Ends the code, and first gives up every result that has not reached the caller. */
  end(command: unknown[]): void {
    const received = resultsReceived();
    for (const number of this.#heard) if (!((received >> BigInt(number)) & 1n)) this.command(["lost", number]);
    const revoked = [...this.#waits.keys()];
    for (const [number, { access, isWork }] of this.#held) {
      // A `catch` that has not run tells the code of a step's success. Only a successor could read a signal again.
      const mayBeReliedOn = isWork ? access !== undefined : access === "glimpsed" && command[0] === "continue-as";
      if (mayBeReliedOn && !isWork) this.command(["patch", "tidewater: lost signals are listed", false]);
      if (mayBeReliedOn) this.command(["lost", number]);
      else revoked.push(number);
    }
    for (const number of revoked.sort((a, b) => a - b)) this.command(["drop", number]);
    this.command(command);
    this.isOver = true;
  }

  pause(why: string): void {
    if (!this.isOver) this.unfit = shorten(why);
    this.isOver = true;
  }
}
