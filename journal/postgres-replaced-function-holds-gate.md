# A replaced function kept `shape-quiet` closed

**Found by:** an independent tester.

**Symptom:** A function in `replace_dependents` updated an old column for the new version, so contract needed `--force`.

**Cause:** Only the actions of foreign keys were exempt from the count.

**Fix:** A write does not count while a named function is on the call stack. A pending contract no longer refuses such a function's writes either, as it already did not for a named trigger.

**Test:** `StatementCounterIT.replacedFunctionCountsForNeitherShape`.

**Remains:** A call that waits for contract's lock continues with the old text, and fails once.
