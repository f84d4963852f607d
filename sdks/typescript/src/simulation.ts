/**
 * Tests with no cluster: the real protocol on three simulated nodes, whose time can be skipped.
 *
 * The nodes are one child process, `tidewater simulate`, which also has every rule about time and crashes. The worker and
 * the client are the ordinary ones.
 */

import { type ChildProcessByStdio, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";

import { Client, RunFailed } from "./client.js";
import type { Cluster } from "./cluster.js";
import type { Logger } from "./failure.js";
import type { Json } from "./json.js";
import { server } from "./local.js";
import { declaredIn, type Mock, type Mockable, Mocks, standIns } from "./mocks.js";
import { read, write } from "./schema.js";
import { elsewhere, Service, service, type Step, type Workflow } from "./service.js";
import { Worker } from "./worker.js";

export interface SimulationOptions {
  /** A function for each step that must not run its own, which may be another program's: `[[charge, fake]]`. */
  mocks?: Iterable<readonly [Mockable, Mock]>;
  /** The path of the command `tidewater`. By default that of the package `tidewater-server`. */
  server?: string;
  /** For the worker and the client. */
  logger?: Logger;
}

export interface Span {
  days?: number;
  hours?: number;
  minutes?: number;
  seconds?: number;
}

const SECONDS_IN: Record<string, number> = { days: 86_400, hours: 3600, minutes: 60, seconds: 1 };
const VICTIMS = ["nodes", "worker"] as const;

type Victim = (typeof VICTIMS)[number];
type Services = Service | readonly Service[];

const own = service("tidewater-testing", { shards: 1 });
const callOne = own.workflow(
  "call",
  { expose: true },
  (flow, [holder, name, key, input]: [string, string, string, Json]) =>
    flow.call(elsewhere(holder).step<Json, Json>(name), input, { key }),
);

/** A run cannot end by itself: it is paused, its step keeps failing, or it waits for a signal. */
export class Stuck extends Error {
  override name = "Stuck";
}

/** The child process. It answers commands in the order in which they were sent. */
class Nodes {
  readonly #process: ChildProcessByStdio<Writable, Readable, null>;
  readonly #lines: AsyncIterator<string, undefined>;
  readonly #ended: Promise<unknown>;

  constructor(program: string) {
    this.#process = spawn(program, ["simulate"], { stdio: ["pipe", "pipe", "inherit"] });
    this.#process.stdin.on("error", () => undefined);
    this.#lines = createInterface({ input: this.#process.stdout })[Symbol.asyncIterator]();
    this.#ended = new Promise((resolve) => this.#process.once("close", resolve));
  }

  async addresses(): Promise<Cluster> {
    await once(this.#process, "spawn");
    const { ingress, workers, token } = (await this.#read()) as Record<"ingress" | "workers" | "token", string>;
    return { ingress: [ingress], token, workerAddresses: [workers], workerToken: token };
  }

  async ask(command: string, details: object = {}, kind: new (why: string) => Error = Error): Promise<unknown> {
    this.#process.stdin.write(`${JSON.stringify({ do: command, ...details })}\n`);
    const { ok, error } = (await this.#read()) as { ok?: unknown; error?: string };
    if (error !== undefined) throw new kind(error);
    return ok;
  }

  async close(): Promise<void> {
    this.#process.stdin.end();
    await this.#ended;
  }

  async #read(): Promise<unknown> {
    const { value } = await this.#lines.next();
    if (value === undefined) throw new Error("`tidewater simulate` has ended. Its reason is on standard error");
    return JSON.parse(value);
  }
}

/** Three simulated nodes, a worker for the services in this process, and an operator's `client`. */
export class Simulation {
  readonly client: Client;
  readonly #nodes: Nodes;
  readonly #cluster: Cluster;
  readonly #options: SimulationOptions & { mocks: (readonly [Mockable, Mock])[] };
  readonly #keyScope = `${randomUUID()}:`;
  #services: readonly Service[] = [];
  #mocks = new Mocks([], []);
  #worker: Worker | undefined;
  #serial = 0;

  private constructor(nodes: Nodes, cluster: Cluster, options: SimulationOptions) {
    this.#nodes = nodes;
    this.#cluster = cluster;
    this.#options = { ...options, mocks: [...(options.mocks ?? [])] };
    this.client = new Client(cluster, { logger: options.logger ?? console });
  }

  /** Resolves once the worker serves. */
  static async start(services: Services, options: SimulationOptions = {}): Promise<Simulation> {
    const unknown = Object.keys(options).find((it) => !["mocks", "server", "logger"].includes(it));
    if (unknown) throw new TypeError(`a simulation has no option \`${unknown}\`; it takes mocks, server and logger`);
    if (!(Symbol.iterator in (options.mocks ?? []))) throw new TypeError("`mocks` has pairs, as in `[[charge, fake]]`");
    const nodes = new Nodes(options.server ?? server());
    let simulation: Simulation | undefined;
    try {
      simulation = new Simulation(nodes, await nodes.addresses(), options);
      await simulation.deploy(services);
      return simulation;
    } catch (error) {
      await (simulation ?? nodes).close();
      throw error;
    }
  }

  /** Ends the worker and the nodes. */
  async close(): Promise<void> {
    this.#worker?.kill();
    this.client.close();
    await this.#nodes.close();
  }

  /** Starts a run, and gives its `result`. */
  async run<In, Out>(workflow: Workflow<In, Out>, input: NoInfer<In>, options: { id?: string } = {}): Promise<Out> {
    const { id = `run-${++this.#serial}` } = options;
    await this.client.start(workflow, input, { id });
    return this.result(workflow, { id });
  }

  /** Skips from timer to timer until the run has ended. Throws `RunFailed`, or `Stuck` where a client would hang. */
  async result<Out>(workflow: Workflow<never, Out>, { id }: { id: string }): Promise<Out> {
    const [service, name] = workflow.name.split("/");
    await this.#nodes.ask("finish", { service, name, id }, Stuck);
    return this.client.result(workflow, { id });
  }

  /** Runs one handler or effect by itself, on the state of `key`. Throws its `Failure`. */
  async call<In, Out>(step: Step<In, Out>, input: NoInfer<In>, { key }: { key: string }): Promise<Out> {
    const { service, name } = declaredIn(step);
    const asked = [service, name.slice(service.length + 1), key, write(step.input, input ?? null)];
    try {
      return read(step.output, await this.run(callOne, asked as [string, string, string, Json]));
    } catch (error) {
      throw error instanceof RunFailed ? error.failure : error;
    }
  }

  /** Lets the runs come to rest, and then skips so much time, stopping at each timer. Gives the new time. */
  async advance(span: Span = {}): Promise<Date> {
    const parts = Object.entries(span).map(([unit, count]) => (SECONDS_IN[unit] ?? NaN) * (count as number));
    const ms = Math.ceil(1000 * parts.reduce((sum, part) => sum + part, 0));
    if (typeof span !== "object" || !(ms >= 0)) throw new TypeError("time goes ahead, by a span such as `{ days: 3 }`");
    return new Date((await this.#nodes.ask("advance", { ms })) as number);
  }

  /** While `work` lasts, this step runs the mock in place of its own function. */
  async withMock<T>(step: Mockable, mock: Mock, work: () => Promise<T>): Promise<T> {
    const [name, parts] = this.#mocks.checked(step, mock);
    const earlier = this.#mocks.current.get(name) ?? {};
    this.#mocks.current.set(name, parts);
    try {
      return await work();
    } finally {
      this.#mocks.current.set(name, earlier);
    }
  }

  /** Replaces the worker with one that has these services. The runs under way are replayed on their code. */
  async deploy(services: Services): Promise<void> {
    const given = services instanceof Service ? [services] : services;
    const { mocks: pairs, logger = console } = this.#options;
    const all = [...given, ...standIns(given, new Map(pairs).keys()), own];
    const mocks = new Mocks(all, pairs);
    const build = `simulated-${++this.#serial}`;
    const worker = new Worker(all, {
      cluster: this.#cluster,
      build,
      logger,
      keyScope: this.#keyScope,
      wrap: (it) => mocks.wrap(it),
    });
    this.#worker?.kill();
    await this.#nodes.ask("disconnect");
    [this.#services, this.#mocks, this.#worker] = [given, mocks, worker];
    const serving = worker.run();
    while (!(await Promise.race([this.#nodes.ask("connect", {}, TypeError), serving])));
  }

  /** The name of each step whose code has ended so far, once for each attempt. */
  async steps(): Promise<string[]> {
    return (await this.#nodes.ask("steps")) as string[];
  }

  /**
   * Runs `work`, and crashes when this step's code next ends. Throws if it has not by the end of `work`.
   * The `nodes` all lose power just after they have passed the result on. With the `worker`, the result is lost.
   */
  async crashAfter<T>(step: Mockable, work: () => Promise<T>, { of = "nodes" }: { of?: Victim } = {}): Promise<T> {
    if (!VICTIMS.includes(of)) throw new TypeError(`\`of\` must be "nodes" or "worker", and is "${of}"`);
    return this.#crashing({ step: declaredIn(step).name, times: 1, of }, work);
  }

  /**
   * Runs the scenario once, and then again with each kind of crash after each of its steps. Gives the crashes.
   * Each time it gets a new simulation with these services and mocks, so it must set up whatever else it uses.
   */
  async crashEverywhere(scenario: (simulation: Simulation) => Promise<unknown>): Promise<string[]> {
    const steps = await this.#withTwin((twin) => scenario(twin).then(() => twin.steps()));
    if (!steps.length)
      throw new Error("nothing can crash, since the scenario ran no step on the simulation that it was given");
    const crashes: string[] = [];
    for (const [place, step] of steps.entries()) {
      const times = steps.slice(0, place + 1).filter((it) => it === step).length;
      for (const of of VICTIMS) {
        const crash = `a crash of the ${of} after attempt ${times} of \`${step}\``;
        await this.#withTwin((twin) => twin.#crashing({ step, times, of }, () => scenario(twin))).catch(
          (cause: unknown) => {
            throw new Error(`the scenario failed with ${crash}: ${String(cause)}`, { cause });
          },
        );
        crashes.push(crash);
      }
    }
    return crashes;
  }

  async #withTwin<T>(work: (twin: Simulation) => Promise<T>): Promise<T> {
    const twin = await Simulation.start(this.#services, this.#options);
    for (const [name, parts] of this.#mocks.current) twin.#mocks.current.set(name, parts);
    try {
      return await work(twin);
    } finally {
      await twin.close();
    }
  }

  async #crashing<T>(crash: { step: string; times: number; of: Victim }, work: () => Promise<T>): Promise<T> {
    const callOff = (): Promise<unknown> => this.#nodes.ask("call-off-crash", { step: crash.step });
    await this.#nodes.ask("crash", crash);
    const result = await work().catch((error: unknown) => callOff().then(() => Promise.reject(error as Error)));
    if (!(await callOff())) return result;
    throw new Error(`nothing crashed, since \`${crash.step}\` did not run${crash.times > 1 ? " so often" : ""}`);
  }
}
