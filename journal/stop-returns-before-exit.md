# A stop returned before the node had exited

**Found by** a run of the test suite on an overloaded machine.

**How it showed.** `BenchIT.terminatedRunLeavesNoProcessAndNoWorkDirectory` saw a node alive after `bench` had stopped its cluster, once.

**Cause,** from the code. The stop waited until no process had the node's command line. Linux clears that when the first thread ends, while the others still hold the files and ports.

**Fix.** It also waits for the last thread, and for the reaping of its own children.

**Test.** That one. The kernel's schedule cannot be forced, so the failure was not reproduced.
