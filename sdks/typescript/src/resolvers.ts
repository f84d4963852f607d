/**
 * Finds the promise that a `resolve` function settles, so that `job.then(resolve)` shows whom a queue runs a job for.
 *
 * No hook tells that. So while the code of a run with a race of functions is running, the global `Promise` is a proxy.
 */

export const NativePromise = Promise;

const promises = new WeakMap<object, Promise<unknown>>();

type Executor = (resolve: object, reject: (reason: unknown) => void) => unknown;

const WatchedPromise: PromiseConstructor = new Proxy(NativePromise, {
  construct(target, [executor]: [Executor?], subclass) {
    if (subclass !== WatchedPromise || typeof executor !== "function") {
      return Reflect.construct(target, [executor], subclass) as object;
    }
    let settlers!: Parameters<Executor>;
    const promise = new target((...both) => (settlers = both));
    const [resolve, reject] = settlers;
    // The executor may begin the job at once.
    promises.set(resolve, promise);
    try {
      executor(resolve, reject);
    } catch (error) {
      reject(error);
    }
    return promise;
  },
  get(target, name, receiver) {
    const member: unknown = Reflect.get(target, name, receiver === WatchedPromise ? target : receiver);
    return typeof member === "function" && receiver === WatchedPromise ? (member.bind(target) as unknown) : member;
  },
});

let isWatching = false;

export function watchResolvers(isWanted: boolean): void {
  if (isWanted === isWatching || globalThis.Promise !== (isWatching ? WatchedPromise : NativePromise)) return;
  isWatching = isWanted;
  globalThis.Promise = isWanted ? WatchedPromise : NativePromise;
}

export function promiseResolvedBy(resolve: unknown): Promise<unknown> | undefined {
  return typeof resolve === "function" ? promises.get(resolve) : undefined;
}
