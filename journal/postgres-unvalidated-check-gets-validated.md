# A move validated a check that its owner had left NOT VALID

**Found by** an independent test of the [exemption of time-dependent checks](postgres-check-depends-on-time-zone.md).

**Symptom.** After a failing stream and a detach, a `NOT VALID` check that reads the clock was valid.

**Cause.** Every exemption is `NOT VALID`, to avoid a scan, so the original state was lost, and the end of the move validated them all.

**Fix.** The exemption of a `NOT VALID` check has the further operand `false`, and is not validated. Unlike a row with the constraint's id or name, that survives a rename and `LIKE`.

**Test.** `MoveExpressionsIT.timeDependentChecksRefuseOnlyClients`.
