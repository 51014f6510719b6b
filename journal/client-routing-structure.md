# The structure of the client's routing

## Problem

An attempt referred to its shard's router, and a node's state to its attempts, so the lowest classes called the
highest. Other classes wrote `NodeState`'s fields, whose flags encoded a state machine. The router also had three
methods that only tests used.

## Decision

- `NodeChannel` has the states `Direct`, `Suspected` and `Relayed`, and knows no call.
- `CallTable` owns the outstanding calls, `FailureDetector` the attempts in flight, and `ConnectionWarmer` the scheduled connections.
- An attempt is a passive part of its `Call`. `Dispatcher` finds the shard's router for each event.
- The test kit freezes a client by wrapping its network, and sends single attempts through `DirectRpc`.
  A frozen app server's write now enters the router when the server resumes, before any deferred message, so it still carries the old epoch.

Seeds 1 to 300 of the simulator have the same fingerprint of all messages and event times before and after.
A request reads two more arrays and allocates no more objects; the time was not measured.

## Options not built

| Option | Why not |
| --- | --- |
| Keep the attempts in `NodeChannel`, each with a listener | The cycle would remain behind an interface, and a transition would still send requests. |
| Give an attempt only its node's id | Each reply would need a hash lookup. |

A symbolic link `client` was tried to keep `mvn -pl client` working. Maven does not find the project through it.
