# A second attempt with a further output lost the old value

**Found by** an independent test of the row store's values, and one of related bugs on PostgreSQL.

**How it showed.** A row written as `amount: 20` met a second plan whose `down` also reads `currency`. The row store failed its old-shape reads, and PostgreSQL stored NULL as its price.

**Cause.** `TableExpansion` admitted a further nullable output, for which a written row has no value.

**Fix.** Such a plan is refused on both databases. Add the column by itself or in a later migration, or discard first. Serving the earlier value on a failure would not suffice, as SQL returns NULL instead of failing.

**Test.** `WrittenValuesTest.secondAttemptCannotAddAnOutput`.
