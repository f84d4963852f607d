/** A cluster on this host, for development. The package `tidewater-server` carries its program. */

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import net from "node:net";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { type Cluster, hostAndPort, loadCluster, LOCAL_FOLDER } from "./cluster.js";

/**
 * Runs a cluster of three nodes, with its data in `folder`, until `use` has ended. One that is running there already is
 * left running.
 */
export async function withLocalCluster<T>(use: (cluster: Cluster) => Promise<T>, folder = LOCAL_FOLDER): Promise<T> {
  const path = resolve(folder);
  const cluster = await runningIn(path);
  if (cluster) {
    console.error(`using the local cluster that is running in ${path}`);
    return use(cluster);
  }
  const up = spawn(server(), ["up", "--dir", path], { stdio: ["ignore", "inherit", "inherit"] });
  await once(up, "spawn");
  const ended = once(up, "exit");
  try {
    const started = await startedBy(up, path);
    // The folder is often inside a project, and holds the cluster's secret.
    if (!existsSync(join(path, ".gitignore"))) writeFileSync(join(path, ".gitignore"), "*\n");
    return await use(started);
  } finally {
    up.kill();
    await ended;
  }
}

/** Waits for the cluster that this `tidewater up` is starting. */
export async function startedBy(up: ChildProcess, folder: string): Promise<Cluster> {
  for (;;) {
    const cluster = await runningIn(folder);
    if (cluster) return cluster;
    if (up.exitCode !== null || up.signalCode !== null) {
      throw new Error(`the local cluster in ${folder} did not start. Its reason is on standard error`);
    }
    await sleep(50);
  }
}

export function server(): string {
  try {
    return createRequire(import.meta.url).resolve("tidewater-server/tidewater");
  } catch (cause) {
    const advice = "a local cluster needs the package `tidewater-server`. Install it, or set TIDEWATER_CLUSTER";
    throw new Error(advice, { cause });
  }
}

/** A cluster that was killed leaves its `cluster.json` behind, so one of its nodes must also answer. */
async function runningIn(folder: string): Promise<Cluster | undefined> {
  const cluster = existsSync(join(folder, "cluster.json")) ? loadCluster(folder) : undefined;
  for (const address of cluster?.workerAddresses ?? []) {
    const socket = net.connect({ ...hostAndPort(address), signal: AbortSignal.timeout(1000) });
    const isThere = await once(socket, "connect").then(Boolean, () => false);
    socket.destroy();
    if (isThere) return cluster;
  }
  return undefined;
}
