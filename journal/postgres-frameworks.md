# Frameworks on PostgreSQL

**Problem.** `access: table` was built so that an ORM's new version needs no setting, but only hand-written SQL tested it. With 0.3.0's view, Prisma's new version could not run, and Django's aggregates failed.
Nothing said how a framework's own migration history continues afterwards.

## Decisions

| Question | Chosen | Rejected, without a measurement |
| --- | --- | --- |
| How does a test know every row? | One thread sends each request and keeps the expected rows, while the command of a phase runs. Only commutative increments run in both versions at once | Free-running writers need a history checker, and cannot compare aggregates exactly |
| Where do the applications run? | In processes that answer JSON lines, so any language gets the same workload | Hibernate in the test's JVM would join the class path of every command that the tests start |
| What is Django's migration? | Ordinary operations, which change only the state if the new column exists | `SeparateDatabaseAndState` leaves a new test database in the old shape. `migrate --fake` depends on somebody running it before the deployment's `migrate` |
| What shows that the next migration will work? | The table equals the one that the framework creates in an empty database, and a third version then migrates it | `makemigrations --check` never reads the table, and Hibernate's validation passed an entity whose nullability differed |

## Results

The plan renames a column, transforms one, adds one, drops one and replaces a check, on 2,000 rows. No run found a defect in twoshape.

| Application | Result |
| --- | --- |
| Django 5.2.9, Hibernate 7.4.17 | 6 of 6 runs pass. Both together take 72 s at a load of about 55 on 32 cores, and 142 s at about 130 |
| The same, with an integer division in `sql_down` | Both fail at the first old-shape read of a new-shape write, as they should |
| Prisma 7.11 | 2 of 2 pass. In dual-shape, `migrate diff` proposes to drop the old columns and twoshape's. After cleanup and the next migration it finds no difference |
| ActiveRecord 6.1, both versions ignore the other's columns and the prefix `twoshape_` | Passes with and without partial writes, once each |
| ActiveRecord, no ignored columns, partial writes | 2 of 2 pass, but by timing: in a separate trial, the first `find` inside a transaction after expand raised `PreparedStatementCacheExpired` |
| ActiveRecord, the old version ignores nothing, no partial writes | Fails once it reloads its columns in expand. It inserts an explicit null into the added `NOT NULL` column |
| ActiveRecord, a fixed list of ignored columns | Fails at contract in 3 of 3 runs. The list lacked `twoshape_origin_2`, and ignoring any column makes the model name all others. The number follows the table's column order, so the recipe matches the prefix |

A wrong guess: the first test expected the new version's update to fail after a rollback, but it assigned the stored value. Such an update changes nothing, and succeeds. The test now inserts.
