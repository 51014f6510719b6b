# Users' publications and slots in a move

## Problem

A move refused every publication and logical slot, and its remedy was to drop them. One of the published moves that we read had Debezium attached, and users of other tools ask for the same.
A slot is a position in one server's WAL, and no position means anything at the other site.

## Options

None of the rejected options was built, so they have no numbers.

| Option | Why it lost, or won |
| --- | --- |
| Create the slot at the target inside the seal, after the consumer has drained the source | The pause would wait for the consumer, and for a slot's creation. A consumer that is down would block a rollback |
| Let the consumer keep reading the standby, which has every change through the reverse stream | Its LSNs stay valid, but it needs `CONNECT` at a closed database, which is the fence against stale reads. It also fails when that site is lost. A superuser's consumer gets this anyway |
| A slot with the same name at both sites, advanced from pairs of LSNs | A consumer that reconnects through a changed DNS name sends its old LSN. The server skips everything up to that LSN without an error, and an old source's LSN is usually far beyond a new target's. The pairs are seconds apart, and a subscription stops at the first repeated insert |
| **A mirror under another name, and a command that moves the slot** | Chosen. A reconnect with the old LSN fails, the pause has no new step, and the position is exact. It costs one command per slot and cutover |

## The exact position

The apply worker stores each commit's end LSN at the source in its own commit record, and pgoutput sends that as the origin message.
So the new primary's WAL tells which of its commits the consumer has: those whose origin LSN is at most the consumer's.
That is not enough if the consumer has read the new primary's own commits at the standby. The first applied commit after its position there gives that bound, and a heartbeat ensures that one exists.
Heartbeats cross each other on the link, so they have another order at each site, and the translation ignores them.

The mirror's own advance only bounds the retained WAL. It keeps one pending pair of LSNs, taken from the heartbeat that the other site has applied, so it needs no epoch and survives any cutover.

## What we got wrong

- The first gate compared only the live slot with the mirror's start. The mirror's record could be 5 s older, and a recopy then left only that record, so the command refused a slot that the gate had passed. The gate now requires the record.
- A seal gives each busy session 20 ms, and a WAL sender always counts as busy. It now counts as idle.
- PostgreSQL cannot exclude a schema from `FOR ALL TABLES`. Rewriting such a publication during the move would not help, because schema `twoshape` stays afterwards. It is a warning with the replacing command.
