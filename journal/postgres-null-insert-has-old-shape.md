# With `access: table`, an insert of null had the old shape

**Found by:** an independent tester.

**Symptom:** The new version inserted null, and read back `''`. With other plans, the old version read null instead of false, or the insert violated the old column's `NOT NULL`.

**Cause:** An insert without a value in either shape was translated upwards. That is harmless only if the plan translates null to null.

**Fix:** If an old column is `NOT NULL`, only the new version can leave it null, so that insert has the new shape. If all columns are nullable, nothing tells the two versions apart. `plan check` then evaluates both directions on nulls, and refuses `access: table` unless they give nulls.

**Cost:** An old version's faulty insert of null into that column succeeds if `down` gives it a value.

**Test:** `TableAccessSidesIT.insertOfNullHasTheNewShapeOrItsPlanIsRefused`.
