/**
 * A stand-in node that loads one worker over loopback, checks every reply, and prints what the worker managed.
 *
 *     node build/bench/stand-in.js COMMAND...
 *
 * It reads the worker's CPU time from /proc, so it needs Linux.
 */

import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";

const SECONDS = 3;
const KINDS = ["step", "workflow", "plain step"] as const;

type Kind = (typeof KINDS)[number];

/** Requests that are sent in turn under one id, each with a text that its reply must hold. */
type Exchange = [request: string, expected: string][];

function exchangesOf(number: number): Record<Kind, Exchange> {
  const flight = `f${number % 7}`;
  const order = { traveler: `t${number}`, card: `c${number}`, flight, seats: 2, hotel: "h3", car: "d7", points: 100 };
  const [id, seats, time] = [`k${number}`, [number + 1, number + 2], 1_800_000_000_000];
  const hints = { rows: { flights: [{ capacity: 100_000, price: 21_900 }] }, pools: { seats } };
  const booking = { seats, amount: 61_200, booking: `X${number}` };
  const json = JSON.stringify;
  const trip = { checkout: { id, order }, seats, price: 21_900 };
  const start = ["start", "bench/checkout", id, randomBytes(16).toString("hex"), order, [], [[time, false, []]]];
  return {
    step: [
      [
        json(["step", "bench/hold", flight, `2.1.${number}/1`, hints, { id, order }]),
        `${json(seats)}]],${json(trip)}]`,
      ],
    ],
    "plain step": [[json(["call", "bench/price", id, [order, 21_900], 60_000, `2-1-${number}-1`]), '["answer",43800]']],
    workflow: [
      [json(start), `["decision",[[["chain",1,0,${json({ id, order })},`],
      [json(["activate", [time + 9, false, [[1, true, booking]]]]), json(["decision", [[["return", booking]]]])],
    ],
  };
}

function frame(id: number, text: string): Buffer {
  const bytes = Buffer.from(`12345678${text}`);
  bytes.writeUInt32LE(bytes.length - 8);
  bytes.writeUInt32LE(id, 4);
  return bytes;
}

const server = createServer({ noDelay: true }).listen(0, "127.0.0.1");
await once(server, "listening");
const folder = mkdtempSync(join(tmpdir(), "tidewater-"));
const address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
writeFileSync(join(folder, "cluster.json"), JSON.stringify({ ingress: [], token: "t", worker_addresses: [address] }));
const [program = "", ...parameters] = process.argv.slice(2);
const worker = spawn(program, parameters, { env: { ...process.env, TIDEWATER_CLUSTER: folder }, stdio: "inherit" });
process.on("exit", () => {
  worker.kill("SIGKILL");
  rmSync(folder, { recursive: true });
});

async function welcome(): Promise<Socket> {
  const [socket] = (await once(server, "connection")) as [Socket];
  socket.write(frame(0, '["welcome",{"version":1}]'));
  return socket;
}
const seed = (await welcome()).resume();
seed.write(frame(0, JSON.stringify(["endpoints", [{ name: "m0/0", address }]])));
setInterval(() => seed.write(frame(0, '["ping",0]')), 1000);
const socket = await welcome();

let onReply: (id: number, body: Buffer) => Buffer | undefined;
let partial: Buffer = Buffer.alloc(0);
socket.on("data", (chunk: Buffer) => {
  const data = partial.length ? Buffer.concat([partial, chunk]) : chunk;
  const out: Buffer[] = [];
  let at = 0;
  for (let end; at + 8 <= data.length && (end = at + 8 + data.readUInt32LE(at)) <= data.length; at = end) {
    const id = data.readUInt32LE(at + 4);
    const next = id === 0 ? undefined : onReply(id, data.subarray(at + 8, end));
    if (next) out.push(next);
  }
  partial = data.subarray(at);
  if (out.length) socket.write(Buffer.concat(out));
});

function workerSeconds(): number {
  const fields =
    readFileSync(`/proc/${worker.pid ?? 0}/stat`, "utf8")
      .split(") ")[1]
      ?.split(" ") ?? [];
  return (Number(fields[11]) + Number(fields[12])) / 100;
}

/** Keeps `window` exchanges open. */
async function load(kind: Kind, window: number, seconds: number): Promise<string> {
  const slots = Array.from({ length: window }, (_, index) => ({
    turns: exchangesOf(index)[kind].map(
      ([request, expected]) => [frame(index + 1, request), Buffer.from(expected)] as const,
    ),
    turn: 0,
    began: performance.now(),
  }));
  const [latencies, began, cpuBefore] = [[] as number[], performance.now(), workerSeconds()];
  await new Promise<void>((resolve) => {
    let open = window;
    onReply = (id, body) => {
      const slot = slots[id - 1];
      if (!slot || !body.includes(slot.turns[slot.turn]?.[1] ?? "?"))
        throw new Error(`a wrong reply: ${body.toString()}`);
      slot.turn = (slot.turn + 1) % slot.turns.length;
      if (slot.turn === 0) {
        const now = performance.now();
        latencies.push(now - slot.began);
        slot.began = now;
        if (now - began > 1000 * seconds) {
          if (--open === 0) resolve();
          return undefined;
        }
      }
      return slot.turns[slot.turn]?.[0];
    };
    socket.write(Buffer.concat(slots.flatMap(({ turns }) => turns.slice(0, 1).map(([request]) => request))));
  });
  const rate = Math.round((1000 * latencies.length) / (performance.now() - began));
  const cpu = ((1e6 * (workerSeconds() - cpuBefore)) / latencies.length).toFixed(1);
  const sorted = Float64Array.from(latencies).sort();
  const [p50, p99] = [0.5, 0.99].map((share) => Math.round(1000 * (sorted[Math.floor(share * sorted.length)] ?? 0)));
  return `${kind}s, ${window} at once: ${rate}/s, ${cpu} µs of CPU each, p50 ${p50 ?? 0} µs, p99 ${p99 ?? 0} µs`;
}

for (const kind of KINDS) {
  await load(kind, 256, 1);
  console.log(await load(kind, 1, SECONDS));
  console.log(await load(kind, 256, SECONDS));
}
process.exit();
