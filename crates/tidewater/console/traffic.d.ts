import type { Stages } from "./reports.js";

/** It lasts from `from` to `at`, in seconds, the rates are for a second, and the percentiles are in milliseconds. */
export type Sample = { from: number; at: number; rate: number; failed: number; p50?: number; p99?: number };

export const SPAN_SECONDS: number;
export function showTraffic(workflow: string, traffic: { samples: Sample[]; current?: Sample; now: number }): void;
export function quantile(buckets: number[], share: number, boundsMs: number[]): number | undefined;
export function showStages(stages: Stages): void;
