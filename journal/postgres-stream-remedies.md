# Status had no working remedy for two causes of a stopped stream

**Found by** an independent tester of ordinary use.

**Symptom.** The stream stopped after a column was renamed by hand at the standby first, and after one `bytea` of 540 MB. Status blamed DDL at one site only, and offered a new copy of the whole database.

**Cause.** The stream names each change's columns as the primary had them, and sends values as text, which PostgreSQL limits to 1 GB.

**Fix.** Status and the manual name a remedy for each: undo the DDL until the earlier writes have arrived, or delete the value and use the binary format until the stream has passed it. The manual gives the safe order of DDL.

**Still open.** The stream stops until the operator acts. The driver cannot read the error, which is only in the server's log.
It does not try the binary format by itself, because that would misread a column whose type differs at the two sites.

**Tests.** `MoveStreamIT.remedyForDdlThatRanTooEarlyAtTheStandbyWorks`, and the expected failure `streamSurvivesAWriteBetweenTheDdlOfTheTwoSites`.
The second remedy was followed by hand, and the rollback passed. It has no test, because each attempt of the sender needs over 500 MB.
