# The audit of PostgreSQL's main job for 0.5.0

**Question.** Does a table change with a move keep its promises on real processes, when faults hit each step? The step scheduler and the trial of contract had not been audited before.

**Promises checked.** The checker shares no code with the product, and reported each of nine planted violations.

- P1, P4, P6: each acknowledged commit is in the final tables once, a refused one is not, and no sequence value repeats. The standby ends equal to the primary.
- P2: each row's versions follow real time, and both shapes show the value of the write that made that version.
- P3: across all shards, the site of acknowledged writes changes only once per cutover. A closed shape accepts no write, and an open one refuses none for its shape.
- P5: the longest write through PgBouncer in a cutover without a fault.
- P7: each step finishes, and each client commits again, once the faults stop.
- Contract leaves no splittable text unparsed, and deletes no lossy value. Detach leaves no trigger, slot or publication. A consumer gets each change once, in order.

## Runs

Each run had PostgreSQL 18, three shards, six control nodes, two tiers of PgBouncer and 12 clients of both shapes. The machine had 32 cores and a load average of up to 250, and the link had no delay.
The plan split an address and converted a number, with `access: table`, with `access: view`, or with `widen_integer` in two tables.
A run passed every phase, an amendment, cutovers and rollbacks, a recopy, a disabled old shape, contract, cleanup and detach. Nine also rolled back to baseline and started again.

| Commit | Runs | Operations | Cutovers | Faults of processes and links | Faults of the driver's sessions |
| --- | --- | --- | --- | --- | --- |
| c26f4c98 | 10 | 893,374 | 94 | 209 | 563 |
| 08d44e39 | 6 | 586,843 | 64 | 161 | 424 |
| da7094c2 | 2 | 111,199 | 12 | 27 | 70 |

Databases, control nodes, routers and PgBouncers were killed, frozen, cut off and restarted. Single backends of the driver were frozen, cancelled or ended, so that its steps overtook each other.
Apart from the second find below, none of 927,961 acknowledged writes was lost, and no read was wrong. The 18 cutovers without a fault delayed a write by at most 0.44 s.
In 60 further contracts, a write made a row lossy at a random moment. Either the write or the contract was refused each time.

## Finds

| Find | Cause | Result |
| --- | --- | --- |
| A rename of another table's column or of a role, while contract waited for its quiet period, left contract pending and the old shape closed | The trial's result was kept while six catalogs stayed equal, but the plan's SQL can name any object | Fixed. The version now also covers other tables' columns, constraints, types, schemas and roles. The probe's version was not used, because it changes with each temporary table |
| With `access: table`, an increment of a new column in an unconverted row is acknowledged in expand, and changes nothing | `NULL + 1` is null, which the trigger cannot tell from an old version's save of every column | A known issue. Later runs incremented `coalesce(...)`, which is refused |
| The `catalog` gate took a logical WAL sender without its slot for a lagging physical replica | Senders were classified by their slots | Fixed. A logical sender has a database |
| `migrate move-slot --position` repeats changes after a recopy | The emptied database had the only record of which changes the consumer had read there | Documented. No change was missed |

Three early runs also reported mistakes of the harness: clients used the empty target before the start, or the count of triggers included schema `twoshape`.
Another run ended before contract, because it ignored the gate's request to move a slot.

**Not tried.** A delayed link, TLS, physical failover, promotion, PostgreSQL 15 to 17, and the pacer's latency bound.
