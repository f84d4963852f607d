/** Questions: messages from a client to a running workflow, which replies or refuses. */

import { messageOf, shorten } from "./failure.js";
import type { Json } from "./json.js";
import type { Run } from "./run.js";
import { type Schema, write } from "./schema.js";

/** A kind of question that clients can ask a running workflow. */
export interface Question<T, Reply> {
  readonly kind: "question";
  readonly name: string;
  readonly value: Schema<T> | undefined;
  readonly reply: Schema<Reply> | undefined;
}

/** For callers whom no compiler checks. */
export function checkQuestion(question: { kind?: string } | undefined): void {
  if (question?.kind !== "question") {
    throw new TypeError("this is no question. Declare one as `question(name, { value, reply })`");
  }
}

/** A question that the workflow has taken. Its client waits until the workflow replies, refuses or ends. */
export class Asked<T, Reply> {
  readonly #run: Run;
  readonly #question: Question<T, Reply>;
  readonly #number: number;
  #isAnswered = false;

  /** @internal */
  constructor(
    run: Run,
    question: Question<T, Reply>,
    number: number,
    /** What the client sent. */
    readonly value: T,
  ) {
    this.#run = run;
    this.#question = question;
    this.#number = number;
  }

  /** Gives the client this reply, once all that led to it is durable. */
  reply(reply: Reply): void {
    this.#answer("reply", write(this.#question.reply, reply));
  }

  /**
   * Tells the client no, and why. The run goes on.
   *
   * The client takes it that nothing has changed. So refuse before any step has changed something, or after its undo.
   */
  refuse(reason: string | Error): void {
    this.#answer("refuse", shorten(typeof reason === "string" ? reason : messageOf(reason)));
  }

  #answer(kind: string, content: Json): void {
    if (this.#run.hasLost) return;
    if (this.#isAnswered) {
      throw new Error(`this \`${this.#question.name}\` has its answer already. Call \`reply\` or \`refuse\` once`);
    }
    this.#isAnswered = true;
    this.#run.command([kind, this.#number, content]);
  }
}
