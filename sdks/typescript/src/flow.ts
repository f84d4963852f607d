/** What a workflow does its steps and its waiting through. */

import { fractionOf, replaceClocksAndDraws, uuidOf } from "./ambient.js";
import { Branch } from "./branch.js";
import { TASK_OF, wrapCombinators } from "./combinators.js";
import { runAs, runUnder, trackPromises } from "./context.js";
import {
  Abandoned,
  defect,
  Failure,
  failureIn,
  fromWire,
  type Logger,
  messageOf,
  report,
  TimedOut,
  toWire,
} from "./failure.js";
import { checkedText, type Json } from "./json.js";
import { batchOf, type FailedItem, failedItems, type KeyedMapOptions, type MapOptions, type Mappable } from "./map.js";
import { HeldPermit, PERMITS_OUTLAST_OPEN_STEPS } from "./permits.js";
import type { PlainStep } from "./plain.js";
import { Asked, checkQuestion, type Question } from "./questions.js";
import { Run } from "./run.js";
import { LossyValue, type Schema, write } from "./schema.js";
import {
  checkedName,
  type Definition,
  type Limiter,
  positive,
  type Signal,
  type Step,
  type View,
  type Workflow,
} from "./service.js";
import { emitMessage, type Stream } from "./streams.js";
import { PlainPromise, sidesOfRaces, Task } from "./task.js";

const SHIELDED = 1;
const ACCOUNTED_FOR = 2;
const JOINING = 4;
const ENDLESS = 2 ** 32 - 1;

/** How often a chain goes on from a step whose failure is retryable. Each pause doubles, less up to half. */
export interface Retry {
  /** By default 10, the first included. With `Infinity` there is no end, and the tries never fill the journal. */
  attempts?: number;
  /** By default 100. */
  firstPauseMs?: number;
  /** By default 60,000. */
  longestPauseMs?: number;
}

export interface StepOptions<First> {
  /** Whose state the step uses. */
  key: string;
  /** Owed if the step succeeds. It runs on the same key, with the chain's first input. */
  undo?: Step<First, unknown> | undefined;
}

export interface CallOptions<In> extends StepOptions<In> {
  retry?: Retry | undefined;
}

export interface ChildOptions {
  /** By default it is derived from this run's. Give one only if others must find the child by it. */
  id?: string | undefined;
  /** Joins a workflow that someone else has started under `id`, with the same input. Without it, such an id fails. */
  join?: boolean | undefined;
}

/** The arguments after a child's workflow. A lone one is the input, unless the workflow takes none. */
type ChildInput<In> = undefined extends In ? [] | [In] | [ChildOptions] | [In, ChildOptions] : [In, ChildOptions?];

/** A side of a race. Work of several waits goes in a function, so that the flow can tell which waits are its own. */
export type Side<T> = Task<T> | (PromiseLike<T> & { run(): Task<T> }) | (() => PromiseLike<T>);

type OutputOf<S> = S extends () => infer P ? Awaited<P> : Awaited<S>;

/** The arguments between a step or workflow and its options: its input, which may be left out if it needs none. */
type Input<In, Options> = undefined extends In ? [Options] | [In, Options] : [In, Options];

/** What a flow shares with the handles that are made from it. */
interface Shared {
  run: Run;
  id: string;
  input: Schema<unknown> | undefined;
  hasNamedUndo: boolean;
  /** How often named undos were run. A chain from before one of those must not be sent after it. */
  compensations: number;
}

function wholeMilliseconds(span: number): number {
  if (typeof span !== "number" || Number.isNaN(span)) throw new RangeError(`${span} is not a number of milliseconds`);
  return Math.min(Math.max(Math.ceil(span), 0), Number.MAX_SAFE_INTEGER);
}

function policyOf(retry: Retry): Json {
  return {
    attempts: retry.attempts === Infinity ? ENDLESS : (positive("attempts", retry.attempts) ?? 10),
    first_pause_ms: wholeMilliseconds(retry.firstPauseMs ?? 100),
    longest_pause_ms: wholeMilliseconds(retry.longestPauseMs ?? 60_000),
  };
}

function written(name: string, schema: Schema<unknown> | undefined, input: unknown): Json {
  try {
    return write(schema, input);
  } catch (error) {
    throw fromWire(defect(`cannot write the input of \`${name}\`: ${messageOf(error)}`));
  }
}

function split<Options>(rest: readonly unknown[]): [input: unknown, options: Options] {
  return [rest.length > 1 ? rest[0] : null, (rest.at(-1) ?? {}) as Options];
}

/** Whether the lone argument after a child's workflow is its options. An input such as `{ id }` would look the same. */
function isOptions({ name, takesNoInput }: Partial<Workflow<never, unknown>>, argument: unknown): boolean {
  const names = typeof argument === "object" && argument !== null ? Object.keys(argument) : [];
  if (names.length === 0 || names.some((it) => it !== "id" && it !== "join")) return false;
  // What is no declared workflow is refused when its command is sent.
  if (takesNoInput === true || name === undefined) return true;
  throw new TypeError(
    `this could be the input of \`${name}\` or its options. Give both: \`input, {}\` or \`null, { id }\``,
  );
}

/** For callers whom no compiler checks. */
function checkStep(step: { kind?: string; name?: string } | undefined, key: unknown): void {
  if (typeof step === "function" && "declared" in step) {
    throw new TypeError("this is a plain step, which takes no key. Call it as a function");
  }
  if (step?.kind !== "step") {
    throw new TypeError("this is no handler or effect. Declare it in a service, or for a workflow use `child`");
  }
  if (typeof key !== "string")
    throw new TypeError(`\`${String(step.name)}\` needs a string as its key, in \`{ key }\``);
}

type Send = (input: Json, steps: unknown[], last: Step<never, unknown>) => Task<unknown>;

/** Steps that each hand their result straight to the next. Await it to run them. A failure stops the rest. */
export class Chain<First, Last> implements PromiseLike<Last> {
  readonly #send: Send;
  readonly #input: unknown;
  readonly #steps: unknown[];
  readonly #last: Step<never, unknown> | undefined;
  #task: Task<Last> | undefined;

  /** @internal */
  constructor(send: Send, input: unknown, steps: unknown[], last?: Step<never, unknown>) {
    this.#send = send;
    this.#input = input;
    this.#steps = steps;
    this.#last = last;
  }

  /** Adds a step, whose input is the output of the one before. */
  step<Next>(step: Step<Last, Next>, { key, undo }: StepOptions<NoInfer<First>>): Chain<First, Next> {
    checkStep(step, key);
    if (undo && undo.service !== step.service) {
      throw new TypeError(`\`${undo.name}\` must be in the service of \`${step.name}\`, which it undoes`);
    }
    const input = this.#last ? this.#input : written(step.name, step.input, this.#input);
    return new Chain(this.#send, input, [...this.#steps, [step.name, checkedText(key), undo?.name ?? null]], step);
  }

  /** Sends the chain now, unless it has been sent. Awaiting it does the same. */
  run(): Task<Last> {
    this.#task ??= (
      this.#last ? this.#send(this.#input as Json, this.#steps, this.#last) : Task.of(Promise.resolve(this.#input))
    ) as Task<Last>;
    return this.#task;
  }

  /** @internal */
  [TASK_OF](): Task<Last> {
    return this.run();
  }

  then<A = Last, B = never>(
    succeeded?: ((value: Last) => A | PromiseLike<A>) | null,
    failed?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return this.run().then(succeeded, failed);
  }
}

/**
 * A workflow's handle on the runtime.
 *
 * A workflow is replayed from its journal. So it must await only what comes from here, and decide only by its input and
 * those results. In its code, `Date`, `Math.random` and `crypto.randomUUID` give the time of `now` and draws that a
 * replay repeats.
 */
export class Flow {
  readonly #shared: Shared;
  readonly #run: Run;
  readonly #flags: number;

  /** @internal */
  constructor(shared: Shared, flags: number) {
    this.#shared = shared;
    this.#run = shared.run;
    this.#flags = flags;
  }

  /** The id that the workflow was started under. */
  get id(): string {
    return this.#shared.id;
  }

  /** Sends one step at once. */
  call<In, Out>(step: Step<In, Out>, ...rest: NoInfer<Input<In, CallOptions<In>>>): Task<Out> {
    const [input, options] = split<CallOptions<In>>(rest);
    return this.chain(input as In, options)
      .step(step, options)
      .run();
  }

  /** The same as calling a plain step, but through this handle, which may be `shielded` or `accountedFor`. */
  step<Arguments extends unknown[], Out>(step: PlainStep<Arguments, Out>, ...parameters: Arguments): Task<Out> {
    return step.send(this, parameters);
  }

  /** Begins a chain of steps. It takes half the hops of calling each in turn, and one activation in all. */
  chain<In>(input: In, { retry }: { retry?: Retry | undefined } = {}): Chain<In, In> {
    const builtAt = this.#shared.compensations;
    const policy = retry ? policyOf(retry) : null;
    const send: Send = (first, steps, last) =>
      builtAt === this.#shared.compensations
        ? this.#run.open("chain", [this.#flags, first, steps, policy], last.name, last.output)
        : Task.of(Promise.reject(new Failure("not sent, since an undo that may be for it has already run")));
    return new Chain(send, input, []);
  }

  /** Adds any step to the undos. Name it before the step that it undoes, which may then not have happened. */
  undoWith<In>(step: Step<In, unknown>, input: NoInfer<In>, { key }: { key: string }): void {
    try {
      this.#run.command(["undo", step.name, checkedText(key), write(step.input, input)]);
    } catch (error) {
      // Failing the run would leave a step with no undo.
      this.#run.pause(`cannot write the input of the undo \`${step.name}\`: ${messageOf(error)}`);
      throw error;
    }
    this.#shared.hasNamedUndo = true;
  }

  /** Runs the undos that are owed, as a workflow that fails does by itself. Fails if any undo so far has. */
  compensate(): Task<void> {
    if (this.#shared.hasNamedUndo) this.#shared.compensations++;
    this.#shared.hasNamedUndo = false;
    return this.#run.open("compensate", [], "compensate");
  }

  /** Waits, through any number of restarts. */
  sleep(milliseconds: number): Task<void> {
    const until = wholeMilliseconds(this.#run.time + wholeMilliseconds(milliseconds));
    return this.#run.open("sleep", [this.#flags, until], "sleep");
  }

  /** Waits until the wall clock shows this time. */
  sleepUntil(time: Date): Task<void> {
    return this.sleep(time.getTime() - this.#run.time);
  }

  /** Takes the oldest unread signal of this kind, waiting for one if need be. */
  signal<T>(signal: Signal<T>): Task<T> {
    return this.#run.open("signal", [this.#flags, signal.name], signal.name, signal.schema);
  }

  /**
   * Takes the oldest question of this kind, waiting for one if need be. A wait that loses a race takes none. A question
   * whose value does not fit its schema is refused, and the wait goes on.
   */
  question<T, Reply>(question: Question<T, Reply>): Task<Asked<T, Reply>> {
    checkQuestion(question);
    const { name, value: schema } = question;
    const present = (value: T, number: number): Asked<T, Reply> => new Asked(this.#run, question, number, value);
    return this.#run.open<unknown>("signal", [this.#flags, `?${name}`], name, schema, present) as Task<Asked<T, Reply>>;
  }

  /** Sends a signal to another workflow, once. It fails if that has ended, and retryably if it has not started. */
  sendSignal<T>(
    workflow: Workflow<never, unknown>,
    { name, schema }: Signal<T>,
    value: NoInfer<T>,
    { id }: { id: string },
  ): Task<void> {
    const details = [this.#flags, workflow.name, checkedText(id), name, written(name, schema, value)];
    return this.#run.open("send-signal", details, workflow.name);
  }

  /** Shows this value to the clients that read the view, once all that led to it is durable. */
  publish<T>(view: View<T>, value: NoInfer<T>): void {
    if (!this.#run.hasLost) this.#run.command(["publish", view.name, write(view.schema, value)]);
  }

  /** Writes an item to this run's stream, without waiting. Readers get it once all that led to it is durable. */
  emit<T>(stream: Stream<T>, value: NoInfer<T>): void {
    if (!this.#run.hasLost) this.#run.command(emitMessage(stream, value));
  }

  /** Waits in turn for a place under the limit for `key`, does the work, and gives the place back. */
  async withPermit<T>(limiter: Limiter, { key }: { key: string }, work: () => PromiseLike<T>): Promise<T> {
    const permit = this.#run.open("acquire", [this.#flags, limiter.name, checkedText(key)], limiter.name);
    await permit;
    const held = new HeldPermit(() => permit.giveUp?.(false));
    try {
      return await runUnder(held, work);
    } finally {
      held.endWork(() => this.#run.patch(PERMITS_OUTLAST_OPEN_STEPS, { mayBeNew: true, isRequired: false }));
    }
  }

  /** Starts a workflow, and waits for its end. */
  child<In, Out>(workflow: Workflow<In, Out>, ...rest: NoInfer<ChildInput<In>>): Task<Out> {
    return this.#run.open("child", this.#childDetails(workflow, rest), workflow.name, workflow.output);
  }

  /** Like `child`, but waits only until the workflow has started, and never cancels it. */
  spawn<In>(workflow: Workflow<In, unknown>, ...rest: NoInfer<ChildInput<In>>): Task<void> {
    return this.#run.open("spawn", this.#childDetails(workflow, rest), workflow.name);
  }

  /**
   * Runs a step or a child workflow for each item, at a low priority, and gives the items that have failed, in order. A
   * failure stops no other item, and outputs are dropped. A handler or an effect needs a `key` for each item.
   */
  map<Item>(step: Step<Item, unknown>, items: Iterable<Item>, options: KeyedMapOptions<Item>): Task<FailedItem<Item>[]>;
  map<Item>(
    step: Workflow<Item, unknown> | PlainStep<[Item], unknown>,
    items: Iterable<Item>,
    options: MapOptions,
  ): Task<FailedItem<Item>[]>;
  map<Item>(step: Mappable<Item>, items: Iterable<Item>, options: MapOptions): Task<unknown> {
    const listed = [...items];
    const { declared, inputs, keys, retry, deadlineMs } = batchOf(step, listed, options);
    const values = inputs.map((it) => written(declared.name, declared.input, it));
    const limits = [retry ? policyOf(retry) : null, deadlineMs ? wholeMilliseconds(deadlineMs) : null];
    const details = [this.#flags, declared.name, values, keys, positive("concurrency", options.concurrency), ...limits];
    return this.#run.open<unknown>("map", details, declared.name, undefined, (result) => failedItems(result, listed));
  }

  /**
   * Like `Promise.race`, but gives up the losers. A timer is withdrawn, a wait for a signal takes none, and a child is
   * cancelled. A chain finishes, and its own undos run. A function that loses is never resumed.
   */
  race<const Sides extends readonly [Side<unknown>, ...Side<unknown>[]]>(
    ...sides: Sides
  ): Task<OutputOf<Sides[number]>> {
    return this.#race(sides) as Task<OutputOf<Sides[number]>>;
  }

  /** Races the work against a timer, and throws `TimedOut` if that wins. */
  timeout<T>(milliseconds: number, work: Side<T>): Task<T> {
    // What the timer limits is cancelled with the run, so the timer need not be.
    const timer = this.shielded().sleep(milliseconds);
    const late = timer.then(() => Promise.reject(new TimedOut("timed out")));
    return this.#race([work, Task.of(late, timer.giveUp)]) as Task<T>;
  }

  /** Ends this code, and starts the workflow afresh under the same id, with the signals that are unread. */
  async continueAs(input?: unknown): Promise<never> {
    const run = this.#run;
    if (run.isCancelled && !(this.#flags & SHIELDED)) throw fromWire({ kind: "cancelled", reason: "cancelled" });
    if (!run.hasLost) run.end(["continue-as", this.#flags, written(run.name, this.#shared.input, input)]);
    return new Promise(() => undefined);
  }

  /** The time at which the code was last woken. A replay sees the same. */
  now(): Date {
    return new Date(this.#run.time);
  }

  /**
   * A number from 0 up to 1, which is the same in a replay. It is not fit for secrets. To add or remove a draw needs a
   * patch, as it does for a step.
   */
  random(): number {
    return fractionOf(this.#run.draw());
  }

  /** A random UUID, which is the same in a replay. */
  uuid(): string {
    return uuidOf(this.#run.draw());
  }

  /** Whether the run has been cancelled, so that waits and new steps throw `Cancelled`. */
  get isCancelled(): boolean {
    return this.#run.isCancelled;
  }

  /** A handle that takes no notice of the run's cancellation, for clean-up. */
  shielded(): Flow {
    return new Flow(this.#shared, this.#flags | SHIELDED);
  }

  /** A handle for steps whose doubt the code deals with itself. Any other doubt puts a failed run in doubt. */
  accountedFor(): Flow {
    return new Flow(this.#shared, this.#flags | ACCOUNTED_FOR);
  }

  /**
   * Gives the run a label by which it can be found, or changes one. `status` is shown as the run's state.
   *
   * A replay does not compare labels. A value is cut short at 200 bytes. A name has 1 to 40 characters of
   * `A-Za-z0-9._-`, and a run has at most eight: code that breaks either rule pauses its run.
   */
  label(name: string, value: string): void {
    if (!this.#run.hasLost) this.#run.command(["label", checkedText(name), checkedText(value)]);
  }

  /** Whether to take the new side of a change. It is false only for a run that got this far without it. */
  patched(name: string): boolean {
    return this.#run.patch(checkedName(name), { mayBeNew: true, isRequired: true });
  }

  /** Stands where `patched` stood, to take a change back. It is true only for a run that took the new side. */
  wasPatched(name: string): boolean {
    return this.#run.patch(checkedName(name), { mayBeNew: false, isRequired: false });
  }

  /** Stands where `patched` stood once the old side is gone, until the runs that met `patched` have ended. */
  retirePatch(name: string): void {
    this.#run.patch(checkedName(name), { mayBeNew: true, isRequired: false });
  }

  #childDetails(workflow: Workflow<never, unknown>, rest: readonly unknown[]): unknown[] {
    const hasInput = rest.length > 1 || (rest.length === 1 && !isOptions(workflow, rest[0]));
    const [input, { id, join } = {}] = (hasInput ? rest : [null, ...rest]) as [unknown, ChildOptions?];
    const flags = this.#flags | (join ? JOINING : 0);
    return [
      flags,
      workflow.name,
      id === undefined ? null : checkedText(id),
      written(workflow.name, workflow.input, input),
    ];
  }

  #race(sides: readonly Side<unknown>[]): Task<unknown> {
    const isKnown = (side: unknown): boolean => side instanceof Chain || (side instanceof Task && !!side.giveUp);
    if (!sides.every((side) => typeof side === "function" || isKnown(side))) {
      throw new TypeError("a side of a race must come straight from the flow, or be a function");
    }
    const tasks = sides.map((side) => this.#begin(side));
    const race = new Task();
    let isDecided = false;
    const giveUp = (isAwaitedElsewhere: boolean, winner?: Task<unknown>): void => {
      isDecided = true;
      for (const task of tasks) if (task !== winner) task.giveUp?.(isAwaitedElsewhere);
    };
    for (const task of tasks) {
      const decide = (value: unknown): void => {
        if (isDecided) return;
        giveUp(true, task);
        race.settle(task.state === "fulfilled" && !task.revocation, value, [task]);
      };
      task.held().then(decide, decide);
    }
    race.giveUp = (isAwaitedElsewhere) => {
      const abandoned = new Abandoned("this race has lost another");
      if (race.state !== "pending") race.revoke(abandoned);
      else if (isAwaitedElsewhere) race.settle(false, abandoned);
      giveUp(isAwaitedElsewhere);
    };
    return race;
  }

  #begin(side: Side<unknown>): Task<unknown> {
    if (typeof side !== "function") return side instanceof Task ? side : side.run();
    const branch = new Branch(this.#run, this.#run.branch);
    const work = runAs(branch, async () => side());
    sidesOfRaces.add(work);
    return Task.of(work, () => {
      branch.lose();
    });
  }
}

export type Start = [id: string, seed: string, input: Json, patches: string[]];

let hasBegunAny = false;

/** Makes a run whose code starts at its first activation. */
export function begin(definition: Definition, [id, seed, sent, journaledPatches]: Start, logger: Logger): Run {
  const { name, input, output, code } = definition;
  if (!hasBegunAny) {
    hasBegunAny = true;
    trackPromises(PlainPromise.prototype);
    wrapCombinators();
    replaceClocksAndDraws();
  }
  const main = async (): Promise<void> => {
    const shared = { run, id, input, hasNamedUndo: false, compensations: 0 };
    let value: unknown;
    try {
      value = run.read(0, input, sent);
    } catch (error) {
      const why = `cannot read the input of \`${name}\`: ${messageOf(error)}`;
      if (error instanceof LossyValue) run.pause(why);
      else run.end(["fail", defect(why)]);
      return;
    }
    try {
      value = await code?.((run.flow = new Flow(shared, 0)), value);
    } catch (error) {
      const failure = failureIn(error);
      if (failure) run.end(["fail", toWire(failure)]);
      else if (!run.isOver) run.pause(report(logger, name, error));
      return;
    }
    try {
      run.end(["return", write(output, value)]);
    } catch (error) {
      // The work is done, so a failure would invite a client to have it done again.
      run.pause(`cannot write the output of \`${name}\`: ${messageOf(error)}`);
    }
  };
  const run = new Run(name, logger, seed, journaledPatches, () => void main());
  return run;
}
