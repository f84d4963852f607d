import type { Timeline } from "./reports.js";

export function draw(timeline: Timeline): void;
