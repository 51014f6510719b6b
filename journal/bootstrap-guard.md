# Bootstrap guard

## Problem

0.1.0 took a `bootstrap` file in the data directory as proof of a new cluster. The master copy keeps those files, so repeating the
deployment's copy step on three wiped hosts founded their groups again. An acknowledged row then got 404, although site B held it.
The control group had the same fault.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Delete the master's markers after the first start | The master is on another machine, and images and backups keep the markers. |
| An explicit `cluster bootstrap` command | A provisioning script repeats it too. |
| Ask only the group's members | They are the ones that were wiped. |
| Ask the control log | It does not cover the control group. |
| Ask a majority, or only site A | Site A alone, all reprovisioned, cannot be told from a new cluster. |
| Every founder polls every founder | Quadratic in connections. And the first group to elect a leader has history, which refuses the slower founders. |
| A stored nonce, to survive a restart | A disk image made while the cluster waits for its last host could bootstrap again. |
| **The first founder polls all, twice, and permits those processes** | Chosen. A new cluster needs all its nodes once. |

A node with history never answers, so there is no refusal to lose. The marker stays until the node has seen an election, so a node may
restart while it waits. It is still required: if every host boots without its data volume, nothing bootstraps.

A node that crashes between its permit and its first fsync rejoined as an empty disk, as in 0.1.0, until the bootstrap got a [second phase](power-loss-before-first-fsync.md).

## Can the tests fail?

The simulator's fault "hosts of a group reprovisioned" later returns the original disks, and the run must then finish.
With the permit removed, 2 of the first 60 seeds failed with `SINGLE_LEADER` when the guard was added: seed 10 for a shard, and seed 25 for the control group.
`GuardRemovalTest` repeats that search as `BOOTSTRAP_PERMIT`.
