# A leader that freezes at a rollback's decision lengthens the pause

**Found by** an independent tester. It is open.

**Symptom.** With the leader stopped 1 to 4 ms after it proposed the handover, writes paused for 1.6 to 1.9 s over a 30 ms link, and once for 2.2 s on shared cores.

**Cause.** In the tester's one traced run, the election took 570 ms. The new leader, still at site b, then took 750 ms to log in at site a and install the epoch. That is about 25 round trips in sequence.

**Options, from the code.** None was built or measured.

| Option | Why not |
| --- | --- |
| Omit the repeated tests for the schema, and the repeated termination of earlier sessions | That saves about four round trips, or 120 ms |
| Install a handover at once, as a leader does that has sealed | The other round trips check for a restore, a promotion and an old format. A new leader has not seen the seal, so they would have to move into the installing statement |
| Let each voter keep a session at every database | It saves only the login, and costs connections at all times |
