import type { Graph } from "./reports.js";

export function draw(graph: Graph, services: string[]): void;
