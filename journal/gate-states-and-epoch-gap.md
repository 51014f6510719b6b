# Gate states and the epoch gap

A design review found two rules that the code expressed indirectly. Both changes had to keep the behavior, the stored formats and the JSON.

## What a closed gate waits for

`Gates` decided from a set of gate names whether a step waits for background work. Renaming a gate would have changed that decision without an error.

| Option | Result |
| --- | --- |
| Replace `Gate.open` by a state | Rejected. `Gate` is part of the wire format and of the documented JSON |
| Add a state `FAILED`, in place of `findFault` | Rejected. A driver's `pollFault` starts work, so it must not run for a status or a dry run, which also evaluate the gates |
| Keep the state beside each gate, in `GateList` | Chosen. The line that adds a gate says whether it waits for work |

## The steps that a replica has missed

Five classes of the row store each tested some of the steps that a restored replica can lack. `EpochGap` now answers for them.

| Option | Result |
| --- | --- |
| Compute the gap when an epoch changes | Rejected. The skipped purges also depend on the purge's progress and on the loss fence, so each of those would have to invalidate the gap |
| Evaluate each condition on demand | Chosen |

The first draft compared the version floors with the committed epoch. That was wrong for a write, which `RequestGate` checks against the proposed epoch.
Reading the callers showed it, and `blocksRequests` now takes the epoch that serves the request.

## Check

The simulator's `--trace` of seeds 1 to 9, 11 and 12 is the same at 529d6ed4 and at 819a1cd5, apart from identity hash codes and a renamed class.
Seed 10 is the same for the 202,233 lines that its first run wrote before a timeout of the comparison ended it.
