# The database's settings broke the subscription's workers

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** With `array_nulls = off`, a null element arrived as the text 'NULL'. A `transaction_timeout` ended a table's copy each time.

**Cause.** The workers take the defaults of the database and the driver's role.

**Fix.** Where these or `xmloption` differ from what the workers need, a copy sets them for the driver's role in that database, until replication ends.

**Test.** `MoveStreamIT.planWithoutOperationsMovesInvalidRowsTruncationsAndNewPartitions` covers `array_nulls`.
