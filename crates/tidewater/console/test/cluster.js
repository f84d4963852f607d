// A Skylark cluster for the console to look at.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { tmpdir } from "node:os";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

export async function eventually(what, check) {
  for (const began = Date.now(); Date.now() - began < 120_000; await sleep(200)) {
    const found = await check();
    if (found) return found;
  }
  throw new Error(`gave up waiting until ${what}`);
}

export class Cluster {
  #dir = mkdtempSync(`${existsSync("/dev/shm") ? "/dev/shm" : tmpdir()}/console-test-`);
  #processes = [];

  get dir() {
    return this.#dir;
  }

  get info() {
    return JSON.parse(readFileSync(`${this.#dir}/cluster.json`));
  }

  run(...words) {
    const stdio = ["ignore", "ignore", "inherit"];
    this.#processes.unshift(spawn(process.env.SKYLARK, [...words, `--dir=${this.#dir}`], { stdio }));
  }

  async up(...flags) {
    this.run("up", ...flags);
    await eventually("the cluster is up", () => existsSync(`${this.#dir}/cluster.json`));
  }

  async get(path) {
    const { ingress, token, authority } = this.info;
    const options = { headers: { authorization: `Bearer ${token}` }, ca: authority && readFileSync(authority) };
    const [response] = await once((authority ? https : http).get(ingress[0] + path, options), "response");
    return json(response);
  }

  /** Kills all its replicas at once, and waits until it is whole again. */
  async crash(name) {
    const status = async () => (await this.get("/v1/cluster")).shards.find((shard) => shard.name === name);
    const { replicas, incarnation } = await status();
    this.signal(replicas, "SIGKILL");
    await eventually("the shard recovers", () => status().then((it) => it.caught_up && it.incarnation > incarnation));
  }

  signal(names, signal) {
    this.info.nodes.filter((node) => names.includes(node.name)).forEach((node) => process.kill(node.pid, signal));
  }

  async rebalance() {
    this.run("rebalance");
    await once(this.#processes[0], "exit");
  }

  /** Does not wait for the nodes' open calls. */
  async kill() {
    // `up` removes this file as it stops.
    const nodes = existsSync(`${this.#dir}/cluster.json`) ? this.info.nodes : [];
    const stopped = this.stop();
    await Promise.allSettled(nodes.map(async (node) => process.kill(node.pid, "SIGKILL")));
    await stopped;
  }

  async stop() {
    for (const child of this.#processes) {
      if (child.kill()) await once(child, "exit");
    }
    rmSync(this.#dir, { recursive: true });
  }
}
