# Conversion changed generated columns and index entries

**Found by.** An independent tester.

**Symptom.** After expand, a generated `is_staff` was false in every row, and an index on a date missed its rows. The plan read neither column.

**Cause.** An update computes them again, and the driver's session has an empty `search_path` and the time zone UTC. A function that is declared `IMMUTABLE` can depend on both. Only a move checked for that.

**Fix.** `plan check` applies the move's checks of functions to the migrating table, warns of a function on time zones in an index or a generated column, and evaluates each `CHECK` that is not immutable on the first rows. A row whose generated value would still change fails.
The application's `search_path` was rejected, because it would run the application's code as the driver's role. So was the server's time zone: pgJDBC and Django each set their own, so it is only another guess.

**Test.** `ConversionEffectsIT`.
