# The live catalog

**The problem.** A node's catalog was fixed at its boot, by its own build. With workers, names, kinds and whole services arrive while the cluster runs, at any node. Two workers must not give one name two kinds, and a node must never
know a step whose service has no shards. All of it must survive a restart, a lost disk and a restore, even with no worker connected.

## Where it is kept

| option | verdict |
|---|---|
| Each node merges the manifests of the workers that dial it | No coordinator is needed. But a home must know the kinds of other services' steps, whose workers never dial it, and two nodes could accept manifests that conflict. |
| A second versioned state beside the layout | The first design. It needs its own note in the coordinator, frame, number in the link's handshake, file, part of a backup and route for a joining machine, and a rule that orders it with the growth that adds the service. |
| **A field of the layout** | Chosen. All of those exist. A new service and its names are one version, and a thread works its catalog out at `Input::Grow`. |

The price is that a deploy which changes a manifest is a new version of the layout. Builds that declare the same make none, since the build's label is not stored.

- Each node rewrites `plan.json` and its copy, and syncs them on its main thread, as for any growth. That pause was not measured.
- A backup that is being cut just then says to try again. `grow` would have failed with "another growth came first", so it now tries again if only workers have changed the layout.
- A process keeps every version, so that requests can borrow one without a lock. They were a linked list, which each request walked. Now they are in blocks of doubling size, and versions share the manifests that did not change.
- Manifests are stored as JSON text. Postcard cannot read a schema, and a layout's digest must not depend on how a later build would write one.

## Which manifest is in force

"The last to connect" makes two builds take turns whenever a worker dials again, and needs the coordinator for each. "The last that was new" is stable, but after a deploy is rolled back, or a developer undoes an edit, the withdrawn schemas would go on refusing sound requests.
So a known manifest returns when no worker is left with the current one. Only the nodes of the service's first shard judge that, since every worker dials them. They do so when a connection opens or closes, never by a timer: two sides of a partition would otherwise make versions without end.

The protocol first said that a body is refused only if no connected worker's schema allows it. An ingress may have no worker connected, so the answer would have depended on the ingress. Only the manifest in force counts.

## A machine that is down

A new shard needs all three of its first members. `grow` refuses to give one to a dead machine, and tells the operator. A worker has no operator, so the proposing node asks who is drained or silent, and names other first members. The preferred nodes stay in their copyset.
With only two failure domains up there is no stand-in. Refusing the worker then would also keep it from the services that exist, in the middle of an outage. So the service is added, and waits.

## A 404 from a node that is behind

The first routes answered from the node's own layout. A node that was cut off during a deploy would have said 404 for a workflow that has runs, which clients take to mean that no run has the id. Now it asks the coordinator first (`LayoutAfter`), and says 503 if that is silent.
Any answer from the coordinator's node would bring that node's layout along, but that node can itself be behind what it has logged. Names of the nodes' own build, and of linked services, never wait for this.

## Schemas

The check of a body is 150 lines of our own. The validators for 2020-12 bring a regular-expression engine and URL handling, for which the quick tier's build has no time; that was judged from their dependencies, and not measured. A schema also comes from a worker, so the check
must be bounded. It refuses only what it is sure of, and leaves the rest to the worker's types.

It does not refuse a field that a schema merely leaves unnamed, although most SDK types would drop it. Aliases and retired fields are unnamed too, and a wrong 400 has no way round it. Such a run pauses, and says which field.

## From linked to remote

Rows are JSON under the same keys on both sides, so they need no migration. A run's journal is another matter: a linked run has no decisions, and linked code cannot follow a worker's. The replay's check that the code stands where it stood pauses such a run.
