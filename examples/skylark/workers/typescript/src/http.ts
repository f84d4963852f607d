/**
 * POSTs over keep-alive HTTP/1.1 connections, each of which carries one request at a time. No request is sent twice.
 *
 * `node:http` took three quarters of the payment worker's time, in its streams and events.
 */

import { once } from "node:events";
import { connect, type Socket } from "node:net";
import { urlToHttpOptions } from "node:url";

/** A charge that crosses with the closing of an idle connection is in doubt. Common servers wait two seconds or more. */
const IDLE_MS = 1500;
const CONNECT_MS = 4000;
const LONGEST_RESPONSE = 64 << 10;
/** All connections share it, since each read is used up at once. */
const READ_BUFFER = Buffer.allocUnsafe(16 << 10);

export interface Response {
  code: number;
  /** One character for each byte. */
  body: string;
  keepsConnection: boolean;
}

/** Gives nothing until the whole response has come, and throws at a malformed one. */
export function parseResponse(text: string, hasEnded: boolean): Response | undefined {
  const headEnd = text.indexOf("\r\n\r\n");
  if (headEnd < 0) return undefined;
  const head = text.slice(0, headEnd + 2);
  const rest = text.slice(headEnd + 4);
  const code = Number(/^HTTP\/1\.[01] (\d{3})/.exec(head)?.[1]);
  if (!code) throw new Error("the response is not HTTP/1");
  if (code < 200) return parseResponse(rest, hasEnded);
  const mayStay = head.startsWith("HTTP/1.1") && !/\r\nconnection:.*close/i.test(head);
  if (/\r\ntransfer-encoding:.*chunked/i.test(head)) {
    const chunks = joinChunks(rest);
    return chunks && { code, body: chunks.body, keepsConnection: mayStay && chunks.end === rest.length };
  }
  const length = code === 204 ? 0 : Number(/\r\ncontent-length:\s*(\d+)/i.exec(head)?.[1]);
  if (Number.isNaN(length)) return hasEnded ? { code, body: rest, keepsConnection: false } : undefined;
  if (rest.length < length) return undefined;
  return { code, body: rest.slice(0, length), keepsConnection: mayStay && length === rest.length };
}

function joinChunks(text: string): { body: string; end: number } | undefined {
  let body = "";
  for (let at = 0, lineEnd; (lineEnd = text.indexOf("\r\n", at)) >= 0;) {
    const size = parseInt(text.slice(at, lineEnd), 16);
    if (!(size >= 0)) throw new Error("a chunk of the response has no size");
    if (size === 0) {
      const trailersEnd = text.indexOf("\r\n\r\n", lineEnd);
      return trailersEnd < 0 ? undefined : { body, end: trailersEnd + 4 };
    }
    body += text.slice(lineEnd + 2, lineEnd + 2 + size);
    at = lineEnd + size + 4;
  }
  return undefined;
}

export class Connection {
  readonly #socket: Socket;
  #received = "";
  #waiter: { resolve(response: Response): void; reject(error: unknown): void } | undefined;
  #idleSince = 0;

  constructor(host: string, port: number) {
    const callback = (length: number): boolean => {
      this.#received += READ_BUFFER.toString("latin1", 0, length);
      this.#settle(false);
      return true;
    };
    // An open request's timer keeps the process alive, and an idle connection must not.
    this.#socket = connect({ host, port, noDelay: true, onread: { buffer: READ_BUFFER, callback } }).unref();
    this.#socket.on("error", (error) => this.#waiter?.reject(error));
    this.#socket.on("end", () => {
      this.#settle(true);
    });
  }

  /** Says whether it is closed. */
  closeIfStale(): boolean {
    if (performance.now() - this.#idleSince > IDLE_MS) this.#socket.destroy();
    return this.#socket.destroyed;
  }

  async opened(): Promise<this> {
    await this.#within(CONNECT_MS, once(this.#socket, "connect"));
    return this;
  }

  send(request: string, limitMs: number): Promise<Response> {
    const response = new Promise<Response>((resolve, reject) => (this.#waiter = { resolve, reject }));
    this.#socket.write(request);
    return this.#within(limitMs, response);
  }

  async #within<T>(limitMs: number, wait: Promise<T>): Promise<T> {
    const late = setTimeout(() => this.#socket.destroy(new Error("no response came in time")), limitMs);
    try {
      return await wait;
    } finally {
      clearTimeout(late);
    }
  }

  #settle(hasEnded: boolean): void {
    try {
      if (!this.#waiter) throw new Error("no request is open");
      if (this.#received.length > LONGEST_RESPONSE) throw new Error("the response is too long");
      const response = parseResponse(this.#received, hasEnded);
      if (!response && hasEnded) throw new Error("the connection closed before the response had come");
      if (!response) return;
      this.#waiter.resolve(response);
      this.#waiter = undefined;
      this.#received = "";
      this.#idleSince = performance.now();
      if (hasEnded || !response.keepsConnection) this.#socket.destroy();
    } catch (error) {
      this.#socket.destroy(error as Error);
    }
  }
}

export class HttpClient {
  readonly #host: string;
  readonly #port: number;
  readonly #headers: string;
  /** The most recently used is last, and is taken first, so that spare ones grow old and are closed. */
  #idle: Connection[] = [];

  constructor(url: URL) {
    this.#host = urlToHttpOptions(url).hostname ?? "";
    this.#port = Number(url.port || 80);
    this.#headers = `host: ${url.host}\r\ncontent-type: application/json\r\n`;
    setInterval(() => (this.#idle = this.#idle.filter((it) => !it.closeIfStale())), IDLE_MS / 2).unref();
  }

  /** One that is open as far as anyone knows, to be used at once. */
  async connection(): Promise<Connection> {
    let connection = this.#idle.pop();
    while (connection?.closeIfStale()) connection = this.#idle.pop();
    return connection ?? new Connection(this.#host, this.#port).opened();
  }

  async postJson(connection: Connection, path: string, body: string, limitMs: number): Promise<Response> {
    const head = `POST ${path} HTTP/1.1\r\n${this.#headers}content-length: ${Buffer.byteLength(body)}\r\n\r\n`;
    const response = await connection.send(head + body, limitMs);
    if (response.keepsConnection) this.#idle.push(connection);
    return response;
  }
}
