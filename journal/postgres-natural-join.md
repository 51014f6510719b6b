# A natural join of two migrating tables returned no rows

**Found by:** an independent tester.

**Cause:** Both tables have `twoshape_stamp`, and often an origin of the same name, so the join compares them.

**Not built:** The table's number in those names. About twenty classes use the stamp's name, the manual tells ORM users to save it by name, and a table would have to keep its name across plans.

**Fix, in part:** The check `natural-join` stops a plan in which two such tables share the column names of a unique key. A first version also named tables that share only a part of one, such as `name`. Tables that each have their own `id` pass, because their natural join has no use.

**Tests:** `NaturalJoinIT`. Its expected failure shows the join after a waiver. A join on other columns, or with a table of an earlier plan that is not cleaned up, is not found.
