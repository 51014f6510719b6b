# The gate counted dead link connections

**Found by** an independent tester.

**Symptom.** After a reboot of the second tier's machine, a cutover failed one write for each of 16 link connections. After a firewall had forgotten them, every client hung. The gate was open.

**Cause.** A standby's link connections carry nothing, and the system's first keepalive follows after two hours.

**Fix.** `twoshape route --via` requires keepalives that end a dead connection within 30 s. With the manual's values, both cases then switched without an error.

**Rejected, by reasoning.** The router could `SET` those values, but each `RELOAD` and restart resets them, and a connection keeps the values of its start.

**Cost.** They apply to all sockets of that PgBouncer, so a partition of 15 s ends the idle connections across it.

**Test.** `TwoTierRouteIT.routerNamesEverySettingThatTheLinkNeeds`.
