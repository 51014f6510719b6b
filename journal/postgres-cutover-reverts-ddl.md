# A cutover reverted DDL

**Found by** an independent test of the PostgreSQL move.

**Symptom.** With the `catalog` gate open, the target lacked row security, a policy's change, a view's or function's new body, a revoked privilege, a rule and more.

**Cause.** `objects.sql` compared a few kinds of object, most of them by name.

**Fix.** It compares full definitions, owners and grants. For a rare kind, such as a cast or an operator class, it compares every catalog field and dependency.
`plan check` runs the same comparison on its trial restore.

**Test.** `CatalogComparisonIT.changeIsNamedAndChangesTheHash` has 31 changes.

**Rejected.** Comparing the output of `pg_dump`: [equal schemas print differently](postgres-false-catalog-difference.md).

**Not compared.** Extensions' versions, tablespaces, indexes' and columns' storage parameters, and comments on schemas, indexes, constraints, triggers, rules and policies.
