# Skylark in workers

**Problem.** `skylark up --workers mixed` must run the checkout in Python and TypeScript after nothing but `cargo build --release`. Node 20 cannot run TypeScript,
and the Python SDK imported httpx and asked the installed package for its version.

| how to get JavaScript | verdict |
|---|---|
| Run `npm ci` and `tsc` in the first `up` | It needs a registry. The fault tests run in network namespaces that have none, and so do the machines of a scaling run. |
| Run them from a build script | `cargo build` would need Node. |
| Strip the types in Rust, with swc or oxc | Not tried. The quick tier has a minute to spare, and either crate is large. |
| **Commit one bundle,** which CI builds anew and compares | 70 KB of generated text in the repository. It must be rebuilt after each change to the TypeScript SDK. |

The Python SDK now imports httpx only when a client is made, so a worker runs from its source folder.

**One process for each service,** twice over. One process with several services would batch better, but Skylark's teams deploy apart, and that is the case to measure.

**The Rust workers are the linked code,** unchanged. The other two write the same rows and the same booking codes, so the nodes' routes and the checkers do not know which ran.

**A worker cannot read `cluster.json`,** since `up` writes that only once the cluster takes checkouts, which needs the workers. They get `worker-access.json`, which also keeps the operator's token from them.

**What the first run found.** Python and TypeScript passed at once. The Rust worker paused every refused checkout, because `compensate` borrowed the run's state twice. The
simulator did not yet run workflows in workers.
