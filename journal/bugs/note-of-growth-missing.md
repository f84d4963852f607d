# The note of growth was never written under our systemd unit, and clusters that shared a folder could lose theirs

**Mended.** Wrong answer. The note and its tests have since given way to [`init`](../init.md).

## How it showed

Without [that note](second-founding.md), three founders that lose their folders while the later machines are off begin a second cluster, which answers 404 for confirmed checkouts.

- Under the unit, `/etc/tidewater` is read-only. `up` warned that it could not note the growth, and went on.
- Eight clusters that wrote `m0.grown` in one folder at the same moment took away each other's drafts and lines.

## Cause

The note was read, and then replaced by way of a draft with a fixed name, under no lock. Replacing a file needs the right to write in its folder, and a service with
that right could change its own cluster file.

## Fix

A cluster appends its line, in one write that begins with a line break, so a line that a crash has cut short spoils no other. It follows no link.
That needs the right to write one file. The unit makes that file, gives it to the service, and leaves the rest of the folder read-only.

## Test

`up/first_start.rs`: `also_if_they_note_it_at_the_same_moment` and `a_note_is_written_in_place_…`.

Real processes were run once by hand with the mounts that the unit asks for: the folder read-only, and the notes writable in it. Before the fix they began a second cluster, and after it they halted.
The unit itself has only been through `systemd-analyze verify`.

## Cost

None. A machine that runs under an older copy of the unit needs the new one.
