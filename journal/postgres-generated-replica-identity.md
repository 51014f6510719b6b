# Starting a move failed the application's updates

**Found by** an independent test of the PostgreSQL move.

**Symptom.** On a table with a generated column and `REPLICA IDENTITY FULL`, every update and delete failed from the start of the copy.

**Cause.** PostgreSQL 18 refuses them once a replica identity with a generated column is published.

**Fix.** `plan check` refuses such a table. It also checks its trial restore, because a target of version 18 publishes the reverse stream.

**Test.** `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

**Rejected.** `publish_generated_columns`: a subscriber refuses values for a column that it generates itself.
