# An invalid port stopped every control leader

**Found by:** an independent test of the clients and the HTTP API.

**How it showed:** `add_node` with port 74000 was committed. Each control leader then exited when it connected to that node, again after every restart.

**Cause:** `NodeCommands` checked only the id, and `Connector` threw on the event loop.

**Fix:** The host and both ports are validated before the commit. For a log that already has such a node, an invalid port is a failed connection, and `node remove` accepts an id that cluster.json lacks.
Any other exception while a command is inspected or planned now refuses that command, also when a leader inherits it from the log.

**Tests:** `RequestValidationTest`, `InvalidPortTest`.
