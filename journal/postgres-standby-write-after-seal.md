# A write at the standby reached the primary just after a seal

**Found by** reading the [fix for writes at the standby](postgres-standby-write-reaches-primary.md).

**Symptom.** For up to half a second after a handover or abort, or without a control leader for longer, a `DELETE` at the standby with triggers disabled also deleted the primary's row.

**Cause.** Only the driver's next poll limited the opened database's subscription to heartbeats.

**Fix.** The transaction that opens the database does that. After a seal that 0.2.0 made, [the poll](postgres-standby-write-after-upgrade.md) still does, since the publication may not be usable yet.

**Test.** `MoveSealIT.writeAtTheStandbyJustAfterASealReachesNoClient`.

**Cost.** One more catalog update inside the pause.
