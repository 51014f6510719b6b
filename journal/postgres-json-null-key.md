# A row whose key held the jsonb value null was never refined

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Its text stayed unparsed, also after contract.

**Cause:** Background work names a row by its key as `jsonb`, and `jsonb_to_record` turns a JSON null into SQL's, which matches no row.

**Fix:** A key column is never null, so `CatalogTable.formatKeyMatch` casts the text of such a field instead. The first fix did that after `jsonb_to_record`, which raised for a `NOT NULL` domain and stopped the conversion, as a test of the fix found. A null inside an array needed [another fix](postgres-key-without-json-form.md).

**Test:** `KeyChangeIT.rowWhoseKeyHasTheJsonValueNullIsRefined`.
