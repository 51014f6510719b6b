# A TRUNCATE during the copy stopped the move for good

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** The application truncated two tables with a foreign key, of which the standby had copied one. The stream failed at that statement without end.

**Cause.** A subscriber leaves a table that it has not copied out of a `TRUNCATE`, and the foreign key then refuses it.

**Fix.** After an error during a copy, the standby drops the foreign keys to tables that the primary has truncated. It adds them again once every table is copied.

**Test.** `MoveStandbyIT.truncationOfACopiedAndAnUncopiedTableKeepsTheirForeignKey`.

**Rejected.** Adding every foreign key after the copy. Each scans its table while the stream waits, which every move would pay for.
