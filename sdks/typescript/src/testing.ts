/** For an application's tests: a `Simulation`, and a temporary cluster of real nodes. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "./client.js";
import { server, startedBy } from "./local.js";
import type { Mockable } from "./mocks.js";
import { type Definition, Service } from "./service.js";
import { Worker } from "./worker.js";

export type { Mock, Mockable } from "./mocks.js";
export { Simulation, type SimulationOptions, type Span, Stuck } from "./simulation.js";

const PATIENCE_MS = 60_000;

// For this long after a node's restart, a shard may still report the health that it had before.
const STALE_MS = 1000;

export interface TemporaryClusterOptions {
  /** Every flush takes this much longer, so the work of that last span is what a crash loses. By default 100. */
  flushMs?: number;
  /** The path of the command `tidewater`. By default that of the package `tidewater-server`. */
  server?: string;
}

interface Node {
  name: string;
  /** A node that was killed has none. */
  pid: number | undefined;
  command: [string, ...string[]];
}

interface Listed {
  ingress: [string];
  token: string;
  nodes: Node[];
}

interface Shard {
  name: string;
  leader: string | null;
  caught_up: boolean;
}

async function until(isSo: () => boolean | Promise<boolean>, what: string): Promise<void> {
  const deadline = performance.now() + PATIENCE_MS;
  while (!(await isSo())) {
    if (performance.now() > deadline) throw new Error(`waited ${PATIENCE_MS / 1000} s for ${what}`);
    await sleep(20);
  }
}

/** Says whether there was a process to take the signal. */
function send(node: Node, signal: "SIGKILL" | 0): boolean {
  try {
    return node.pid !== undefined && process.kill(node.pid, signal);
  } catch {
    node.pid = undefined;
    return false;
  }
}

async function kill(nodes: Node[]): Promise<void> {
  for (const node of nodes) send(node, "SIGKILL");
  await until(() => !nodes.some((node) => send(node, 0)), "the killed nodes to end");
}

/** Three nodes in a temporary folder, a worker for the services in this process, and a `client`. */
export class TemporaryCluster {
  readonly client: Client;
  readonly #services: readonly Service[];
  readonly #listed: Listed;
  readonly #remove: () => Promise<void>;
  readonly #crashes = new Map<string, string>();
  #worker: Worker | undefined;
  #refusal: Error | undefined;
  #isClosed = false;

  private constructor(
    readonly folder: string,
    services: readonly Service[],
    remove: () => Promise<void>,
  ) {
    this.#services = services;
    this.#remove = remove;
    this.#listed = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8")) as Listed;
    this.client = new Client(folder);
  }

  /** Resolves once the services' shards are ready. */
  static async start(
    services: Service | readonly Service[],
    { flushMs = 100, server: program = server() }: TemporaryClusterOptions = {},
  ): Promise<TemporaryCluster> {
    const folder = mkdtempSync(join(tmpdir(), "tidewater-"));
    const options = ["--dir", folder, "--no-restart", "--flush-ms", String(flushMs)];
    const up = spawn(program, ["up", ...options], { stdio: ["ignore", "inherit", "inherit"] });
    const ended = new Promise((resolve) => up.once("close", resolve));
    const remove = async (): Promise<void> => {
      up.kill();
      await ended;
      rmSync(folder, { recursive: true, force: true });
    };
    let cluster: TemporaryCluster | undefined;
    try {
      await once(up, "spawn");
      await startedBy(up, folder);
      cluster = new TemporaryCluster(folder, services instanceof Service ? [services] : services, remove);
      cluster.restartWorker();
      await until(cluster.#isReady.bind(cluster), "the services' shards");
      return cluster;
    } catch (error) {
      await (cluster ? cluster.close() : remove());
      throw error;
    }
  }

  /** Ends the worker and the nodes, and deletes the folder. */
  async close(): Promise<void> {
    this.#isClosed = true;
    this.killWorker();
    this.client.close();
    await kill(this.#listed.nodes).finally(this.#remove);
  }

  /**
   * Runs `work`, and kills and restarts every node, or the worker, when this handler or this effect's `call` next ends.
   * The result never reaches a node. A crash of the nodes also discards all work that is not yet saved. Throws if the
   * step has not run by the end of `work`.
   */
  async crashAfter<T>(
    step: Mockable,
    work: () => Promise<T>,
    { of = "nodes" }: { of?: "nodes" | "worker" } = {},
  ): Promise<T> {
    if (!["nodes", "worker"].includes(of)) throw new TypeError(`\`of\` must be "nodes" or "worker", and is "${of}"`);
    const sections = this.#services.map((it) => it.definitions.get(step.name)?.section);
    if (!sections.includes("handlers") && !sections.includes("effects")) {
      throw new TypeError("`crashAfter` needs a handler or an effect of this cluster's services");
    }
    this.#crashes.set(step.name, of);
    try {
      const result = await work();
      if (this.#crashes.has(step.name)) throw new Error(`nothing crashed, since \`${step.name}\` did not run`);
      return result;
    } finally {
      this.#crashes.delete(step.name);
    }
  }

  /** Sends SIGKILL to node 0, 1 or 2. The other two go on. */
  async killNode(number: number): Promise<void> {
    const node = this.#listed.nodes[number];
    if (!node) throw new RangeError(`there is no node ${number}: name 0, 1 or 2`);
    await kill([node]);
  }

  /** Starts the nodes that were killed, and waits until they have caught up. */
  async restartNodes(): Promise<void> {
    this.#startNodes();
    await sleep(STALE_MS);
    await until(() => this.#isReady(), "the nodes to catch up");
  }

  /** Drops the worker's connections, its suspended runs and its open work. Steps then wait for a worker. */
  killWorker(): void {
    this.#worker?.kill();
  }

  /** Starts a new worker, after killing any that is running. */
  restartWorker(): void {
    this.killWorker();
    if (this.#isClosed) return;
    this.#worker = new Worker(this.#services, { cluster: this.folder, wrap: (it) => this.#withCrash(it) });
    this.#worker.run().catch((error: unknown) => (this.#refusal = error as Error));
  }

  #startNodes(): void {
    if (this.#isClosed) return;
    for (const node of this.#listed.nodes) {
      const log = openSync(join(this.folder, "logs", `${node.name}.log`), "a");
      node.pid ??= spawn(node.command[0], node.command.slice(1), { stdio: ["ignore", log, log] }).pid;
      closeSync(log);
    }
  }

  async #isReady(): Promise<boolean> {
    if (this.#refusal) throw this.#refusal;
    const headers = { authorization: `Bearer ${this.#listed.token}` };
    const { shards = [] } = (await fetch(`${this.#listed.ingress[0]}/v1/cluster`, { headers })
      .then((response) => response.json())
      .catch(() => ({}))) as { shards?: Shard[] };
    const hasShard = ({ name }: Service): boolean => shards.some((shard) => shard.name.startsWith(`${name}/`));
    return this.#services.every(hasShard) && shards.every((shard) => shard.leader !== null && shard.caught_up);
  }

  #withCrash(definition: Definition): Definition {
    if (definition.section === "workflows") return definition;
    const part = definition.call ? "call" : "code";
    const run = async (...parameters: unknown[]): Promise<unknown> => {
      try {
        return await definition[part]?.(...parameters);
      } finally {
        await this.#crashIfAsked(definition.name);
      }
    };
    return { ...definition, [part]: run };
  }

  async #crashIfAsked(name: string): Promise<void> {
    const of = this.#crashes.get(name);
    this.#crashes.delete(name);
    if (of === "worker") this.restartWorker();
    if (of !== "nodes") return;
    await kill(this.#listed.nodes);
    this.#startNodes();
  }
}
