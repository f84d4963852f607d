import type { Stages } from "./reports.js";

/** It lasts from `from` to `at`, in seconds, the rates are for a second, and the percentiles are in milliseconds. */
export type Sample = {
  from: number;
  at: number;
  rate: number;
  failed: number;
  p50?: number;
  p99?: number;
  /** The percentiles in words. */
  waits?: { p50: string; p99: string } | undefined;
};

export const SPAN_SECONDS: number;
export function showTraffic(workflow: string, traffic: { samples: Sample[]; current?: Sample; now: number }): void;
export function quantile(buckets: number[], share: number, boundsMs: number[]): number | undefined;
export function describeWait(ms: number, boundsMs: number[]): string;
export function showStages(stages: Stages): void;
