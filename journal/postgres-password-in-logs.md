# The subscription's password reached logs and statistics

**Found by** an independent tester of the connectors.

**Symptom.** A failed `CREATE SUBSCRIPTION` wrote the driver's password to the server's log, 39 times in 20 s. With `pg_stat_statements.track = all`, a monitoring role read it and logged in at the other site.

**Cause.** The statement takes its connection string only as a literal. The driver passed it as a parameter to a function that ran `EXECUTE`. PostgreSQL copies that text to three places:

| Place | Fix, in `SecretStatement` |
| --- | --- |
| The parameters of a logged statement | The text travels in the protocol's function call, to `set_config`. The server logs no argument of that message |
| The context of each message from within `EXECUTE` | The statement is the body of a temporary SQL function, whose context has only its name |
| `pg_stat_statements` | Tracking is suspended for that transaction. Without the privilege for that, `plan check` and the statement itself refuse |

**Wrong guess.** Catching the error and raising it again looked sufficient. It does not cover a warning, a lock wait's log line, or the termination of a backend that waits for the other server.

**Rejected.** `log_parameter_max_length` and `log_error_verbosity` need a superuser. We found no documented way to keep a successful nested statement out of `pg_stat_statements` without a privilege.

**Remaining.** The `CREATE FUNCTION` itself runs through `EXECUTE`. It waits for no other server, but a backend that is terminated in that instant logs the text. An audit extension that logs nested DDL records it too.

**Cost.** A server with `track = all` needs one more grant, and the driver's role needs `TEMPORARY`, which the database's owner has.

**Test.** `PostgresConnectionsIT.moveWithFailingConnectionsRevealsNoPassword`.
