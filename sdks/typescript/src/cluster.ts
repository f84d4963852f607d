/** Where a cluster is, and how to prove oneself to it. */

import { existsSync, readFileSync, statSync } from "node:fs";
import { isIPv4 } from "node:net";
import { join } from "node:path";
import type { SecureContextOptions } from "node:tls";

import { messageOf } from "./failure.js";

export const LOCAL_FOLDER = ".tidewater";

/** A client needs `ingress` and `token`, and a worker needs `workerAddresses` and `workerToken`. */
export interface Cluster {
  /** URLs, such as `https://10.0.0.2:7100`. */
  ingress?: readonly string[] | undefined;
  token?: string | undefined;
  /** Each is `host:port`. */
  workerAddresses?: readonly string[] | undefined;
  workerToken?: string | undefined;
  /** The PEM file of the authority that signed the nodes' certificates. */
  authority?: string | undefined;
  /** Lets a worker send its token in the clear to an address that is not loopback. */
  hasNoTls?: boolean | undefined;
}

interface Listed {
  ingress: string[];
  token: string;
  client_token?: string;
  worker_addresses?: string[];
  worker_token?: string;
  authority?: string | null;
}

/** Reads `cluster.json`, given that file or the folder of `up --dir`. The token is a client's by default. */
export function loadCluster(path: string, { asOperator = false } = {}): Cluster {
  const file = statSync(path, { throwIfNoEntry: false })?.isDirectory() ? join(path, "cluster.json") : path;
  if (!existsSync(file))
    throw new Error(`"${path}" is neither the folder of a running cluster nor its \`cluster.json\``);
  const text = new TextDecoder().decode(readFileSync(file));
  try {
    const listed = JSON.parse(text) as Listed;
    return {
      ingress: listed.ingress,
      token: asOperator ? listed.token : (listed.client_token ?? listed.token),
      workerAddresses: listed.worker_addresses,
      workerToken: listed.worker_token,
      authority: listed.authority ?? undefined,
      hasNoTls: listed.ingress.length > 0 && listed.ingress.every((url) => url.startsWith("http://")),
    };
  } catch (cause) {
    throw new Error(`${file} is not a cluster's \`cluster.json\`: ${messageOf(cause)}`, { cause });
  }
}

/** By default the path in `TIDEWATER_CLUSTER`. A program that `tidewater check` has started never gets the real cluster. */
export function named(cluster: Cluster | string = process.env.TIDEWATER_CLUSTER ?? ""): Cluster | string | undefined {
  return process.env.TIDEWATER_CHECK ?? (cluster === "" ? undefined : cluster);
}

/** With none named, it is the local cluster. */
export function find(cluster: Cluster | string | undefined): Cluster {
  const where = named(cluster);
  if (where === undefined && !existsSync(join(LOCAL_FOLDER, "cluster.json"))) {
    throw new Error(`no cluster runs in ./${LOCAL_FOLDER}. Start it, pass a folder, or set TIDEWATER_CLUSTER`);
  }
  return typeof where === "object" ? where : loadCluster(where ?? LOCAL_FOLDER);
}

export function tlsOptions({ authority }: Cluster): SecureContextOptions {
  return { minVersion: "TLSv1.3", ...(authority !== undefined && { ca: readFileSync(authority) }) };
}

export function needsTls({ authority, hasNoTls }: Cluster, host: string): boolean {
  const isLoopback = isIPv4(host) ? host.startsWith("127.") : host === "::1" || host === "localhost";
  return authority !== undefined || !(isLoopback || hasNoTls);
}

export function hostAndPort(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?([^/\]]+)\]?:(\d+)$/.exec(address) ?? [];
  if (!host || !(Number(port) > 0 && Number(port) < 65536)) throw new TypeError(`"${address}" is not \`host:port\``);
  return { host, port: Number(port) };
}
