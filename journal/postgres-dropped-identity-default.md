# A plan that dropped an identity column failed every new insert

**Found by:** an independent tester. Release 0.4.0 refused this plan.

**Symptom:** `drop_column` of a `GENERATED ALWAYS AS IDENTITY` column with `default: 0` was accepted. From dual-shape on, each insert through the view failed with "cannot insert a non-DEFAULT value".

**Cause:** The inner view assigns the plan's default to the dropped column.

**Fix:** `plan check` refuses `default` for a column that is `GENERATED ALWAYS`, and names `keep_default`.

**Test:** `DefaultAssignmentIT.defaultOfADroppedColumnThatAcceptsNoValueIsRefused`.
