# A dropped column did not get the plan's default

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With `DEFAULT md5(random()::text)`, new-shape inserts stored a random value.

**Cause:** The trigger evaluated the default again to detect an omitted column.

**Fix:** The new shape's view selects from an inner view, which has the dropped column with the plan's default. PostgreSQL applies it to exactly the inserts that pass through that view.

**Test:** `WriterShapeIT.droppedColumnGetsThePlansDefaultInPlaceOfAVolatileOne` and `planThatOnlyDropsAColumnSetsItsDefaultInTheNewShape`.

**Costs and alternatives:** The first fix kept the trigger. In a plan without a translation it had to guess from the session, and replaced a null that a new-version session wrote to `public.t`. It also refused volatile defaults and some functions, which now work.
