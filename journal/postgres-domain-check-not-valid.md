# A move left a domain's check NOT VALID

**Found by** an independent test of the [exemption of time-dependent checks](postgres-check-depends-on-time-zone.md).

**How it showed.** After an error of the copy or the stream, each domain's check that reads the clock was `NOT VALID` at the target, although no row violated it.

**Cause.** The exemption replaces the check, and `ALTER DOMAIN ... VALIDATE CONSTRAINT` blocks writes during its scan, so it never ran.

**Fix.** A copy's exemption ends at the standby after the copy, with a validation, unless a row violates the check. The end of the move validates any other if the domain's tables have at most 4 MB.

**Tests.** In `MoveExpressionsIT`, `domainCheckThatACopyHasExemptedIsValidAfterTheMove` and `timeDependentChecksRefuseOnlyClients`.

**Open.** After an error of the stream, the check of a domain in larger tables stays `NOT VALID` (`domainCheckOfALargeTableIsValidAfterAStreamError`). PostgreSQL validates no domain that an array or a composite column contains (`checkOfADomainInAnArrayAndACompositeColumnIsValidAfterACopyError`).

**Rejected.** Ending a stream's exemption at the standby would stop the stream again at each such row, and each stop repeats the verification.

**Cost.** The stream waits for the standby's scan, and the primary's writers for one of at most 4 MB.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove). In place of an expected failure, `MoveExpressionsIT` checks that both checks get their definitions back.
