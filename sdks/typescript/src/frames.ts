/** Frames on a socket: a length, an id and one JSON array. Writes are batched. */

import type { Socket } from "node:net";

import { type Json, parse, stringify } from "./json.js";
import { atRest } from "./rest.js";

const LARGEST_FRAME = 64 << 20;
const HEAD = 8;
const CHUNK = 64 << 10;
// Past this many frames the node may as well begin on them, while the worker does the rest.
const BATCH = 32;

export class FrameTooLarge extends RangeError {}

export class FrameReader {
  #chunks: Buffer[] = [];
  #length = 0;
  #needed = HEAD;

  /** Throws at a malformed frame. It copies what it keeps of the chunk. */
  read(chunk: Buffer, receive: (id: number, message: Json[]) => void): void {
    this.#length += chunk.length;
    // Joining the pieces only once they are all here keeps a large frame from being copied at each read.
    if (this.#length < this.#needed) {
      this.#chunks.push(Buffer.from(chunk));
      return;
    }
    const data = this.#chunks.length ? Buffer.concat([...this.#chunks, chunk]) : chunk;
    let at = 0;
    for (this.#needed = HEAD; data.length - at >= HEAD; this.#needed = HEAD) {
      const length = data.readUInt32LE(at);
      if (length > LARGEST_FRAME) throw new FrameTooLarge(`a frame has ${length} bytes`);
      this.#needed += length;
      if (data.length - at < this.#needed) break;
      const message = parse(data.toString("utf8", at + HEAD, at + this.#needed));
      if (!Array.isArray(message)) throw new TypeError("a frame is not an array");
      receive(data.readUInt32LE(at + 4), message);
      at += this.#needed;
    }
    this.#length = data.length - at;
    this.#chunks = this.#length ? [Buffer.from(data.subarray(at))] : [];
  }
}

export class FrameWriter {
  readonly #socket: Socket;
  #buffer = Buffer.alloc(0);
  #start = 0;
  #end = 0;
  #count = 0;

  constructor(socket: Socket) {
    this.#socket = socket;
  }

  send(id: number, message: unknown): void {
    const body = stringify(message);
    // A character takes three bytes at most, which spares measuring a body that surely fits.
    if (this.#end + HEAD + 3 * body.length > this.#buffer.length) {
      const length = Buffer.byteLength(body);
      if (length > LARGEST_FRAME) throw new FrameTooLarge(`a message to the node would have ${length} bytes`);
      this.flush();
      this.#buffer = Buffer.allocUnsafe(Math.max(CHUNK, HEAD + length));
      this.#start = this.#end = 0;
    }
    const length = this.#buffer.write(body, this.#end + HEAD);
    this.#buffer.writeUInt32LE(length, this.#end);
    this.#buffer.writeUInt32LE(id, this.#end + 4);
    this.#end += HEAD + length;
    if (++this.#count === 1) atRest(this.flush);
    else if (this.#count >= BATCH) this.flush();
  }

  readonly flush = (): void => {
    if (this.#count && this.#socket.writable) this.#socket.write(this.#buffer.subarray(this.#start, this.#end));
    this.#start = this.#end;
    this.#count = 0;
  };
}
