# A restored control log can hold an outdated membership

**Found by** an independent test of the fixes for restored control nodes.

**Symptom.** All control nodes were restored from before a store node's replacement. Status showed the old nodes and no problem, and a drain did not end.

**Cause.** The `control-log` gate compares only epochs, and a membership change creates none.

**Status.** Open; no fix has been tried. `RestoredDisksTest` has the expected failure.
