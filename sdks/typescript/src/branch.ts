/** The functions that are sides of a race, and which promises belong to them. */

import { type Context, followsJob } from "./context.js";
import type { Run } from "./run.js";
import type { Task } from "./task.js";

/** A side of a race, with all that it sets off. The workflow's own function is the root, which never loses. */
export class Branch {
  /** The commands of this branch and of those inside it. */
  readonly #tasks: Task<unknown>[] = [];
  #parent: Branch | undefined;
  #hasLost = false;
  /** The contexts that this branch's code has made, oldest first. */
  readonly #contexts: Context[] = [];
  /** The promises of this branch that other code awaits, each with that code's branch. */
  readonly #awaited: [Context, Branch][] = [];
  readonly #stopped: (() => void)[] = [];

  constructor(
    readonly run: Run,
    parent?: Branch,
  ) {
    this.#parent = parent;
  }

  get hasLost(): boolean {
    return this.#hasLost || (this.#parent?.hasLost ?? false);
  }

  /** A loser is not resumed, unless other code waits for a promise of its, as through a shared lock or a memo. */
  get isStopped(): boolean {
    return this.hasLost && !this.#isAwaited() && this.run.separatesBranches();
  }

  #isAwaited(): boolean {
    return this.#awaited.some(([context, by]) => !context.isSettled && !by.hasLost);
  }

  /** Settles once other code waits for this stopped branch. */
  whenAwaited(): Promise<void> {
    return new Promise((resolve) => this.#stopped.push(resolve));
  }

  noteAwaited(context: Context, by: Branch): void {
    if (context.isSettled || this.contains(by) || by.hasLost) return;
    this.#awaited.push([context, by]);
    for (const resume of this.#stopped.splice(0)) resume();
    this.#parent?.noteAwaited(context, by);
  }

  contains(other: Branch | undefined): boolean {
    return !this.#parent || (other !== undefined && (other === this || this.contains(other.#parent)));
  }

  addContext(context: Context): void {
    if (this.#parent) this.#contexts.push(context);
  }

  addTask(task: Task<unknown>): void {
    if (!this.#parent) return;
    this.#tasks.push(task);
    this.#parent.addTask(task);
  }

  lose(): void {
    this.#handOverJobs();
    this.#hasLost = true;
    for (const task of this.#tasks.splice(0)) {
      const heir = task.wantedBy;
      if (heir && this.run.separatesBranches()) heir.addTask(task);
      else task.giveUp?.(false);
    }
  }

  /**
   * A queue, such as a limiter's, starts each job from the end of the last, and so in that job's branch. Such a job goes
   * to the branch that waits for it, with all that the queue has set off since.
   *
   * A job that no other's end has started is the side's own, even if the side has resolved another's promise with it.
   * So is one whose promise was made before the side began, since a queue would have run that job first.
   */
  #handOverJobs(): void {
    const heirs = new Map<Context | undefined, Branch>();
    const { origin: start, serial: began = 0 } = this.#contexts[0] ?? {};
    for (const context of this.#contexts.splice(0)) {
      const { adopter, origin, owner } = context;
      const isQueued = origin !== undefined && origin !== start && followsJob(origin) && !origin.hasBegunOwnJob;
      context.followsJob ||= isQueued;
      const waiter = adopter && isQueued && adopter.serial > began ? adopter.owner : undefined;
      if (waiter && !waiter.hasLost && this.run.separatesBranches()) heirs.set(origin, waiter);
      const heir = heirs.get(origin);
      if (!heir) continue;
      heirs.set(context, heir);
      heir.addContext(context);
      if (owner === this) context.owner = heir;
      else owner.#parent = heir;
    }
  }
}
