# A node that missed expand compiled the plan on its event loop

**Found by** the project's own [measurements](plan-compilation.md): a first compilation takes up to 0.6 s, above the election timeout.

**Cause.** Only the nodes that were live before expand compiled the plan in the background.

**Fix.** A node compiles in the background as soon as it hears of an epoch with a plan. If its log delivers that epoch first, the replica leaves the entry unapplied until then. It still stores and acknowledges entries.

**Test.** `PauseCausesScheduleTest.nodeThatMissedExpandCompilesThePlanOffTheEventLoop`.

**Remains.** The loop still waits for the rest of that compilation if, within it, the node finishes a snapshot, or proposes expand as a leader.
