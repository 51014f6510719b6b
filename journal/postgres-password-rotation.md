# A new password stopped the stream

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** After a rotation and a database's restart, the apply worker could not log in, and the rollback waited without end.

**Cause.** The connection string was written once.

**Fix.** Each term writes it again, and so does a change of the password.

**Test.** `MoveStreamIT.nextTermContinuesASchemaRestoreAndReplacesAnOldPassword`.
