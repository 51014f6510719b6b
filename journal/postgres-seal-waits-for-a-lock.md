# A seal that waited for a lock delayed its own abort

**Found by** a review of the code.

**Symptom.** A privileged session that began `ALTER SEQUENCE` after the gates held the seal until its statement timeout of 5 s, with the source closed.

**Cause.** A seal and its abort use one session. Only the waits for [grants](postgres-open-grant-blocks-handover.md) and for the fence had a timeout.

**Fix.** Each transaction of the seal that changes something after the pools have paused has a `lock_timeout` of 300 ms. The driver then repeats the seal, or installs the abort.

**Test.** `MoveSealIT.sealThatWaitsForALockYieldsToItsAbort`.
