# A dropped column did not get the plan's default

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With `DEFAULT md5(random()::text)`, new-shape inserts stored a random value.

**Cause:** The trigger evaluated the default again to detect an omitted column.

**Fix:** With any translation in the plan, its [origin](postgres-column-defaults.md) decides. Without one, such a default is refused.

**Test:** `WriterShapeIT.droppedColumnGetsThePlansDefaultInPlaceOfAVolatileOne`.

**Costs and alternatives:** Still open without a translation: an insert into `public.t` from a new-version session, with the column's own default, gets the plan's. The view then has no added column that could carry a mark. Functions that do this are refused.
