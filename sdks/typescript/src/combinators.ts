/** Makes `Promise.all`, `allSettled`, `any` and `race` hold their members' results until the code takes the whole. */

import {
  addResults,
  contextOf,
  currentContext,
  followsJob,
  type Results,
  resultsIn,
  resultsReceived,
} from "./context.js";
import { holding, PlainPromise, Task, taskBehind } from "./task.js";

/** Something that makes a task when it is awaited, as a chain does. */
export const TASK_OF: unique symbol = Symbol("task of");

type Member = Promise<unknown>;
type EndsEarly = (hasSucceeded: boolean) => boolean;

/** Whether a member with this outcome settles the whole, which then discards the other members. */
const ENDS_EARLY: Record<string, EndsEarly> = {
  all: (hasSucceeded) => !hasSucceeded,
  allSettled: () => false,
  any: (hasSucceeded) => hasSucceeded,
  race: () => true,
};

function promiseOf(value: unknown): Member {
  if (value instanceof Task) return value;
  const isChain = typeof value === "object" && value !== null && TASK_OF in value;
  return isChain ? (value[TASK_OF] as () => Task<unknown>)() : holding(() => Promise.resolve(value));
}

function resultsOf(members: Member[]): Results {
  return members.reduce((results, member) => results | resultsIn(member), 0n);
}

function combine(members: Member[], native: (held: Member[]) => Member, endsEarly: EndsEarly): Task<unknown> {
  let decisive: Member | undefined;
  const hold = (member: Member): Member => {
    const held = member instanceof Task ? member.held() : member;
    const note = (hasSucceeded: boolean) => (): void => {
      if (endsEarly(hasSucceeded)) decisive ??= member;
    };
    held.then(note(true), note(false));
    return held;
  };
  const whole = holding(() => native(members.map(hold)));
  const [combined, before] = [new Task(), resultsReceived()];
  return combined.follow(whole, () => {
    const passedOn = decisive ? [decisive] : members;
    addResults(combined, resultsOf(passedOn));
    const context = contextOf(combined);
    if (context) context.followsJob = passedOn.flatMap((member) => contextOf(member) ?? []).some(followsJob);
    if (context && decisive) {
      // A job that a queue starts from the end of another inherits that one's results, though its code never had them.
      const kept = before | context.owner.run.sharedResults | (taskBehind(decisive) ? resultsIn(decisive) : 0n);
      context.discarded = resultsOf(members.filter((member) => member !== decisive)) & ~kept;
    }
    return passedOn.flatMap((member) => taskBehind(member) ?? []);
  });
}

/** A task cannot tell a native combinator from an `await`. The wrappers do as those do outside a workflow's code. */
export function wrapCombinators(): void {
  // `Promise.resolve` gives a plain promise back as it is, and so reads nothing.
  const resolve = Reflect.get(Promise, "resolve") as (this: unknown, value: unknown) => Member;
  Reflect.set(Promise, "resolve", function (this: unknown, value: unknown): Member {
    const source = currentContext() && this === Promise && value instanceof PlainPromise && taskBehind(value);
    return source && !source.revocation ? holding(() => resolve.call(this, value)) : resolve.call(this, value);
  });
  for (const [name, endsEarly] of Object.entries(ENDS_EARLY)) {
    const native = Reflect.get(Promise, name) as (this: unknown, values: unknown) => Member;
    Reflect.set(Promise, name, function (this: unknown, values: Iterable<unknown>): Member {
      if (!currentContext() || !(Symbol.iterator in (Object(values) as object))) return native.call(this, values);
      return combine(Array.from(values, promiseOf), (held) => native.call(this, held), endsEarly);
    });
  }
}
