/**
 * Decides which answers end a request.
 *
 * Only the cluster's own can. And a refusal speaks only of its own try: a token may have been revoked, or a workflow
 * withdrawn, since an earlier try acted.
 */

export const ANSWER_HEADER = "tidewater-answer";
/** On the 503 of a node that is starting or cut off. Another ingress may do better at once. */
export const ELSEWHERE_HEADER = "tidewater-elsewhere";

/** A `change` has an aim, which its refusal voids. `await-started` is a wait for a run that this call has started. */
export type Purpose = "read" | "start" | "signal-with-start" | "change" | "await-started";

const FINAL_AFTER_ANY_TRY = { start: [409], "signal-with-start": [409, 422], change: [404, 409, 422] };

/** Whether the cluster's refusal with this status shows that no try has changed anything. */
export function isSettledBy(purpose: Purpose, status: number, mayHaveActed: boolean): boolean {
  if (purpose === "read") return true;
  if (purpose === "await-started" || status >= 500) return false;
  return !mayHaveActed || FINAL_AFTER_ANY_TRY[purpose].includes(status);
}

/** Whether this error shows that no connection was made. */
export function wasNotSent(error: unknown): boolean {
  if (error instanceof AggregateError) return error.errors.every(wasNotSent);
  return error instanceof Error && ["connect", "getaddrinfo"].includes((error as NodeJS.ErrnoException).syscall ?? "");
}
