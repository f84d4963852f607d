/** Puts mocks in the place of steps' code, and refuses any that could not take effect. */

import { attemptWith, type PlainStep } from "./plain.js";
import { type Definition, Service, type Step } from "./service.js";
import type { Code } from "./signatures.js";

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- A step of any arguments must fit.
export type Mockable = Step<never, unknown> | PlainStep<any, unknown>;

type Callable = (...parameters: never[]) => unknown;

/** It is called as the step's own function is. An at-most-once effect needs both of its functions. */
export type Mock = Callable | { call: Callable; resolve: Callable };

type Parts = Partial<Record<"call" | "resolve" | "code", Code>>;

export function declaredIn(step: Mockable): Step<never, unknown> {
  const declared = (typeof step === "function" ? step.declared : step) as Partial<Step<never, unknown>> | undefined;
  if (declared?.kind === "step") return declared as Step<never, unknown>;
  throw new TypeError("this is no step. Name what `step`, `handler`, `idempotent` or `atMostOnce` has returned");
}

/** Services for the mocked steps that no service here holds, as when they are another program's. */
export function standIns(services: readonly Service[], steps: Iterable<Mockable>): Service[] {
  const made = new Map<string, Service>();
  for (const step of steps) {
    const { service, name, input, output, isOwn } = declaredIn(step);
    if (isOwn || services.some((it) => it.name === service)) continue;
    const holder = made.get(service) ?? new Service(service, undefined);
    const shortName = name.slice(service.length + 1);
    if (typeof step === "function") holder.step(shortName, { input: input as never, output }, () => null);
    else holder.idempotent(shortName, { input, output, call: () => null });
    made.set(service, holder);
  }
  return [...made.values()];
}

/** Those of one test's services. */
export class Mocks {
  readonly current = new Map<string, Parts>();
  readonly #definitions: Map<string, Definition>;

  constructor(services: readonly Service[], mocks: Iterable<readonly [Mockable, Mock]>) {
    this.#definitions = new Map(services.flatMap((it) => [...it.definitions]));
    for (const [step, mock] of mocks) this.current.set(...this.checked(step, mock));
  }

  /** Gives the step's name, and the code for each part of it that the mock replaces. */
  checked(step: Mockable, mock: Mock): [string, Parts] {
    const { name, isOwn } = declaredIn(step);
    const definition = this.#definitions.get(name);
    if (!definition || definition.section === "workflows") {
      const advice = isOwn ? "Pass its service too" : "Give it in `mocks`";
      throw new TypeError(
        `a mock of \`${name}\` could not take effect, since no service here has that step. ${advice}`,
      );
    }
    if (definition.resolve) {
      const { call, resolve } = Object(mock) as Parts;
      if (typeof mock === "object" && typeof call === "function" && typeof resolve === "function") {
        return [name, { call, resolve }];
      }
      throw new TypeError(`the real \`resolve\` of \`${name}\` would run after a crash. Give \`{ call, resolve }\``);
    }
    if (typeof mock !== "function")
      throw new TypeError(`the mock of \`${name}\` must be a function, such as \`() => 1\``);
    const code = mock as Code;
    return [name, definition.call ? { call: definition.isPlain ? attemptWith(code) : code } : { code }];
  }

  wrap(definition: Definition): Definition {
    if (definition.section === "workflows") return definition;
    const parts = (["call", "resolve", "code"] as const).flatMap((part) => {
      const own = definition[part];
      const run: Code = (...parameters) => (this.current.get(definition.name)?.[part] ?? own)?.(...parameters);
      return own ? [[part, run] as const] : [];
    });
    return { ...definition, ...Object.fromEntries(parts) };
  }
}
