# A list without inputs or identities cannot tell two calls apart

**Open.** Wrong answer.

## How it showed

The manual admitted it. With `--trust-bare-ids`, a dearer order is confirmed on the first order's charge. And a line without an identity, from before the backup, closes the next call that looks the same.

## Cause

In each there are two histories with the same backup, the same list and the same requests. The lost cluster charged this order or another. It made the listed call after the backup, or before. They need different answers.

## Why it stays

Only the external system knows. `restore` refuses bare ids, and lines without identities, unless told to trust them. It always refuses differing lines without identities. What could be told apart has been: a key shows that a line is older, and a child tells its parent which lines it has met.

## Test

The last two tests of the simulator's `features/restore_accounts.rs`, which are expected to fail. Each has both histories.
