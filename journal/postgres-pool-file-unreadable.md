# The router wrote a pool file that PgBouncer could not read

**Found by** an independent tester of 0.4.0.

**Symptom.** With the umask 027 and PgBouncer under another user, the cutover's `RELOAD` failed, and the pool stayed at the closed site.

**Cause.** Each write renames a new file over the old one, so it discarded the owner and the mode that the operator had set.

**Fix.** The file always has mode 644. It holds addresses and database names, and no password. Copying the old file's owner or group was rejected, because only root or a member of that group may do so.

**Test.** `PoolFileTest.everyUserCanReadTheFileUnderAnyUmask`.
