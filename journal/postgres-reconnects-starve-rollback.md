# Recurring reconnects hold a rollback

**Found by** an independent test of the fixes to the PostgreSQL move.

**How it showed.** With 3 million rows and a reconnect every 3 s, the rollback of a cutover waited until the reconnects ended. 0.2.0 took 3 s.

**Cause.** [A reconnect can hide a lost commit](postgres-gap-without-heartbeats.md), so each one voids the verification.

**Open.** That fix stays, because a lost commit is worse. Numbering the stream's transactions could prove that none is missing; it has not been tried. The gate's message does not name reconnects.

**Test.** `MoveSealIT.reconnectThatMissesNoCommitKeepsTheVerification`, an expected failure.
