/**
 * Lets any number of waits for runs share a few connections.
 *
 * A few waits are held open by the ingress, each on its own connection, since that is quickest. The others are sent in
 * batches to `/v1/waits`, whose answer has a line for each run as soon as there is news of it.
 */

/** `ready` means that the run's own route has a final answer. */
export type News = "running" | "ready" | "unknown" | Error;
/** Gives what holds for the runs that got no line. */
type Send = (workflow: string, ids: string, hearLine: (line: string) => void, signal: AbortSignal) => Promise<News>;

interface Wait {
  /** `undefined` once its caller has given up. */
  tell: ((news: News) => void) | undefined;
  leaveBatch?: () => void;
}
type Batch = Map<string, Wait[]>;

/** A start may be held open while fewer requests than the first are. So long waits leave it a place. */
export const [MOST_HELD_STARTS, MOST_HELD_WAITS] = [96, 16];
const [MOST_IDS, MOST_BYTES] = [1000, 60_000];
// A batch gathers for longer the more are open. One lasts five seconds, so about fourteen are open at most.
const [FIRST_LINGER_MS, LINGER_GROWTH, LONGEST_LINGER_MS] = [1, 1.5, 500];

function* batchesOf(waits: Batch): Generator<Batch> {
  let [batch, bytes] = [new Map() as Batch, 0];
  for (const [id, all] of waits) {
    const [open, ownBytes] = [all.filter((it) => it.tell), Buffer.byteLength(JSON.stringify(id)) + 1];
    if (batch.size === MOST_IDS || (batch.size && bytes + ownBytes > MOST_BYTES)) {
      yield batch;
      [batch, bytes] = [new Map() as Batch, 0];
    }
    if (open.length) batch.set(id, open);
    bytes += ownBytes;
  }
  if (batch.size) yield batch;
}

export class Waits {
  #held = 0;
  #openBatches = 0;
  readonly #gathering = new Map<string, Batch>();

  constructor(private readonly send: Send) {}

  /** Tells the request whether the ingress may hold it open. */
  async withPlace<T>(mostHeld: number, request: (isHeld: boolean) => Promise<T>): Promise<T> {
    if (this.#held >= mostHeld) return request(false);
    this.#held++;
    return request(true).finally(() => this.#held--);
  }

  async ask(workflow: string, id: string, signal: AbortSignal | undefined): Promise<News> {
    signal?.throwIfAborted();
    if (this.#gathering.size === 0) {
      setTimeout(this.#sendGathered, Math.min(FIRST_LINGER_MS * LINGER_GROWTH ** this.#openBatches, LONGEST_LINGER_MS));
    }
    const wait: Wait = { tell: undefined };
    const batch = this.#gathering.get(workflow) ?? (new Map() as Batch);
    const waits = batch.get(id) ?? [];
    waits.push(wait);
    this.#gathering.set(workflow, batch.set(id, waits));
    const giveUp = (): void => {
      wait.tell?.("unknown");
      wait.tell = undefined;
      wait.leaveBatch?.();
    };
    signal?.addEventListener("abort", giveUp);
    const news = await new Promise<News>((resolve) => (wait.tell = resolve));
    signal?.removeEventListener("abort", giveUp);
    signal?.throwIfAborted();
    return news;
  }

  readonly #sendGathered = (): void => {
    for (const [workflow, waits] of this.#gathering) {
      for (const batch of batchesOf(waits)) void this.#sendBatch(workflow, batch);
    }
    this.#gathering.clear();
  };

  /** A batch that nobody waits for any more is aborted, so that it does not keep the process alive. */
  async #sendBatch(workflow: string, batch: Batch): Promise<void> {
    const aborter = new AbortController();
    const tell = (id: string, news: News): void => {
      for (const wait of batch.get(id) ?? []) wait.tell?.(news);
      batch.delete(id);
    };
    const hearLine = (line: string): void => {
      const { id, status } = JSON.parse(line) as { id: string; status: News };
      tell(id, status);
    };
    for (const [id, waits] of batch) {
      const leaveBatch = (): void => {
        if (waits.every((it) => !it.tell)) batch.delete(id);
        if (batch.size === 0) aborter.abort();
      };
      for (const wait of waits) wait.leaveBatch = leaveBatch;
    }
    this.#openBatches++;
    const rest = await this.send(workflow, JSON.stringify([...batch.keys()]), hearLine, aborter.signal);
    this.#openBatches--;
    for (const id of batch.keys()) tell(id, rest);
  }
}
