# A move lost the comment on a partition's constraint

**Found by** an independent test of the [exemption of time-dependent checks](postgres-check-depends-on-time-zone.md).

**Symptom.** After a move, a partition's inherited check had no comment.

**Cause.** `pg_dump` omits an inherited constraint, and with it the comment.

**Failed attempt.** Keeping comments in the exemption was not enough. Its test passed because it wrote the comment at both sites after the copy.

**Fix.** The driver copies these comments after the rows, when it adds the `NOT VALID` constraints.

**Test.** `MoveExpressionsIT.timeDependentChecksRefuseOnlyClients`, which now writes the comment before the move.
