/** Declares a service's state and code, and describes them in a manifest. */

import type { Flow } from "./flow.js";
import { checkedText } from "./json.js";
import { checkNullDefaults } from "./null-defaults.js";
import {
  attemptWith,
  ENDLESS,
  type FunctionOptions,
  type PlainStep,
  plainStep,
  type PlainStepOptions,
} from "./plain.js";
import { checkQuestion, type Question } from "./questions.js";
import { bareDescription, describe, type Schema } from "./schema.js";
import { SIGNAL_CHECK, SignalCheck } from "./signal-check.js";
import { checkedCode, checkedOutside, checkResult, type Code } from "./signatures.js";
import { Counter, Pool, Row, type State, type Table } from "./state.js";
import { checkStream, type Stream } from "./streams.js";
import { ADVICE, declaresNoFields } from "./untyped-rows.js";

type Awaitable<T> = T | PromiseLike<T>;

/** Schemas are optional. Without one, a value is plain JSON that nothing checks, and no field of it is dropped. */
export interface Schemas<In, Out> {
  input?: Schema<In> | undefined;
  output?: Schema<Out> | undefined;
}

export interface RowOptions {
  /** Lets a row that declares no fields hold objects. Code that rewrites one must keep the fields that it does not know. */
  unchecked?: boolean;
  /** Has each row deleted some time after it has gone unwritten for this long. It can be read until then. */
  lifetimeMs?: number;
}

function lifetimeSeconds({ lifetimeMs }: RowOptions): number | undefined {
  if (lifetimeMs === undefined) return undefined;
  if (lifetimeMs >= 1000 && lifetimeMs <= 36_500 * 86_400_000) return Math.ceil(lifetimeMs / 1000);
  throw new RangeError(`a lifetime is from a second to 100 years, and this is ${lifetimeMs} ms`);
}

interface Declared<In, Out> {
  readonly service: string;
  /** As `service/name`. */
  readonly name: string;
  readonly input: Schema<unknown> | undefined;
  readonly output: Schema<Out> | undefined;
  /** Never set. It makes the compiler check what is passed as the input. */
  readonly accepts?: (input: In) => void;
}

/** A handler or an effect, which a workflow can call. */
export interface Step<in In, out Out> extends Declared<In, Out> {
  readonly kind: "step";
  /** @internal Is set only if this program has its code. */
  readonly isOwn?: boolean;
}

/** A workflow, which a client or another workflow can start. */
export interface Workflow<in In, out Out> extends Declared<In, Out> {
  readonly kind: "workflow";
  /** @internal Is set only if this program has its code. */
  readonly takesNoInput?: boolean;
}

/** A kind of message that a workflow can wait for. */
export interface Signal<T> {
  readonly name: string;
  readonly schema: Schema<T> | undefined;
}

/** Names a value that a workflow publishes, and that clients can read while it runs. */
export interface View<T> {
  readonly kind: "view";
  readonly name: string;
  readonly schema: Schema<T> | undefined;
}

/** It holds across the cluster, and needs `concurrency`, `rate` or both. */
export interface Limit {
  /** At most so many at once. */
  concurrency?: number;
  /** At most so many in any span as long as `perMs`. */
  rate?: number;
  /** By default 1,000. */
  perMs?: number;
}

/** A limit that holds for each key apart. `flow.withPermit` takes its permits. */
export interface Limiter {
  readonly kind: "limiter";
  /** As `service/name`. */
  readonly name: string;
}

interface CodeOptions<In, Out> extends Schemas<In, Out> {
  /** Runs or steps over it wait for their turn. */
  limit?: Limit;
}

export interface HandlerOptions<In, Out> extends CodeOptions<In, Out> {
  /** Clients can run it as a read. */
  query?: boolean;
  /** An exception causes another attempt, where it would otherwise fail the step as a defect. */
  readsOutside?: boolean;
  timeLimitMs?: number;
}

export interface WorkflowOptions<In, Out> extends CodeOptions<In, Out> {
  /** Clients can start it. */
  expose?: boolean;
  /**
   * A field of the input, such as `account` or `customer.id`, or `.` for the input itself. The runs that have the same value
   * there go one at a time, in the order in which their starts were acknowledged.
   */
  serialBy?: string;
  /** Those that clients can send it. */
  signals?: readonly Signal<unknown>[];
  /** Those that clients can ask it. */
  questions?: readonly Question<unknown, unknown>[];
  /** Those that clients can follow. */
  streams?: readonly Stream<unknown>[];
  /** Those that clients can read. */
  views?: readonly View<unknown>[];
}

/** What an effect's function is told besides its input. */
export interface Call {
  /** The key that the step was sent to. `resolve` should go by its input, since a killed run may lack its keys. */
  readonly key: string;
  /** Says that the attempt is getting on. If it has said so by the end of its time limit, it gets as long again. */
  readonly heartbeat: () => void;
  /** Aborted at the time limit, or by an interruption. Code that does not pass it on goes on running, and counts against every limit. */
  readonly signal: AbortSignal;
  /**
   * Awaits something during which nothing of the call has been sent, such as a place in a pool. While 16 of a worker's
   * calls of one effect wait so, further steps wait in the nodes, where no crash fails them.
   */
  readonly queued: <T>(wait: PromiseLike<T>) => Promise<T>;
  /**
   * Writes an item to a stream of the run that this call is for, without waiting. If the call fails or is made again,
   * readers are told that its items so far are void.
   */
  readonly emit: <T>(stream: Stream<T>, value: NoInfer<T>) => void;
}

interface EffectOptions<In, Answer, Out> extends CodeOptions<In, Out> {
  answer?: Schema<Answer>;
  /** Runs like a handler, with the outside's answer. Without it, the answer is the step's output. */
  record?: (state: State, input: In, answer: Answer) => Awaitable<Out>;
  timeLimitMs?: number;
  /** Its results have a few KiB at most, so a new leader need not begin with few calls. */
  smallResults?: boolean;
}

export interface AtMostOnce<In, Answer, Out> extends EffectOptions<In, Answer, Out> {
  /** Runs at most once, when all that it depends on is durable. Any exception but a `Failure` is unclear. */
  call: (input: In, call: Call) => Awaitable<Answer>;
  /**
   * Says what became of an unclear call. If that has not arrived, it must make the outside refuse it from now on.
   * With `afterRestore`, a call that has arrived may have had another input.
   */
  resolve: (input: In, call: Call & { readonly afterRestore: boolean }) => Awaitable<Answer>;
}

export interface Idempotent<In, Answer, Out> extends EffectOptions<In, Answer, Out> {
  /** Runs until it answers or throws a `Failure`. The outside must drop repeats of `idempotencyKey`. */
  call: (input: In, call: Call & { readonly idempotencyKey: string }) => Awaitable<Answer>;
  /** Past these, the step fails in doubt. */
  attempts?: number;
  deadlineMs?: number;
  mayRepeatAfterRestore?: boolean;
  /** A call that its run no longer waits for has its signal aborted, as a plain step's does. */
  interruptible?: boolean;
}

/** What a worker has under one name. */
export interface Definition extends Declared<never, unknown> {
  readonly section: "handlers" | "effects" | "workflows";
  readonly settings: Record<string, unknown>;
  /** A handler, a workflow, or an effect's `record`. */
  readonly code: Code | undefined;
  readonly call?: Code;
  readonly resolve?: Code | undefined;
  readonly answer?: Schema<unknown> | undefined;
  readonly hasLimit?: boolean;
  readonly isPlain?: boolean;
}

export function checkedName(name: string): string {
  if (typeof name === "string" && /^(?!\.)[\w.-]{1,64}$/.test(name)) return name;
  throw new TypeError(`"${name}" is no name: use 1 to 64 of A-Z, a-z, 0-9, ".", "_" and "-", and no dot first`);
}

export function positive(what: string, value: number | undefined, largest = 2 ** 32 - 1): number | null {
  if (value === undefined) return null;
  if (Number.isInteger(value) && value >= 1 && value <= largest) return value;
  throw new RangeError(`\`${what}\` must be an integer from 1 to ${largest}, and is ${value}`);
}

function describeLimit({ concurrency, rate, perMs = 1000, ...others }: Limit): object {
  if ((concurrency ?? rate) === undefined || Object.keys(others).length > 0) {
    throw new TypeError("a limit needs `concurrency`, `rate` or both, and takes nothing else but `perMs`");
  }
  if (rate === undefined && perMs !== 1000) throw new TypeError("`perMs` is the span of a `rate`, and there is none");
  const period_ms = positive("perMs", perMs, Number.MAX_SAFE_INTEGER);
  const count = positive("rate", rate);
  return { concurrency: positive("concurrency", concurrency), rate: count && { count, period_ms } };
}

const EFFECT_OPTIONS = ["input", "output", "limit", "answer", "record", "timeLimitMs", "smallResults", "call"];

/** Plain JavaScript has no compiler to catch a misspelt option. */
function checkOptions(name: string, options: object, known: string[]): void {
  const unknown = Object.keys(options).find((it) => !known.includes(it));
  if (unknown) throw new TypeError(`\`${name}\` has no option \`${unknown}\`; it takes ${known.join(", ")}`);
}

/** Names the code of a service that another program holds, in any language. */
export class Elsewhere {
  readonly name: string;

  constructor(name: string) {
    this.name = checkedName(name);
  }

  /** One of its handlers or effects. */
  step<In = unknown, Out = unknown>(name: string, schemas: Schemas<In, Out> = {}): Step<In, Out> {
    return { kind: "step", ...this.#declared(name, schemas) };
  }

  /** One of its plain steps. */
  function<Arguments extends unknown[] = unknown[], Out = unknown>(
    name: string,
    options: FunctionOptions<Arguments, Out> = {},
  ): PlainStep<Arguments, Out> {
    checkOptions(name, options, ["input", "output", "retry", "undo", "deadlineMs"]);
    return plainStep(this.step<unknown, Out>(name, options), options);
  }

  /** One of its workflows. */
  workflow<In = unknown, Out = unknown>(name: string, schemas: Schemas<In, Out> = {}): Workflow<In, Out> {
    return { kind: "workflow", ...this.#declared(name, schemas) };
  }

  /** One of its limiters. */
  limiter(name: string): Limiter {
    return { kind: "limiter", name: `${this.name}/${checkedName(name)}` };
  }

  #declared<In, Out>(name: string, { input, output }: Schemas<In, Out>): Declared<In, Out> {
    return { service: this.name, name: `${this.name}/${checkedName(name)}`, input, output };
  }
}

/** State, and the code that uses it. */
export class Service {
  readonly name: string;
  /** @internal */
  readonly definitions = new Map<string, Definition>();
  readonly #names: Elsewhere;
  readonly #shards: number | null;
  readonly #state = new Set<string>();
  /** What is checked once all is declared. */
  readonly #checks: (() => void)[] = [];
  readonly #limits = new Map<string, object>();
  readonly #signalCheck = new SignalCheck();

  constructor(name: string, shards: number | undefined) {
    this.#names = new Elsewhere(name);
    this.#shards = positive("shards", shards);
    this.name = name;
  }

  /** One row for each key. */
  value<T = unknown>(name: string, schema?: Schema<T>, options?: RowOptions): Row<T>;
  value<T = unknown>(name: string, options: RowOptions): Row<T>;
  value<T>(name: string, second?: Schema<T> | RowOptions, third?: RowOptions): Row<T> {
    return this.#rows(name, second, third)(null);
  }

  /** Any number of named rows for each key. */
  table<T = unknown>(name: string, schema?: Schema<T>, options?: RowOptions): Table<T>;
  table<T = unknown>(name: string, options: RowOptions): Table<T>;
  table<T>(name: string, second?: Schema<T> | RowOptions, third?: RowOptions): Table<T> {
    const rowAt = this.#rows(name, second, third);
    return { at: (row) => rowAt(checkedText(row)) };
  }

  /** A stock of things that are all alike, for each key. */
  counter(name: string): Counter {
    return new Counter(this.name, this.#claim(name), null);
  }

  /** Numbered things, for each key. */
  pool(name: string): Pool {
    return new Pool(this.name, this.#claim(name), null);
  }

  /** A limit that holds for each key apart, such as a tenant. */
  limiter(name: string, limit: Limit): Limiter {
    const limiter = this.#names.limiter(name);
    this.#reserve(limiter.name, { ...limit });
    return limiter;
  }

  /**
   * Makes any function a step, which a workflow calls as it would the function. It runs at least once.
   * A `Failure` that it throws goes to the workflow. Any other exception is tried again by `retry`.
   */
  step<Arguments extends unknown[], Out>(
    name: string,
    code: (...parameters: Arguments) => Awaitable<Out>,
  ): PlainStep<Arguments, Out>;
  step<Arguments extends unknown[], Out>(
    name: string,
    options: PlainStepOptions<Arguments, Out>,
    code: (...parameters: Arguments) => Awaitable<Out>,
  ): PlainStep<Arguments, Out>;
  step(name: string, second: unknown, third?: unknown): PlainStep<unknown[], unknown> {
    // A minifier changes a function's own name, and with it the name that journals have.
    if (typeof name !== "string") throw new TypeError('a step needs a name first, as in `step("charge", charge)`');
    const options = (third ? second : {}) as PlainStepOptions<unknown[], unknown>;
    checkOptions(name, options, ["input", "output", "retry", "undo", "deadlineMs", "timeLimitMs", "limit"]);
    const type: unknown = options.input && Reflect.get(bareDescription(options.input) ?? {}, "type");
    if (type !== undefined && type !== "array") {
      throw new TypeError(`the \`input\` of \`${name}\` is of all its arguments, so write \`z.tuple([...])\``);
    }
    const code = checkedCode(name, third ?? second, Infinity);
    const declared = { ...this.#names.step(name, options as Schemas<unknown, unknown>), isOwn: true };
    const step = plainStep(declared, options, code);
    // Without a time limit only a crash leaves an attempt unanswered, and that is not the function's failure.
    const { attempts = 10 } = options.timeLimitMs ? (options.retry ?? ENDLESS) : ENDLESS;
    const settings = {
      kind: "idempotent",
      attempts: attempts === Infinity ? null : positive("attempts", attempts),
      deadline_ms: null,
      may_repeat_after_restore: true,
      interruptible: true,
    };
    this.#effect<unknown, unknown, unknown>(name, { ...options, call: attemptWith(code) }, undefined, settings, true);
    return step;
  }

  /** A handler may run several times, so it must change nothing outside its state. */
  handler<In = unknown, Out = void>(name: string, code: (state: State, input: In) => Awaitable<Out>): Step<In, Out>;
  handler<In = unknown, Out = void>(
    name: string,
    options: HandlerOptions<In, Out>,
    code: (state: State, input: In) => Awaitable<Out>,
  ): Step<In, Out>;
  handler(name: string, second: unknown, third?: unknown): Step<unknown, unknown> {
    const options = (third ? second : {}) as HandlerOptions<unknown, unknown>;
    checkOptions(name, options, ["input", "output", "limit", "query", "readsOutside", "timeLimitMs"]);
    const step = { ...this.#names.step(name, options), isOwn: true };
    const settings = {
      query: Boolean(options.query),
      reads_outside: Boolean(options.readsOutside),
      time_limit_ms: positive("timeLimitMs", options.timeLimitMs),
    };
    this.#define(
      { ...step, section: "handlers", settings, code: checkedCode(name, third ?? second, 2) },
      options.limit,
    );
    return step;
  }

  /** A workflow is replayed, so it must await only what comes from its flow. */
  workflow<In = unknown, Out = void>(name: string, code: (flow: Flow, input: In) => Awaitable<Out>): Workflow<In, Out>;
  workflow<In = unknown, Out = void>(
    name: string,
    options: WorkflowOptions<In, Out>,
    code: (flow: Flow, input: In) => Awaitable<Out>,
  ): Workflow<In, Out>;
  workflow(name: string, second: unknown, third?: unknown): Workflow<unknown, unknown> {
    const options = (third ? second : {}) as WorkflowOptions<unknown, unknown>;
    checkOptions(name, options, [
      "input",
      "output",
      "limit",
      "expose",
      "signals",
      "views",
      "questions",
      "streams",
      "serialBy",
    ]);
    const code = checkedCode(name, third ?? second, 2);
    const workflow = { ...this.#names.workflow(name, options), takesNoInput: code.length < 2 && !options.input };
    for (const it of options.signals ?? []) checkNullDefaults(it.name, it.schema);
    const signals = Object.fromEntries((options.signals ?? []).map((it) => [it.name, describe(it.schema)]));
    const views = options.views?.map((it) => [it.name, describe(it.schema)] as const);
    const settings = { exposed: Boolean(options.expose), signals, ...(views && { views: Object.fromEntries(views) }) };
    if (!["string", "undefined"].includes(typeof options.serialBy)) {
      throw new TypeError(`the \`serialBy\` of \`${name}\` names a field of its input, as in \`serialBy: "account"\``);
    }
    if (options.serialBy !== undefined) Object.assign(settings, { serial_by: options.serialBy });
    if (options.questions)
      Object.assign(settings, { questions: Object.fromEntries(options.questions.map(describeQuestion)) });
    if (options.streams) Object.assign(settings, { streams: Object.fromEntries(options.streams.map(describeStream)) });
    this.#define({ ...workflow, section: "workflows", settings, code }, options.limit);
    for (const it of options.signals ?? []) this.#signalCheck.add(name, it.name, it.schema, signals[it.name] ?? {});
    if (this.#signalCheck.isNeeded && !this.definitions.has(`${this.name}/${SIGNAL_CHECK}`)) {
      this.handler(SIGNAL_CHECK, (_, asked: Parameters<SignalCheck["answer"]>[0]) => this.#signalCheck.answer(asked));
    }
    return workflow;
  }

  /** An effect whose outside can say whether a call has arrived, and refuse it from then on if not. */
  atMostOnce<In, Answer, Out = Answer>(name: string, effect: AtMostOnce<In, Answer, Out>): Step<In, Out> {
    checkOptions(name, effect, [...EFFECT_OPTIONS, "resolve"]);
    const settings = { kind: "at-most-once", attempts: null, deadline_ms: null, may_repeat_after_restore: false };
    return this.#effect(name, effect, checkedOutside("resolve", effect.resolve), settings);
  }

  /** An effect whose outside drops repeated calls by a key. */
  idempotent<In, Answer, Out = Answer>(name: string, effect: Idempotent<In, Answer, Out>): Step<In, Out> {
    checkOptions(name, effect, [...EFFECT_OPTIONS, "attempts", "deadlineMs", "mayRepeatAfterRestore", "interruptible"]);
    return this.#effect(name, effect, undefined, {
      kind: "idempotent",
      attempts: positive("attempts", effect.attempts),
      deadline_ms: positive("deadlineMs", effect.deadlineMs, Number.MAX_SAFE_INTEGER),
      may_repeat_after_restore: Boolean(effect.mayRepeatAfterRestore),
      ...(effect.interruptible && { interruptible: true }),
    });
  }

  /** @internal */
  describe(): object {
    for (const check of this.#checks) check();
    for (const { name, input, output, answer, code } of this.definitions.values()) {
      // With no `record`, an effect's answer is its output.
      for (const schema of [input, output, code ? undefined : answer]) checkNullDefaults(name, schema);
    }
    const section = (sought: Definition["section"]): object =>
      Object.fromEntries(
        [...this.definitions.values()]
          .filter((it) => it.section === sought)
          .map((it) => [
            it.name.slice(this.name.length + 1),
            { input: describe(it.input), output: describe(it.output), ...it.settings },
          ]),
      );
    const [handlers, effects, workflows] = [section("handlers"), section("effects"), section("workflows")];
    const limits = this.#limits.size > 0 && { limits: Object.fromEntries(this.#limits) };
    return { shards: this.#shards, handlers, effects, workflows, ...limits };
  }

  #effect<In, Answer, Out>(
    name: string,
    effect: EffectOptions<In, Answer, Out> & { call: unknown },
    resolve: Code | undefined,
    settings: Record<string, unknown>,
    isPlain = false,
  ): Step<In, Out> {
    const step = { ...this.#names.step<In, Out>(name, effect), isOwn: true };
    for (const schema of [effect.answer, effect.output]) checkResult(name, schema);
    this.#define(
      {
        ...step,
        section: "effects",
        settings: {
          ...settings,
          records: Boolean(effect.record),
          small_results: Boolean(effect.smallResults),
          time_limit_ms: positive("timeLimitMs", effect.timeLimitMs),
        },
        code: effect.record && checkedCode("record", effect.record, 3),
        call: checkedOutside("call", effect.call),
        resolve,
        isPlain,
        answer: effect.answer ?? (effect.record ? undefined : effect.output),
      },
      effect.limit,
    );
    return step;
  }

  #define(definition: Definition, limit: Limit | undefined): void {
    this.#reserve(definition.name, limit);
    this.definitions.set(definition.name, { ...definition, hasLimit: limit !== undefined });
  }

  #reserve(fullName: string, limit: Limit | undefined): void {
    const name = fullName.slice(this.name.length + 1);
    if (this.definitions.has(fullName) || this.#limits.has(name)) throw new Error(`\`${fullName}\` is declared twice`);
    if (limit !== undefined) this.#limits.set(name, describeLimit(limit));
  }

  #rows<T>(name: string, second: Schema<T> | RowOptions = {}, third: RowOptions = {}): (row: string | null) => Row<T> {
    const [schema, options] = "~standard" in second ? [second, third] : [undefined, { ...second, ...third }];
    checkOptions(this.#claim(name), options, ["unchecked", "lifetimeMs"]);
    const seconds = lifetimeSeconds(options);
    // Describing a schema calls its defaults, and it may name another that is declared further down.
    const description = (): object | undefined => (schema ? bareDescription(schema) : {});
    let known: boolean | undefined;
    const takesObjects = (): boolean => (known ??= Boolean(options.unchecked) || !declaresNoFields(description()));
    this.#checks.push(() => {
      checkNullDefaults(name, schema);
      if (!takesObjects() && Reflect.get(description() ?? {}, "type") === "object")
        throw new TypeError(`\`${name}\` declares no fields, and cannot hold an object. ${ADVICE}`);
    });
    return (row) => new Row(this.name, name, row, schema, takesObjects, seconds);
  }

  #claim(name: string): string {
    if (this.#state.has(checkedName(name))) throw new Error(`\`${this.name}\` already has state named \`${name}\``);
    this.#state.add(name);
    return name;
  }
}

/** Declares a service. `shards` is for a cluster that does not have it yet. */
export function service(name: string, options: { shards?: number } = {}): Service {
  checkOptions(name, options, ["shards"]);
  return new Service(name, options.shards);
}

/** A service that another program holds. */
export function elsewhere(name: string): Elsewhere {
  return new Elsewhere(name);
}

/** Declares a signal. */
export function signal<T = void>(name: string, schema?: Schema<T>): Signal<T> {
  return { name: checkedName(name), schema };
}

/** Declares a question, with the schemas of its value and of its reply. */
export function question<T = void, Reply = unknown>(
  name: string,
  schemas: { value?: Schema<T>; reply?: Schema<Reply> } = {},
): Question<T, Reply> {
  checkOptions(name, schemas, ["value", "reply"]);
  return { kind: "question", name: checkedName(name), value: schemas.value, reply: schemas.reply };
}

function describeQuestion(it: Question<unknown, unknown>): [string, object] {
  checkQuestion(it);
  checkNullDefaults(it.name, it.value);
  return [it.name, { value: describe(it.value), reply: describe(it.reply) }];
}

/** Declares a stream, with the schema of its items. */
export function stream<T = unknown>(name: string, schema?: Schema<T>): Stream<T> {
  return { kind: "stream", name: checkedName(name), schema };
}

function describeStream(it: Stream<unknown>): [string, object] {
  checkStream(it);
  return [it.name, describe(it.schema)];
}

/** Declares a view. */
export function view<T = unknown>(name: string, schema?: Schema<T>): View<T> {
  return { kind: "view", name: checkedName(name), schema };
}
