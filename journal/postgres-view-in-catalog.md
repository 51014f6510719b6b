# The catalog shows the new shape without its key and sequence

**Found by:** an independent test of the PostgreSQL driver.

**Symptom:** In the new shape, `currval(pg_get_serial_sequence('t', 'id'))` returns null. After contract, `nextval('public.t_id_seq')` fails.

**Cause:** Until contract the name is a view's. An owned sequence must be in its table's schema, so contract moves it.

**Why it stays open:** A view cannot have a key, and a sequence has one owning column, so the view could only take it from the old version.
A second sequence would give other values. A function of that name in the shape's schema is not found, because `pg_catalog` is searched first.

**Test:** `ShapeKnownIssuesIT.serialSequenceIsFoundThroughTheView` is expected to fail.
