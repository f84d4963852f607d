# A node that had lost its data could still be taken for new

**Mended.** Lost data.

## How it showed

By reading [the guard](own-folders-away.md) that keeps nodes without their folders from founding an empty cluster. It had two gaps, and each lets that
happen if it meets two nodes.

## Cause

- A node that misses its data writes an identity that cannot be recognised. A kill or a power cut could leave that file empty. The next start then saw
  a file and wrote none, and an empty one was opened as no identity at all.
- A node noted that it had data only as its process started. If its disk failed just then, and worked at a later try, that life left no note.

## Fix

An identity file that exists and is empty counts as damaged. Real ones are written whole or not at all, so no first start leaves one.
A node that has no data at its start watches for it, and notes it within 50 ms.

## Test

`crates/storage/tests/disk/folder.rs`: `a_folder_that_was_being_taken_for_lost_at_a_crash_is_not_taken_for_new`. `processes/disks.rs`:
`a_node_whose_disk_failed_at_first_is_known_to_have_had_data_all_the_same`.

## Cost

None.
