# Three tests of links and of the ingress failed on a crowded host

**Mended.** Unsteady test.

## How it showed

Each failed once in a whole run, beside many others.

| test | it fails every time with |
|---|---|
| `on_a_full_link_a_ping_passes_everything…` | a stop of its process for 3 s, as it fills the link |
| `a_burst_of_dials_is_not_held_up…` | eight spinning processes and its fellow tests on its core |
| `requests_with_a_closed_window_are_cut_off…` | the same |

## Cause

Each went by a real clock that it had no wish to test.

- The first fills a link that nobody reads. The kernel ends such a link after 2 s, and the links' own clock stands still, so it was never dialled again.
- The second gave twenty handshakes 2 s, to show that the lobby's budget does not hold them back. A lobby that waits for a core is just as late.
- The third waited 3 s for each hang-up. The lobby needs about 0.7 s of a core to read that much, and beyond one second it takes only a tenth of a core.

## Fix

- The first stops the kernel's clock for its link.
- The second adds up what all 21 lobbies worked and what they waited for their budgets, and holds that sum to the same 2 s. So it does the real time, less the waits for a core.
- The third still gives each connection 3 s, but does not count the lobby's waits for a core.

The first cause is in real nodes too, where it [cost slow code its excuse](excuse-without-a-link.md).

## Test

Those three, under the same hardships. The second still fails if time costs the lobby a hundred times as much, and the third if a room has no limit on its bytes.

## Cost

None.
