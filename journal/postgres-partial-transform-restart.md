# After a second start, an update replaced an independent value

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A client wrote `net_g` 1250, and the plan was rolled back and started again. An old-shape update of `tare`, before the conversion reached the row, made it 1000.

**Cause:** The trigger kept the outputs that an update does not influence only in rows of the current attempt.

**Fix:** It also keeps those that a client wrote under an earlier attempt. Such a transform's expressions cannot change between attempts.

**Test:** `PartialTransformIT.updateBeforeTheNextAttemptsConversionKeepsAnIndependentValue`.
