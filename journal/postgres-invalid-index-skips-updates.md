# CREATE INDEX CONCURRENTLY lost updates of a table without a key

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** Rows that were inserted and updated while the standby built the index kept their old values, and the cutover succeeded.

**Cause.** Without a key, the apply worker searches through any index, even one that is not valid yet. It skips a change whose row it does not find, without an error.

**Fix.** A table's fingerprint includes its key's index or, without a key, all its indexes. An invalid index on a table without a key closes the `catalog` gate.

**Test.** `MoveSealIT.invalidIndexOfATableWithoutAKeyInvalidatesTheVerification`.

**Rejected.** The subscription's conflict counters alone. Only version 18 has them, they lag, and they name no table.
