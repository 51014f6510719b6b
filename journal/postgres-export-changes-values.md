# The export of a lost site failed on one value, and changed others

**Found by** two independent testers, of the PostgreSQL move and of the operator's tools.

**Symptom.** A `json` value with `\u0000` ended `export --lost-site`, without the table's name. Without that row, it printed JSON's `null` like SQL's, dropped duplicate keys and an array's bounds, and turned `-0` into `0`.

**Cause.** It converted each row with `to_jsonb`.

**Fix.** Each value is printed as a string with PostgreSQL's text form, except integers, booleans and nulls. An error names its table.

**Rejected.** `to_json` accepts the escape, but still loses the bounds and the two kinds of null, and keeps line breaks.

**Test.** `SitePromotionIT.exportPrintsEachValueExactly`.
