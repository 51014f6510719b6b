# The example plan joined every address in US order

**Found by:** an independent tester.

**Symptom:** After a new-shape write, the old version read `Hauptstraße 7, Berlin, 10115, Germany`. A copy of that text stayed unparsed. Blank fields gave `9 Oak Ave, , Denver, CO 80202, `.

**Cause:** The example's `sql_join` had one order, and kept empty text. The history checker imitated it, so no benchmark noticed.

**Fix:** It puts the postal code first for the countries that it lists, and leaves out blank fields. The checker knows both joins, because plans of 0.4.0 keep theirs.

**Not changed:** Without a country, the translator infers the order from the street, and the SQL does not. Doing so would be a second translator. `plan translate --down` shows the translator's join.

**Test:** `ConversionIT.examplesJoinIsSplitIntoTheSameFields`.
