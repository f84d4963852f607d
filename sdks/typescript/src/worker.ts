/** A worker: keeps a connection to a seed and to each endpoint, until it is told to stop. */

import { randomBytes } from "node:crypto";
import { once, setMaxListeners } from "node:events";
import { createRequire } from "node:module";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

import { LONGEST_TIMER_MS } from "./calls.js";
import { type Cluster, find, hostAndPort, named, needsTls, tlsOptions } from "./cluster.js";
import { Connection, type Owner } from "./connection.js";
import { buildLabel } from "./build-label.js";
import { contextOf } from "./context.js";
import { Abandoned, failureIn, type Logger, messageOf, report } from "./failure.js";
import { Host } from "./host.js";
import { withLocalCluster } from "./local.js";
import { lookup } from "./names.js";
import { Polling } from "./polling.js";
import { type Definition, positive, Service } from "./service.js";
import { exitIfBlocked } from "./watchdog.js";

const FIRST_PAUSE_MS = 20;
const LONGEST_PAUSE_MS = 1000;
const DIAL_MS = 2000;
/** A drain waits so long, then for the calls that are within their time limits, and then for their answers' recording. */
const [GRACE_MS, RECORDING_MS] = [25_000, 5000];
/** All connections share it, since each read is used up at once. */
const READ_BUFFER = Buffer.allocUnsafe(64 << 10);

export interface WorkerOptions {
  /** A cluster, or the path that `loadCluster` takes. By default the path in `TIDEWATER_CLUSTER`. */
  cluster?: Cluster | string;
  /** A label for the code. By default `TIDEWATER_BUILD`, or a digest of the loaded files. */
  build?: string;
  /** The cluster's name for this machine. By default `TIDEWATER_MACHINE`. */
  machine?: string;
  /** How many requests one connection may have open. By default 256. */
  window?: number;
  /** How many suspended workflows are kept. Any other is replayed when it is next needed. By default 10,000. */
  cachedRuns?: number;
  /** How long `stop` waits for open work. By default 30,000, or for as long as an open call is within its time limit. */
  graceMs?: number;
  /**
   * How long to keep looking for work after a request, in place of sleeping. It is off because it takes a whole core under
   * load. With a core to spare, 4 shortens round trips: see journal/worker-speed.md.
   */
  pollMs?: number | undefined;
  logger?: Logger;
  /** @internal Changes what is run under each name, but not the manifest. */
  wrap?: (definition: Definition) => Definition;
  /** @internal Sets apart the records that one simulation leaves in a real database, since all have the same keys. */
  keyScope?: string;
}

export interface ServeOptions extends WorkerOptions {
  /** The process ends if code blocks its event loop for this long. By default 15,000. Pass null under a debugger. */
  longestBlockMs?: number | null;
}

/** The cluster will never take this worker, as for a wrong token. */
export class Refused extends Error {
  override name = "Refused";
}

let runningWorkers = 0;

/** A workflow may await a failed branch only later, or never. Any other rejection ends the process, as it always does. */
function spareFailures(reason: unknown, promise: Promise<unknown>): void {
  if (reason instanceof Abandoned || failureIn(reason)) return;
  const run = contextOf(promise)?.owner.run;
  // Node decides when this is called, so it must not affect the run.
  if (run) report(run.logger, run.name, reason);
  else if (process.listenerCount("unhandledRejection") === 1) throw reason;
}

function spareWarning(): void {
  // With no listener, Node would warn each time that such a branch is awaited after all.
}

/** The socket's chunks are good only until the next read. A stream would allocate 64 KiB for each. */
function connect(target: net.NetConnectOpts): net.Socket {
  const callback = (length: number): boolean => {
    socket.emit("data", READ_BUFFER.subarray(0, length));
    return true;
  };
  const socket = net.connect({ ...target, onread: { buffer: READ_BUFFER, callback } });
  return socket;
}

/** Serves services to a cluster. `serve` is the short way to run one. */
export class Worker {
  readonly #cluster: Cluster;
  readonly #seeds: readonly string[];
  readonly #secureContext: tls.SecureContext;
  readonly #graceMs: number | null;
  readonly #host: Host;
  readonly #owner: Owner;
  readonly #stopping = new AbortController();
  readonly #dialled = new Set<string>();
  #endpoints = new Map<string, string>();
  #refusal: string | undefined;

  constructor(services: Service | readonly Service[], options: WorkerOptions = {}) {
    const all = services instanceof Service ? [services] : services;
    const described = Object.fromEntries(all.map((it) => [it.name, it.describe()]));
    if (all.length === 0 || Object.keys(described).length < all.length) {
      throw new TypeError("a worker needs one or more services, with different names");
    }
    const definitions = new Map(all.flatMap((it) => [...it.definitions]));
    if (options.wrap) for (const [name, it] of definitions) definitions.set(name, options.wrap(it));

    this.#cluster = find(options.cluster);
    this.#seeds = this.#cluster.workerAddresses ?? [];
    if (!this.#seeds.length)
      throw new Error("this cluster lists no `worker_addresses`: its server does not accept workers");
    this.#seeds.forEach(hostAndPort);
    this.#secureContext = tls.createSecureContext(tlsOptions(this.#cluster));
    this.#graceMs = positive("graceMs", options.graceMs, LONGEST_TIMER_MS);
    const pollMs = positive("pollMs", options.pollMs, 1000);
    const polling = pollMs === null ? undefined : new Polling(pollMs);
    this.#host = new Host(
      definitions,
      options.logger ?? console,
      options.cachedRuns ?? 10_000,
      polling,
      options.keyScope,
    );
    setMaxListeners(0, this.#stopping.signal);

    const { version } = createRequire(import.meta.url)("../package.json") as { version: string };
    const build = options.build ?? process.env.TIDEWATER_BUILD ?? buildLabel(described);
    this.#owner = {
      hello: {
        token: this.#cluster.workerToken ?? "",
        sdk: `typescript/${version}`,
        worker: randomBytes(8).toString("hex"),
        machine: options.machine ?? process.env.TIDEWATER_MACHINE ?? null,
        window: { requests: positive("window", options.window) ?? 256, bytes: 16 << 20 },
        ...(polling && { polls: true }),
      },
      manifest: { build, services: described },
      setEndpoints: (endpoints) => {
        for (const { address } of endpoints) hostAndPort(address);
        this.#endpoints = new Map(endpoints.map(({ name, address }) => [name, address]));
        for (const { name } of endpoints) if (!this.#dialled.has(name)) void this.#keepConnected(name);
      },
      hearRefusal: (why, isFinal) => {
        this.#host.logger.warn(`a node refused this worker: ${why}`);
        if (!isFinal) return;
        this.#refusal = why;
        this.stop();
      },
    };
  }

  /** Serves until `stop` has been called and the open work is done. Throws `Refused` if the cluster says so. */
  async run(): Promise<void> {
    if (runningWorkers++ === 0) process.on("unhandledRejection", spareFailures).on("rejectionHandled", spareWarning);
    void this.#keepConnected(null);
    if (!this.#stopping.signal.aborted) await once(this.#stopping.signal, "abort");
    await this.#drain();
    // Steps that were stopped last are still unwinding.
    await sleep(0);
    if (--runningWorkers === 0) process.off("unhandledRejection", spareFailures).off("rejectionHandled", spareWarning);
    if (this.#refusal !== undefined) throw new Refused(this.#refusal);
  }

  /** Asks the nodes for no more work. */
  stop(): void {
    this.#stopping.abort();
  }

  /** @internal Stops with no further word to the nodes, as a process that dies does. */
  kill(): void {
    this.stop();
    for (const connection of this.#host.connections) connection.close();
    for (const giveUp of this.#host.calls) giveUp("the worker was killed");
  }

  async #drain(): Promise<void> {
    const host = this.#host;
    host.beginDrain();
    for (const connection of host.connections) {
      if (connection.isWelcome) connection.send(0, ["drain"]);
      else connection.close();
    }
    const stopNow = (): void => {
      for (const giveUp of host.calls) giveUp("the worker has stopped");
      this.kill();
    };
    const awaitCalls = (): void => {
      const hasTimelyCalls = host.calls.size > host.overdueCalls.size;
      grace = hasTimelyCalls ? setTimeout(awaitCalls, 100) : setTimeout(stopNow, RECORDING_MS);
    };
    let grace = this.#graceMs === null ? setTimeout(awaitCalls, GRACE_MS) : setTimeout(stopNow, this.#graceMs);
    await new Promise<void>((resolve) => {
      host.onProgress = () => {
        if (host.connections.size + host.calls.size === 0) resolve();
      };
      host.onProgress();
    });
    clearTimeout(grace);
  }

  /** Keeps one connection open: to an endpoint while that is listed, or to any node as the seed. */
  async #keepConnected(endpoint: string | null): Promise<void> {
    const { signal } = this.#stopping;
    let pause = FIRST_PAUSE_MS;
    let complaint: unknown;
    if (endpoint !== null) this.#dialled.add(endpoint);
    for (let turn = 0; !signal.aborted; turn++) {
      const known = endpoint === null ? [...new Set([...this.#seeds, ...this.#endpoints.values()])] : [];
      const address = endpoint === null ? known[turn % known.length] : this.#endpoints.get(endpoint);
      if (address === undefined) break;
      try {
        const connection = await this.#dial(address, endpoint);
        const opened = performance.now();
        await connection.closed;
        if (connection.isWelcome && performance.now() - opened > LONGEST_PAUSE_MS) {
          [pause, complaint] = [FIRST_PAUSE_MS, undefined];
        }
      } catch (error) {
        const { code } = error as NodeJS.ErrnoException;
        const warning = `cannot reach the node at ${address}, and will keep trying: ${messageOf(error)}`;
        if (code !== complaint && !this.#stopping.signal.aborted) this.#host.logger.warn(warning);
        complaint = code;
      }
      await sleep((pause * (1 + Math.random())) / 2, undefined, { signal }).catch(() => undefined);
      pause = Math.min(2 * pause, LONGEST_PAUSE_MS);
    }
    if (endpoint !== null) this.#dialled.delete(endpoint);
  }

  async #dial(address: string, endpoint: string | null): Promise<Connection> {
    const target = { ...hostAndPort(address), lookup };
    if (needsTls(this.#cluster, target.host)) {
      const secure = { secureContext: this.#secureContext, ALPNProtocols: ["tidewater-worker"] };
      return this.#open(tls.connect({ ...target, ...secure }), endpoint);
    }
    const overTcp = (): Promise<Connection> => this.#open(connect(target), endpoint);
    if (!this.#host.polling || !address.startsWith("127.") || process.platform !== "linux") return overTcp();
    return this.#open(connect({ path: `\0tidewater/${address.padEnd(97, ".")}` }), endpoint).catch(overTcp);
  }

  async #open(socket: net.Socket, endpoint: string | null): Promise<Connection> {
    const { signal } = this.#stopping;
    // An error is followed by `close`, which is what a connection acts on.
    socket.on("error", () => undefined);
    const late = setTimeout(
      () => socket.destroy(Object.assign(new Error("no answer"), { code: "ETIMEDOUT" })),
      DIAL_MS,
    );
    try {
      await once(socket, socket instanceof tls.TLSSocket ? "secureConnect" : "connect", { signal });
      signal.throwIfAborted();
      return new Connection(socket, this.#host, this.#owner, endpoint);
    } catch (error) {
      socket.destroy();
      throw error;
    } finally {
      clearTimeout(late);
    }
  }
}

/**
 * Runs a worker until SIGTERM or SIGINT. A second signal stops the process at once. If neither `cluster` nor
 * `TIDEWATER_CLUSTER` names a cluster, it also runs a local one.
 */
export async function serve(services: Service | readonly Service[], options: ServeOptions = {}): Promise<void> {
  if (options instanceof Service) throw new TypeError("pass several services as a list, as in `serve([shop, mail])`");
  if (!named(options.cluster)) return withLocalCluster((cluster) => serve(services, { ...options, cluster }));
  const { longestBlockMs, ...forWorker } = options;
  const worker = new Worker(services, forWorker);
  const limitMs = positive("longestBlockMs", longestBlockMs ?? undefined) ?? 15_000;
  const endWatch = longestBlockMs === null ? undefined : exitIfBlocked(limitMs);
  const stop = (): void => {
    process.off("SIGTERM", stop).off("SIGINT", stop);
    // Linux takes no default action on a signal to a container's first process.
    if (process.pid === 1) process.once("SIGTERM", () => process.exit(143)).once("SIGINT", () => process.exit(130));
    worker.stop();
  };
  process.on("SIGTERM", stop).on("SIGINT", stop);
  // A handler that awaits two requests in turn leaves the second unhandled if both fail. That must cost no other run.
  const logRejection = (reason: unknown, promise: Promise<unknown>): void => {
    const isSpared = reason instanceof Abandoned || failureIn(reason) !== undefined || contextOf(promise) !== undefined;
    if (!isSpared) report(options.logger ?? console, "a promise that nothing awaits", reason);
  };
  process.on("unhandledRejection", logRejection);
  await worker
    .run()
    .finally(stop)
    .finally(endWatch)
    .finally(() => process.off("unhandledRejection", logRejection));
}
