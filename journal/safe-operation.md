# Safe defaults for operators

Each of these was a warning in the manual that an ordinary user could miss. Each is now the default.

| the warning | now | rejected |
|---|---|---|
| `init` beside unmounted volumes founds a second cluster | It begins none from a file that is over an hour old, without `--any-age`. It still reports a cluster that exists. | Refusing a file with no `created_at`: a file that was written by hand could then never begin a cluster by plain `init`. Using the file's own time: configuration tools rewrite files. |
| A listed call without an identity can be taken for a later one | `restore` refuses it without `--trust-missing-identities`. | Guessing from the backup whether a run calls an effect twice: the second call may lie after the backup. |
| A route of your own is open unless it checks the token | `Program::routes` demands any valid token, and `public_routes` none. | A guard on `http::Routes` too. A hand-written router cannot say which of its paths are public. |
| `cluster.json` gives a worker the operator's token | `up` always writes `worker-access.json`, and the guides name that. | |
| Nothing rotates the logs | `up` copies and truncates at 64 MiB. | Rotating in the node: panics, aborts and workers write straight to standard error. Lines that are written between the copy and the truncation are lost. |

**Not done:** answering 428 to a change that has no `Tidewater-Aim`. About 90 test files send such changes over plain HTTP, some to earlier releases that would take the value `any` for a wrong aim. The ingress was being rebuilt at the same time.
