/** A client's connections: how they are made, how many are begun at once, and how one is given up. */

import https from "node:https";
import net from "node:net";
import tls from "node:tls";

// A burst is sent this many at a time, or the process would be too busy to hear that an ingress is alive. A request
// makes way for the next once it is answered, or has waited so long.
const MOST_BEGINNING = 64;
const BEGINNING_MS = 100;

/** Node can reset only a TCP socket, and does not show the one under a TLS socket that it has made. */
const underlying = new WeakMap<net.Socket, net.Socket>();

export function secureAgent(settings: tls.SecureContextOptions): https.Agent {
  const createConnection = (options: tls.ConnectionOptions & net.TcpNetConnectOpts): net.Socket => {
    const socket = net.connect(options);
    const secure = tls.connect({ ...options, socket });
    underlying.set(secure, socket);
    return secure;
  };
  const agent = new https.Agent({ keepAlive: true, secureContext: tls.createSecureContext(settings) });
  return Object.assign(agent, { createConnection });
}

/** After a plain close, the kernel would go on sending a request that no ingress has had yet. */
export function reset(socket: net.Socket | null): void {
  const tcp = socket && (underlying.get(socket) ?? socket);
  if (tcp && !tcp.connecting && !tcp.destroyed) tcp.resetAndDestroy();
}

export class Turns {
  #free = MOST_BEGINNING;
  readonly #waiting: (() => void)[] = [];

  async take<T>(request: () => Promise<T>): Promise<T> {
    if (this.#free-- <= 0) await new Promise<void>((resolve) => this.#waiting.push(resolve));
    let isOver = false;
    const end = (): void => {
      clearTimeout(timer);
      if (isOver) return;
      isOver = true;
      this.#free++;
      this.#waiting.shift()?.();
    };
    const timer = setTimeout(end, BEGINNING_MS);
    return request().finally(end);
  }
}
