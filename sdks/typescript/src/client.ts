/** A client of the HTTP API. Every request is safe to repeat, so one that gets no answer goes to the next ingress. */

import { randomUUID } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { Balancer, Ingress } from "./balancer.js";
import { LONGEST_TIMER_MS } from "./calls.js";
import { type Cluster, find, tlsOptions } from "./cluster.js";
import type { WireClass } from "./failure-classes.js";
import { type Failure, fromWire, type Logger, messageOf } from "./failure.js";
import { type History, historyOf, queryOf, type RunFilter, type Runs, summaryOf } from "./history.js";
import { checkedText, type Json, parse, stringify } from "./json.js";
import { checkQuestion, type Question } from "./questions.js";
import { type ForkOptions, type Repair, type Repaired, requestOf, type Settlement } from "./repairs.js";
import { type Schedule, scheduleOf, type ScheduleSettings } from "./schedules.js";
import { type Schema, validate, write } from "./schema.js";
import { positive, type Signal, type Step, type View, type Workflow } from "./service.js";
import { reset, secureAgent, Turns } from "./sockets.js";
import { checkStream, type Stream, type StreamEvent } from "./streams.js";
import { ANSWER_HEADER, ELSEWHERE_HEADER, isSettledBy, type Purpose, wasNotSent } from "./verdicts.js";
import { MOST_HELD_STARTS, MOST_HELD_WAITS, type News, Waits } from "./waits.js";

// An ingress answers within about ten seconds, even for a workflow that goes on.
const LONGEST_ANSWER_MS = 15_000;
const LONGEST_PAGE = 1000;
/** A change that is repeated may get a vaguer answer than its first try would have, so it waits out a short silence. */
const MAY_LEAVE_EARLY: readonly Purpose[] = ["read", "start", "await-started"];

/** `ended` means that the run is over. An earlier try of the same request may have reached it. */
export type Delivery = "durable" | "ended";

interface Ending {
  /** Signals that were acknowledged, and that the run ended without taking. */
  unreadSignals: { name: string; id: string }[];
  /** What the run has left for someone to mend, such as an undo that failed. */
  leftovers: string | undefined;
  rollbacks: number;
}

export interface Unsuccessful extends Ending {
  state: "failed" | "cancelled";
  reason: string;
  /** Some of its work may stand, so do not just do it again under another id. */
  inDoubt: boolean;
  /** The `names` and the `data` of a failure that has a class. */
  failureClass?: WireClass;
}

/** Where a run stands. */
export type Status<Out> = { state: "running" } | (Ending & { state: "succeeded"; output: Out }) | Unsuccessful;

export interface ClientOptions {
  /**
   * An ingress that is quiet for so long is asked whether it is alive, and has as long again to say. By default 1,000.
   * A start or a read leaves one after about 100 ms of silence, if another answers.
   */
  silenceMs?: number;
  /** A request that no ingress answers for so long throws `Unavailable`. By default 30,000. */
  patienceMs?: number;
  logger?: Logger;
}

export interface RunOptions {
  /** The id of the run or the schedule, which the caller chooses. */
  id: string;
  /** Stops the waiting, and not the run. */
  signal?: AbortSignal | undefined;
}

/** A request did not succeed. */
export class ClientError extends Error {}

/**
 * The outcome is not known, and the same request may be sent again. No ingress answered in time, or one refused after an
 * earlier try may have acted.
 */
export class Unavailable extends ClientError {
  override name = "Unavailable";
  /** With this id, any client can ask for the run again, and joins it if it has started. */
  id?: string;
  /** With this id, any client can send the signal again, and the run takes it once. */
  signalId?: string;
  /** With this id, any client can ask the question again, and gets its one answer. */
  questionId?: string;
  /** With this id, any client can send the trigger again, and it queues one run. */
  triggerId?: string;
}

/** The cluster refused the request. After a 4xx nothing has changed. */
export class Rejected extends ClientError {
  override name = "Rejected";

  constructor(
    readonly status: number,
    readonly detail: string,
  ) {
    super(`${status}: ${detail}`);
  }
}

/** No run has this id, or the name is not exposed. */
export class NotFound extends Rejected {
  override name = "NotFound";
}

/** This id was used with another value. */
export class Conflict extends Rejected {
  override name = "Conflict";
}

/** The request was carried out, but the schema does not take the answer. */
export class Mismatch extends ClientError {
  override name = "Mismatch";
}

/** The run will never reply to this question. The same question id throws the same again. */
export class NoReply extends ClientError {
  override name = "NoReply";

  constructor(
    /** The workflow has said no; it had ended; or it may have acted on the question, and has given no answer. */
    readonly state: "refused" | "ended" | "unanswered",
    readonly reason = "the workflow has ended without taking the question",
  ) {
    super(`${state}: ${reason}`);
  }
}

/** The run failed or was cancelled. */
export class RunFailed extends ClientError {
  override name = "RunFailed";
  readonly reason: string;
  readonly inDoubt: boolean;
  /** What the workflow threw. `instanceof` knows its class. */
  readonly failure: Failure;

  constructor(readonly status: Unsuccessful) {
    super(`${status.reason}${status.inDoubt ? " (in doubt)" : ""}`);
    this.reason = status.reason;
    this.inDoubt = status.inDoubt;
    const kind = status.state === "cancelled" ? "cancelled" : "terminal";
    this.failure = fromWire({ kind, reason: this.reason, in_doubt: this.inDoubt, class: status.failureClass });
  }
}

interface Request {
  method: string;
  path: string;
  body?: string;
  /** By default a `GET` is a read, and any other request a change. */
  purpose?: Purpose;
  /** An ingress holds a wait for a run's end open, so the patience cuts no try of that short. */
  isWait?: boolean;
  /** An order or a change of a schedule acts only with an aim, which is void by the time that a late try comes. */
  aim?: string;
  /** Is given each line of a success of the cluster's, as that comes. */
  hearLine?: (line: string) => void;
}

interface Response {
  status: number;
  isFromCluster: boolean;
  sendsElsewhere: boolean;
  retryAfter: string | undefined;
  body: string;
}

interface WireStatus {
  status: Status<unknown>["state"];
  output: Json;
  reason?: string;
  in_doubt?: boolean;
  unread_signals?: Ending["unreadSignals"];
  leftovers?: string;
  class?: WireClass;
  rollbacks: number;
}

function segment(name: string): string {
  if (typeof name !== "string") throw new TypeError("an id or a key must be a string, in `{ id }` or `{ key }`");
  if (checkedText(name) === "") throw new TypeError("an id or a key cannot be empty");
  // A proxy would take a segment of dots as a step up the path.
  return encodeURIComponent(name).replaceAll(".", "%2E");
}

function pathOf(workflow: Workflow<never, unknown>, id: string): string {
  return `/v1/workflows/${workflow.name}/${segment(id)}`;
}

function schedulePath(workflow: Workflow<never, unknown>, id: string): string {
  return `/v1/schedules/${workflow.name}/${segment(id)}`;
}

function startOf(workflow: Workflow<never, unknown>, input: unknown, id: string): (isWait: boolean) => Request {
  const [body, path] = [stringify(write(workflow.input, input)), pathOf(workflow, id)];
  return (isWait) => ({ isWait, method: "PUT", purpose: "start", path: isWait ? path : `${path}?wait=false`, body });
}

function answerAs<T>(schema: Schema<T> | undefined, answer: Json): T {
  try {
    return validate(schema, answer);
  } catch (cause) {
    throw new Mismatch(`the request was carried out, but its answer does not fit: ${messageOf(cause)}`, { cause });
  }
}

function unavailable(cause: string): Unavailable {
  return new Unavailable(`the outcome is not known, and the same request may be sent again. The last try met ${cause}`);
}

/** Sends with the id that makes a request safe to repeat. A caller who is told to repeat it is told the id too. */
async function withId<T>(
  option: "id" | "signalId" | "questionId" | "triggerId",
  given: string | undefined,
  send: (id: string) => Promise<T>,
): Promise<T> {
  const id = given ?? randomUUID();
  try {
    return await send(id);
  } catch (error) {
    if (error instanceof Unavailable) {
      error[option] = id;
      error.message += `. To count once, a repeat needs ${option}: ${JSON.stringify(id)}`;
    }
    throw error;
  }
}

function statusOf<Out>(workflow: Workflow<never, Out>, answer: unknown): Status<Out> {
  const { status: state, output, reason, in_doubt, unread_signals, leftovers, rollbacks } = answer as WireStatus;
  if (state === "running") return { state };
  const ending = { unreadSignals: unread_signals ?? [], leftovers, rollbacks };
  // A client writes nothing back, so its schema may leave out fields.
  if (state === "succeeded") return { state, output: answerAs(workflow.output, output), ...ending };
  const failureClass = (answer as WireStatus).class;
  return {
    state,
    reason: reason ?? state,
    inDoubt: in_doubt ?? false,
    ...ending,
    ...(failureClass && { failureClass }),
  };
}

function aimIn({ status, body }: Response): string | undefined {
  try {
    return status === 428 ? (JSON.parse(body) as { aim?: string }).aim : undefined;
  } catch {
    return undefined;
  }
}

function rejection({ status, body }: Response): Rejected {
  let detail = http.STATUS_CODES[status] ?? "";
  try {
    detail = (JSON.parse(body) as { detail?: string }).detail ?? detail;
  } catch {
    // A proxy's error page is not JSON.
  }
  return new (status === 404 ? NotFound : status === 409 ? Conflict : Rejected)(status, detail);
}

/** Gives what follows the last whole line. */
async function readLines(response: http.IncomingMessage, hearLine: (line: string) => void): Promise<string> {
  let rest = "";
  for await (const piece of response.setEncoding("utf8")) {
    const lines = (rest + (piece as string)).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines) hearLine(line);
  }
  return rest;
}

/** Calls `work` with a signal that is aborted with `outer`, at the time limit, or by `abort`. */
async function within<T>(
  milliseconds: number,
  outer: AbortSignal | undefined,
  work: (signal: AbortSignal, abort: (reason: unknown) => void) => Promise<T>,
): Promise<T> {
  outer?.throwIfAborted();
  const aborter = new AbortController();
  const abort = aborter.abort.bind(aborter);
  const follow = (): void => {
    abort(outer?.reason);
  };
  const timer = setTimeout(() => {
    abort(new Error(`no answer in ${milliseconds} ms`));
  }, milliseconds);
  outer?.addEventListener("abort", follow);
  try {
    return await work(aborter.signal, abort);
  } catch (error) {
    throw aborter.signal.aborted ? aborter.signal.reason : error;
  } finally {
    clearTimeout(timer);
    outer?.removeEventListener("abort", follow);
  }
}

/** Starts, signals and reads workflows. */
export class Client {
  readonly #balancer: Balancer;
  readonly #headers: http.OutgoingHttpHeaders;
  readonly #silenceMs: number;
  readonly #patienceMs: number;
  readonly #logger: Logger;
  readonly #turns = new Turns();
  readonly #waits = new Waits((...batch) => this.#sendWaits(...batch));

  /** `cluster` may be the path that `loadCluster` takes. By default it is the path in `TIDEWATER_CLUSTER`. */
  constructor(cluster?: Cluster | string, options: ClientOptions = {}) {
    const found = find(cluster);
    if (!found.ingress?.length || !found.ingress.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError("a client needs one or more ingress URLs, which begin with http:// or https://");
    }
    if (!found.token || !/^[!-~]+$/.test(found.token)) {
      throw new TypeError("the token is empty, or has a space, a line break or another character that no token has");
    }
    const plain = new http.Agent({ keepAlive: true });
    const secure = secureAgent(tlsOptions(found));
    const ingresses = found.ingress.map((url) => new Ingress(new URL(url), url.startsWith("https") ? secure : plain));
    this.#balancer = new Balancer(ingresses, (ingress) => this.#probe(ingress));
    this.#headers = { authorization: `Bearer ${found.token}`, "content-type": "application/json" };
    this.#silenceMs = positive("silenceMs", options.silenceMs, LONGEST_TIMER_MS) ?? 1000;
    this.#patienceMs = positive("patienceMs", options.patienceMs, LONGEST_TIMER_MS) ?? 30_000;
    this.#logger = options.logger ?? console;
  }

  /** Closes its connections. Idle ones do not keep the process alive, so a short program need not. */
  close(): void {
    for (const { agent } of this.#balancer.all) agent.destroy();
  }

  /**
   * Starts a run, or joins the one with this id and input, and gives its output. Throws `RunFailed`.
   * Without options, each call starts a new run. Pass an `id` if you may ask for the same work again.
   */
  async run<In, Out>(workflow: Workflow<In, Out>, input: NoInfer<In>, options?: RunOptions): Promise<Out> {
    if (
      !options &&
      /^id(,signal)?$/.test(
        Object.keys(input ?? {})
          .sort()
          .join(),
      )
    ) {
      throw new TypeError(
        `this could be the input of \`${workflow.name}\` or its options. Give both: \`null, { id }\``,
      );
    }
    if (!options) return withId("id", undefined, (id) => this.run(workflow, input, { id }));
    const start = startOf(workflow, input, options.id);
    const send = (isHeld: boolean): Promise<Json> => this.#insist(start(isHeld), options.signal);
    const answer = await this.#turns.take(() => this.#waits.withPlace(MOST_HELD_STARTS, send));
    return this.#output(workflow, statusOf(workflow, answer), options, "await-started");
  }

  /** Like `run`, but returns once the start is durable. */
  async start<In, Out>(workflow: Workflow<In, Out>, input: NoInfer<In>, options: RunOptions): Promise<Status<Out>> {
    return statusOf(workflow, await this.#request(startOf(workflow, input, options.id)(false), options.signal));
  }

  /** Where a run stands now. */
  status<Out>(workflow: Workflow<never, Out>, options: RunOptions): Promise<Status<Out>> {
    return this.#get(workflow, "", options);
  }

  /** Waits for a run that has been started, however long it takes, and gives its output. Throws `RunFailed`. */
  result<Out>(workflow: Workflow<never, Out>, options: RunOptions): Promise<Out> {
    return this.#output(workflow, { state: "running" }, options, "read");
  }

  /** A run takes one signal for each `signalId`. Pass your own if you may send this one again. */
  async signal<T>(
    workflow: Workflow<never, unknown>,
    { name, schema }: Signal<T>,
    value: NoInfer<T>,
    { id, signal, signalId }: RunOptions & { signalId?: string },
  ): Promise<Delivery> {
    const request = {
      target: pathOf(workflow, id),
      route: `/signals/${name}/{id}`,
      body: stringify(write(schema, value)),
    };
    const receipt = await this.#putOnce(request, "signalId", signalId, signal);
    return (receipt as { delivery: Delivery }).delivery;
  }

  /**
   * Asks a running workflow, and gives its reply or throws `NoReply`. A run answers once for each `questionId`. Pass your
   * own if you may ask this again.
   */
  async ask<T, Reply>(
    workflow: Workflow<never, unknown>,
    question: Question<T, Reply>,
    value: NoInfer<T>,
    { id, signal, questionId }: RunOptions & { questionId?: string },
  ): Promise<Reply> {
    checkQuestion(question);
    const [route, body] = [`/questions/${question.name}/{id}`, stringify(write(question.value, value))];
    const request = { target: pathOf(workflow, id), route, body, isWait: true };
    const answer = (await this.#putOnce(request, "questionId", questionId, signal)) as
      { status: "replied"; reply: Json } | { status: NoReply["state"]; reason?: string };
    if (answer.status !== "replied") throw new NoReply(answer.status, answer.reason);
    return answerAs(question.reply, answer.reply);
  }

  /** Asks a run to stop and undo its steps. */
  async cancel(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<Delivery> {
    const receipt = await this.#request({ method: "POST", path: `${pathOf(workflow, id)}/cancel` }, signal);
    return (receipt as { delivery: Delivery }).delivery;
  }

  /** Runs a handler as a durable, fresh read. */
  async query<Out>(handler: Step<never, Out>, { key, signal }: { key: string; signal?: AbortSignal }): Promise<Out> {
    const path = `/v1/queries/${handler.name}/${segment(key)}`;
    return answerAs(handler.output, await this.#request({ method: "GET", path }, signal));
  }

  /** What a run has done, with its steps' `values` if asked. It needs the operator's token. */
  async history(workflow: Workflow<never, unknown>, options: RunOptions & { values?: boolean }): Promise<History> {
    const path = `/v1/runs/${workflow.name}/${segment(options.id)}${options.values ? "?values=true" : ""}`;
    return historyOf(await this.#request({ method: "GET", path }, options.signal));
  }

  /** Tries a paused run, or its stuck steps, again now. It needs the operator's token. */
  async retry(workflow: Workflow<never, unknown>, options: RunOptions): Promise<Repaired> {
    return this.#repair(workflow, "retry", options);
  }

  /** Gives a stuck step an outcome, unless the step gets its own first. It needs the operator's token. */
  async settle<Out>(
    workflow: Workflow<never, unknown>,
    settle: Settlement<Out>,
    options: RunOptions,
  ): Promise<Repaired> {
    return this.#repair(workflow, { settle }, options);
  }

  /** Runs an ended run again with the results that stand, and gives the new id. It needs the operator's token. */
  async fork(workflow: Workflow<never, unknown>, options: RunOptions & ForkOptions): Promise<string> {
    return String((await this.#repair(workflow, { fork: options }, options)).fork);
  }

  /** Repairs every run that passes the filters, and says what came of each. It needs the operator's token. */
  async repairAll(repair: Repair, { signal, ...filter }: RunFilter & { signal?: AbortSignal }): Promise<Repaired[]> {
    const [{ word, ...content }, query] = [requestOf(repair), queryOf(filter)];
    const repaired: Repaired[] = [];
    for (;;) {
      const path = `/v1/runs/${word}?${query.toString()}`;
      const answer: unknown = await this.#request({ method: "POST", path, ...content }, signal);
      const page = answer as { runs: Repaired[]; next: string | null };
      repaired.push(...page.runs);
      if (page.next === null) return repaired;
      query.set("from", page.next);
    }
  }

  async #repair(workflow: Workflow<never, unknown>, repair: Repair, { id, signal }: RunOptions): Promise<Repaired> {
    const { word, ...content } = requestOf(repair);
    const path = `/v1/runs/${workflow.name}/${segment(id)}/${word}`;
    const answer: unknown = await this.#request({ method: "POST", path, ...content }, signal);
    return answer as Repaired;
  }

  /**
   * The newest runs that pass the filters, up to the limit. It needs the operator's token.
   * If some may be missing, the list is `incomplete` or names `silent` shards, and a warning is logged.
   */
  async runs(options: RunFilter & { limit?: number; signal?: AbortSignal } = {}): Promise<Runs> {
    const { limit = 100, signal, ...filter } = options;
    const query = queryOf(filter);
    const found: Runs = [];
    while (found.length < limit) {
      query.set("limit", String(Math.min(limit - found.length, LONGEST_PAGE)));
      const answer = await this.#request({ method: "GET", path: `/v1/runs?${query.toString()}` }, signal);
      const page = answer as { workflows: Json[]; next: string | null; incomplete?: boolean; silent?: string[] };
      found.push(...page.workflows.map(summaryOf));
      if (page.incomplete) found.incomplete = true;
      if (page.silent?.length) found.silent = [...new Set([...(found.silent ?? []), ...page.silent])].sort();
      if (page.next === null) break;
      query.set("from", page.next);
    }
    if (found.incomplete) this.#logger.warn("the listing is incomplete, and may miss runs that have ended meanwhile");
    if (found.silent) {
      this.#logger.warn(`the listing may miss runs of an earlier build: no answer from ${found.silent.join(", ")}`);
    }
    return found;
  }

  /** Like `signal`, but if nothing has this id, it first starts the workflow with `input`, in one durable step. */
  async signalWithStart<In, T>(
    workflow: Workflow<In, unknown>,
    input: NoInfer<In>,
    { name, schema }: Signal<T>,
    value: NoInfer<T>,
    { id, signal, signalId }: RunOptions & { signalId?: string },
  ): Promise<Delivery> {
    const body = stringify({ input: write(workflow.input, input), value: write(schema, value) });
    const request = {
      target: pathOf(workflow, id),
      route: `/signals/${name}/{id}/with-start`,
      body,
      purpose: "signal-with-start" as const,
    };
    const receipt = await this.#putOnce(request, "signalId", signalId, signal);
    return (receipt as { delivery: Delivery }).delivery;
  }

  /** What a running workflow has last published, if anything. One that has ended throws `Rejected`. */
  async view<T>(workflow: Workflow<never, unknown>, view: View<T>, { id, signal }: RunOptions): Promise<T | undefined> {
    const answer = await this.#request({ method: "GET", path: `${pathOf(workflow, id)}/views/${view.name}` }, signal);
    const { published, value } = answer as { published: boolean; value: Json };
    return published ? answerAs(view.schema, value) : undefined;
  }

  /** For `for await`: each durable event of a run's stream, once and in order, until the run has ended. */
  async *follow<T>(
    workflow: Workflow<never, unknown>,
    stream: Stream<T>,
    { id, signal, after = "0" }: RunOptions & { after?: string },
  ): AsyncGenerator<StreamEvent<T>, void> {
    checkStream(stream);
    for (let hasEnded = false; !hasEnded;) {
      const path = `${pathOf(workflow, id)}/streams/${stream.name}/page?after=${segment(after)}`;
      const page = await this.#request({ method: "GET", path, isWait: true }, signal);
      const { events, ended } = page as unknown as { events: StreamEvent<Json>[]; ended: boolean };
      for (const event of events) {
        yield event.kind === "item" ? { ...event, value: answerAs(stream.schema, event.value) } : event;
        after = event.id;
      }
      hasEnded = ended;
    }
  }

  /** A token that lets a browser read this run's streams, by default for an hour, and do nothing else. */
  async streamToken(
    workflow: Workflow<never, unknown>,
    { id, signal, lifetimeMs = 3_600_000 }: RunOptions & { lifetimeMs?: number },
  ): Promise<string> {
    const path = `${pathOf(workflow, id)}/stream-token?seconds=${Math.floor(lifetimeMs / 1000)}`;
    return ((await this.#request({ method: "GET", path }, signal)) as { token: string }).token;
  }

  /** Makes the workflow's schedule with this id, or replaces its settings. A paused one stays paused. */
  async putSchedule<In>(
    workflow: Workflow<In, unknown>,
    input: NoInfer<In>,
    { id, signal, timeZone = "UTC", ...settings }: RunOptions & ScheduleSettings,
  ): Promise<Schedule> {
    const body = stringify({ ...settings, time_zone: timeZone, input: write(workflow.input, input) });
    return scheduleOf(await this.#request({ method: "PUT", path: schedulePath(workflow, id), body }, signal));
  }

  /** How a schedule stands. */
  async schedule(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<Schedule> {
    return scheduleOf(await this.#request({ method: "GET", path: schedulePath(workflow, id) }, signal));
  }

  /** The schedules of all exposed workflows or, with the operator's token, of all workflows. */
  async schedules({ signal }: { signal?: AbortSignal } = {}): Promise<Schedule[]> {
    const found: Schedule[] = [];
    for (let from: string | null = ""; from !== null;) {
      const answer = await this.#request(
        { method: "GET", path: `/v1/schedules?from=${encodeURIComponent(from)}` },
        signal,
      );
      const { schedules, next } = answer as { schedules: Json[]; next: string | null };
      found.push(...schedules.map(scheduleOf));
      from = next;
    }
    return found;
  }

  /** Starts no run until it is resumed. The runs that have started go on. */
  async pauseSchedule(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<Schedule> {
    return scheduleOf(await this.#request({ method: "POST", path: `${schedulePath(workflow, id)}/pause` }, signal));
  }

  /** Goes on with the next time from now. */
  async resumeSchedule(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<Schedule> {
    return scheduleOf(await this.#request({ method: "POST", path: `${schedulePath(workflow, id)}/resume` }, signal));
  }

  /** Queues one more run for each `triggerId`, and gives that run's id. It may not have started yet. */
  async triggerSchedule(
    workflow: Workflow<never, unknown>,
    { id, signal, triggerId }: RunOptions & { triggerId?: string },
  ): Promise<string> {
    const request = { target: schedulePath(workflow, id), route: "/triggers/{id}" };
    const receipt = await this.#putOnce(request, "triggerId", triggerId, signal);
    return (receipt as { run_id: string }).run_id;
  }

  /** Does nothing if there is no such schedule. The runs that have started go on. */
  async deleteSchedule(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<void> {
    await this.#request({ method: "DELETE", path: schedulePath(workflow, id) }, signal);
  }

  async #get<Out>(
    workflow: Workflow<never, Out>,
    query: string,
    { id, signal }: RunOptions,
    purpose: Purpose = "read",
  ): Promise<Status<Out>> {
    return statusOf(
      workflow,
      await this.#request(
        { isWait: query === "?wait=true", method: "GET", purpose, path: pathOf(workflow, id) + query },
        signal,
      ),
    );
  }

  async #output<Out>(
    workflow: Workflow<never, Out>,
    status: Status<Out>,
    options: RunOptions,
    purpose: Purpose,
  ): Promise<Out> {
    const wait = async (isHeld: boolean): Promise<Status<Out>> => {
      if (!isHeld) await this.#awaitEnd(workflow, options);
      return this.#get(workflow, "?wait=true", options, purpose);
    };
    while (status.state === "running") status = await this.#waits.withPlace(MOST_HELD_WAITS, wait);
    if (status.state !== "succeeded") throw new RunFailed(status);
    if (status.leftovers !== undefined || status.unreadSignals.length) {
      const left = status.leftovers ?? `the unread signals ${JSON.stringify(status.unreadSignals)}`;
      this.#logger.warn(`\`${workflow.name}\` "${options.id}" has succeeded, and left behind: ${left}`);
    }
    return status.output;
  }

  async #awaitEnd(workflow: Workflow<never, unknown>, { id, signal }: RunOptions): Promise<void> {
    // An id that cannot be sent would have its whole batch refused.
    segment(id);
    for (let news, deadline = Infinity; (news = await this.#waits.ask(workflow.name, id, signal)) !== "ready";) {
      if (news instanceof Error) throw new Unavailable(news.message);
      deadline = news === "running" ? Infinity : Math.min(deadline, performance.now() + this.#patienceMs);
      if (performance.now() > deadline) throw unavailable("no answer from the run's shard");
      if (news !== "running") await sleep(250);
    }
  }

  async #sendWaits(
    workflow: string,
    body: string,
    hearLine: (line: string) => void,
    signal: AbortSignal,
  ): Promise<News> {
    try {
      const path = `/v1/waits/${workflow}`;
      await this.#insist({ method: "POST", path, body, purpose: "read", isWait: true, hearLine }, signal);
      return "unknown";
    } catch (error) {
      // Each run's own route says what a refusal means for it.
      return error instanceof Unavailable ? error : "ready";
    }
  }

  /** Sends a request under an id that makes it safe to repeat. A caller who is told to repeat it is told the id too. */
  async #putOnce(
    {
      target,
      route,
      ...content
    }: { target: string; route: string; body?: string; purpose?: Purpose; isWait?: boolean },
    option: "signalId" | "questionId" | "triggerId",
    given: string | undefined,
    signal: AbortSignal | undefined,
  ): Promise<Json> {
    return withId(option, given, (id) =>
      this.#request({ method: "PUT", path: target + route.replace("{id}", () => segment(id)), ...content }, signal),
    );
  }

  #request(request: Request, outer: AbortSignal | undefined): Promise<Json> {
    return this.#turns.take(() => this.#insist(request, outer));
  }

  async #insist(request: Request, outer: AbortSignal | undefined): Promise<Json> {
    let [cause, tries, pause] = ["no answer", 0, 0];
    const [earlier, balancer] = [{ mayHaveActed: false }, this.#balancer];
    const { purpose = request.method === "GET" ? "read" : "change" } = request;
    const mayLeave = MAY_LEAVE_EARLY.includes(purpose) && balancer.all.length > 1;
    let ingress = balancer.pick(mayLeave);
    const tryNext = async (signal: AbortSignal | undefined): Promise<Response | undefined> => {
      if (tries++ > 0) await sleep(pause * (1 + Math.random() / 4), undefined, { signal });
      pause = tries % balancer.all.length === 0 ? 250 : 0;
      try {
        const response = await this.#try(ingress, request, mayLeave, signal);
        const { isFromCluster, sendsElsewhere, status } = response;
        if (isFromCluster && !sendsElsewhere) balancer.noteAnswer(ingress);
        else ingress.suspect();
        const aim = isFromCluster ? aimIn(response) : undefined;
        if (aim !== undefined) {
          [request, tries, pause] = [{ ...request, aim }, tries - 1, 0];
          return undefined;
        }
        if (isFromCluster && status < 300) return response;
        cause = `${ingress.url.origin}: ${rejection(response).message}${isFromCluster ? "" : ", and not from the cluster"}`;
        if (isFromCluster && ![502, 503, 504].includes(status)) return response;
        earlier.mayHaveActed = true;
        if (/^\d{1,6}$/.test(response.retryAfter ?? "") && (pause || !sendsElsewhere))
          pause = Math.min(1000 * Number(response.retryAfter), this.#patienceMs);
      } catch (error) {
        signal?.throwIfAborted();
        cause = `${ingress.url.origin}: ${messageOf(error)}`;
        earlier.mayHaveActed ||= !wasNotSent(error);
        ingress.suspect();
      }
      ingress = balancer.pickAfter(ingress);
      return undefined;
    };
    const ask = async (signal: AbortSignal): Promise<Response> => (await tryNext(signal)) ?? ask(signal);
    const wait = async (deadline = Infinity): Promise<Response> => {
      if (performance.now() > deadline) throw new Error(cause);
      return (await tryNext(outer)) ?? wait(Math.min(deadline, performance.now() + this.#patienceMs));
    };
    const response = await (request.isWait ? wait() : within(this.#patienceMs, outer, ask)).catch(() => {
      outer?.throwIfAborted();
      throw unavailable(cause);
    });
    if (response.status >= 300) {
      throw isSettledBy(purpose, response.status, earlier.mayHaveActed) ? rejection(response) : unavailable(cause);
    }
    try {
      return request.hearLine ? null : parse(response.body);
    } catch (error) {
      throw unavailable(`an answer that cannot be read: ${messageOf(error)}`);
    }
  }

  /** Aborting closes the connection, so that the ingress stops acting on a try that has been given up. */
  #try(ingress: Ingress, request: Request, mayLeave: boolean, outer: AbortSignal | undefined): Promise<Response> {
    return within(LONGEST_ANSWER_MS, outer, async (signal, abort) => {
      const watch = setInterval(() => {
        const since = performance.now() - this.#silenceMs;
        if (ingress.heardAt >= since) return;
        void this.#probe(ingress).then(() => {
          if (ingress.heardAt < since) abort(new Error("the ingress is silent"));
        });
      }, this.#silenceMs);
      const leave = (): void => {
        abort(new Error("the ingress is silent, while another answers"));
      };
      const endWatch = mayLeave ? this.#balancer.watch(ingress, leave) : undefined;
      try {
        return await this.#exchange(ingress, request, signal);
      } finally {
        clearInterval(watch);
        endWatch?.();
      }
    });
  }

  #probe(ingress: Ingress): Promise<boolean> {
    const request = { method: "GET", path: "/healthz" };
    ingress.probe ??= within(this.#silenceMs, undefined, (signal) => this.#exchange(ingress, request, signal))
      .then(Boolean, () => false)
      .finally(() => (ingress.probe = undefined));
    return ingress.probe;
  }

  async #exchange(ingress: Ingress, request: Request, signal: AbortSignal): Promise<Response> {
    const [{ url, agent }, { method, path, body, aim, hearLine }] = [ingress, request];
    const headers = { ...this.#headers, "tidewater-aim": aim ?? "none" };
    const options = { method, path: url.pathname.replace(/\/$/, "") + path, headers, agent };
    const sending = (url.protocol === "https:" ? https : http).request(url, options);
    const abort = (): void => {
      reset(sending.socket);
      sending.destroy(new Error("aborted"));
    };
    // A refusal can be whole while the body is still being written. Node then reports the write's error on the socket.
    sending.on("socket", (socket) => {
      if (!sending.reusedSocket) socket.on("error", () => undefined);
    });
    signal.addEventListener("abort", abort);
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        sending.on("response", resolve).on("error", reject).end(body);
      });
      const [status, said] = [response.statusCode ?? 500, response.headers];
      const [isFromCluster, sendsElsewhere] = [ANSWER_HEADER in said, ELSEWHERE_HEADER in said];
      const answer = await (hearLine && isFromCluster && status < 300 ? readLines(response, hearLine) : text(response));
      ingress.heardAt = performance.now();
      return { status, isFromCluster, sendsElsewhere, retryAfter: said["retry-after"], body: answer };
    } finally {
      signal.removeEventListener("abort", abort);
    }
  }
}
