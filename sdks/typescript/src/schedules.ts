/** What a client says and is told of a schedule. `docs/coding/schedules.md` describes the rules. */

import type { Json } from "./json.js";

/** When a schedule starts runs. */
export interface ScheduleSettings {
  /** Minute, hour, day, month and day of the week, with seconds in front if there are six. */
  cron: string;
  /** A name from the IANA database. By default `UTC`. */
  timeZone?: string;
  /** What to do at a time when the last run has not ended. By default `skip`. */
  overlap?: "skip" | "queue" | "cancel" | "allow";
  /** Which to run of the times that could not be kept to within a minute. By default `latest`. */
  missed?: "latest" | "all" | "skip";
}

/** A schedule, and what it has done. */
export interface Schedule extends Required<ScheduleSettings> {
  workflow: string;
  id: string;
  input: Json;
  paused: boolean;
  nextTimes: Date[];
  /** The ids of the runs that wait for an earlier one's end. */
  queuedRuns: string[];
  /** The ids of the last ten runs, newest first. */
  recentRuns: string[];
  runsStarted: number;
  timesSkipped: number;
  timesMissed: number;
}

type WireSchedule = Pick<Schedule, "workflow" | "id" | "cron" | "input" | "overlap" | "missed" | "paused"> &
  Record<"next_times" | "queued_runs" | "recent_runs", string[]> &
  Record<"runs_started" | "times_skipped" | "times_missed", number> & { time_zone: string };

export function scheduleOf(answer: unknown): Schedule {
  const { workflow, id, cron, input, overlap, missed, paused, ...rest } = answer as WireSchedule;
  return {
    ...{ workflow, id, cron, input, overlap, missed, paused },
    timeZone: rest.time_zone,
    nextTimes: rest.next_times.map((time) => new Date(time)),
    queuedRuns: rest.queued_runs,
    recentRuns: rest.recent_runs,
    runsStarted: rest.runs_started,
    timesSkipped: rest.times_skipped,
    timesMissed: rest.times_missed,
  };
}
