# A try that a client had given up undid a later change of a schedule

**Partly mended.** Lost data.

## How it showed

[An independent test of the SDKs' clients](../finds/clients-under-storms.md) found it. A machine froze with a `putSchedule` unread, and never got the client's reset. The client went to the next ingress, and then put another input or deleted the schedule.
When the machine woke, the old input was back, or the deleted schedule.

The same report suspected tokens, and rightly. A late `tokens revoke` revoked the token that was made next. A late `tokens create` made a token that nobody had.

## Cause

A change is a compare-and-set, but the ingress read the version, and only when it got to the request. So a late try read the newest version, and won. [The client's aim](unheard-hang-up.md) covered only orders to runs and drains.

## Fix

These routes now heed `Tidewater-Aim` too. The clients of all three SDKs, the commands and the console already sent it with every request, so they needed nothing new.

| request | its aim | why |
|---|---|---|
| `put`, `delete`, `pause`, `resume` | the schedule's version | Every confirmed change raises it, even one that changes nothing, and the write compares it again. |
| `trigger` | the schedule's life | Within a life its id makes it count once. The version would make it wait for every other change. |
| `tokens revoke` | the ids that it would revoke | Other clients' tokens then cannot hold it up. |
| `tokens create` | the layout's version | The client's tokens were tried first. But revoked ones are dropped, so an old aim became good again. |

No record or message has changed. A client of `6fd6bd7e` sends no aim, and an ingress of that release ignores it. Both work as they did.

A command now fetches up to 256 aims from one ingress, where it fetched 8. Otherwise many `tokens create` at once, which the ingress used to repeat by itself, could fail.

## Test

`sdks/conformance/cases/test_late_changes.py`. The report's script is not among the cases, since it assumes speed.

## Cost

Each of these requests takes one more round trip, and one more read. The metrics count its 428.

Writers of one schedule now compete over their own round trips, so [a busy schedule can keep a distant client out](busy-schedule-starves-far-client.md).

## What is left

- A request without the header, or to an ingress of `6fd6bd7e`, [cannot be told from a new one](unheard-hang-up.md#what-is-left).
  `test_a_late_put_without_an_aim…` shows that, and is expected to fail.
- By reading, a trigger's aim is compared only by the ingress. If that freezes just after comparing it, and the schedule is then deleted before any other try has acted, and put again, the trigger starts one run of the new schedule. No confirmed change is undone.
  To compare it in the write, the change would need another input, and the ingresses of `6fd6bd7e` would [no longer find its outcome](trigger-repeats-across-builds.md).
