/**
 * Looks up a node's name for a worker. Node does that in its one pool of four threads, which the application's hashing,
 * compression and files can fill. So a look-up that is slow is also made by a short-lived process, which has its own.
 */

import { execFile } from "node:child_process";
import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";
import { basename } from "node:path";
import { promisify } from "node:util";

const SLOW_MS = 250;
const LONGEST_MS = 10_000;
const SCRIPT = "dns.promises.lookup(process.argv[1], { all: true }).then((all) => console.log(JSON.stringify(all)))";

/** By name. All of a node's endpoints are dialled at once. */
const inOtherProcesses = new Map<string, Promise<LookupAddress[]>>();

function lookUpInOtherProcess(host: string): Promise<LookupAddress[]> {
  const begin = async (): Promise<LookupAddress[]> => {
    // A program that is bundled with Node would start itself again.
    if (!basename(process.execPath).startsWith("node")) throw new Error("this program is not Node");
    const options = { env: { ...process.env, NODE_OPTIONS: "" }, timeout: LONGEST_MS };
    const { stdout } = await promisify(execFile)(process.execPath, ["--eval", SCRIPT, "--", host], options);
    return JSON.parse(stdout) as LookupAddress[];
  };
  const found = inOtherProcesses.get(host) ?? begin().finally(() => inOtherProcesses.delete(host));
  inOtherProcesses.set(host, found);
  return found;
}

export const lookup: LookupFunction = (host, options, callback) => {
  let isAnswered = false;
  const answer: typeof callback = (...outcome) => {
    clearTimeout(slow);
    if (!isAnswered) callback(...outcome);
    isAnswered = true;
  };
  const take = (all: LookupAddress[]): void => {
    if (options.all) answer(null, all);
    else if (all[0]) answer(null, all[0].address, all[0].family);
  };
  const slow = setTimeout(() => void lookUpInOtherProcess(host).then(take, () => undefined), SLOW_MS).unref();
  dns.lookup(host, options, answer);
};
