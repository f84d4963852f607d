# Near the limit on open files, an outside's idle connections kept its own calls from beginning

**Mended.** Hang.

## How it showed

With a limit of 512, an outside kept some 400 files open, as a pool does after a burst. No later call of that node began, though none would
have opened a file, and their runs did not end within a minute. Skylark's pool closes idle connections within 2.25 s. Others keep them for minutes.

## Cause

No call [began](gateway-uses-up-files.md) while seven eighths of the files were open. The node cannot tell a pool from a leak, nor close either.

## Fix

Past that mark a few calls go on, one for each 64 files of the limit at a time, until fifteen sixteenths are open. Calls that use what is
open never get there, and a leak stops there.

## Test

`calls_go_on_while_an_outsides_idle_connections_keep_its_node_near_the_limit`, in `processes/files.rs`.

## Cost

An outside that leaks leaves the disk and the links a sixteenth of the files, where it left an eighth.
