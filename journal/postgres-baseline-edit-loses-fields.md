# An edit at baseline discarded the fields that a client had written

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** After a rollback to baseline, the old version corrected a postal code. The second attempt left the text unparsed, without the unit `rear dock` as a field.

**Cause:** The queue holds the written fields until refinement carries the edit, and it took no entry for an ended attempt.

**Fix:** It takes those with written fields, of which a row has one, and the table's next attempt adopts them. Another table's migration leaves them, and a discard's purge deletes them.

**Test:** `ConversionIT.editAtBaselineKeepsTheFieldsThatAClientWrote`.
