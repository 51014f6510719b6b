# A repeated rollback ran again after 1,100 other commands

**Found by:** an independent test of the HTTP API.

**How it showed:** The same request moved the phase twice.

**Cause:** All commands shared one table of 1,024 ids, and no document stated that bound.

**Fix:** Commands that can change the epoch have their own 1,024 entries, and the bound is documented. Ids are arbitrary strings, so no bounded table can recognize every earlier one.

**Tests:** `RequestIdentityTest.frequentCommandsDoNotDisplaceTheIdOfAPhaseChange`.
