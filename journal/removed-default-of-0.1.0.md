# The amendment after an upgrade restored a removed default

**Found by** an independent test of the upgrade.

**How it showed.** Rows that a client had put without an added column under 0.1.0 got its default from `migrate amend`.

**Cause.** 0.1.0 stored no tombstone.

**Fix.** A migration now records its earlier attempts. If the attempt that converted a record had a default, and the cell is absent, a client removed it, and the conversion adds the tombstone.

**Test.** `WrittenValuesTest.amendmentKeepsARemovalThatRelease010StoredWithoutATombstone`.

An amendment that 0.2.0 has already made is not undone.
