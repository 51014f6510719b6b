# Indexes and constraints of new columns

## Problem

A plan was refused if a replaced column had an index or a constraint. In a trial as a new user, dropping them first took a lookup from 0.1 to 43 ms. Seven DDL statements then had to be run by hand at both sites.

## Decision

The old objects stay until contract. A job builds the new ones after the conversion, and contract exchanges them.

| Question | Options | Choice |
| --- | --- | --- |
| When to build | Before the conversion, or after it | After. A constraint would see unconverted rows, and each converted row would also update the new index |
| How to rename columns in a definition | Replace identifiers in the text, or let PostgreSQL do it | A scratch table in a block that is rolled back. A lexer cannot tell a column `date` from the type, and the scratch table also checks the definition against the new type |
| How a plan declares one | A key per SQL option, or the SQL itself | The SQL, which a user can copy from a framework's migration. Only PostgreSQL's deparsed form reaches the real table |
| What to derive for changed values | Everything, with the `down` expression in place of the column; or only plain indexes | Only plain indexes. `CHECK (weight < 100)` would be wrong for grams, and `down` may call the driver's functions, which cleanup must leave unused |
| Where the list is kept | Derived anew from the catalog, or in a table | The replicated table `twoshape.new_objects`. Otherwise dropping an original would drop its replacement |
| When the standby builds | With the primary, or after it | Once the stream carries the primary's record. An earlier unique index could refuse a duplicate that the primary still had, and stop the stream |
| Names until contract | Final, or with a suffix | A suffix from the attempt. `CREATE INDEX CONCURRENTLY` cannot be marked in its own transaction, and the name alone shows whose object it is |

A query looks for a violating row before each build. A `NOT VALID` check would refuse the old version's updates of that row, and a failed unique index goes on refusing some writes.

A new attempt drops the objects under its lock. While rows are converted again, a new value can equal another row's earlier one.

A site copy starts after the build. Its snapshot would hold back `CREATE INDEX CONCURRENTLY` for the whole copy.

An object whose columns are all dropped needs no entry in the plan. `drop_column` states that intent, and `plan check` lists the object.

## Two refusals that foreign keys met

`ON DELETE SET NULL` updates a column that a phase may have closed: the old one while the old shape is disabled, and the new one in expand. The parent's delete would have failed.
Both refusals now let a trigger's update pass. That decides no value, because such a write is translated like any other.

## Originals that change

The first suffix depended only on the original's name. An index that the owner created again as unique kept its plain replacement, and contract dropped the unique one.
The suffix now hashes the definition too. The original's OID would not do, because it differs between the sites and changes with `REINDEX CONCURRENTLY`.
The outdated replacement is dropped once its successor is built, because the new version may need that index meanwhile.
A site copy can change how PostgreSQL prints a definition, such as an `IN` list of `varchar`. The new primary then builds that object once more, which costs only time.

A row of `twoshape.new_objects` ends when both its original and its replacement are gone. Before, dropping another column of an index left a build that failed for ever, and held contract.

## Not done

Another table's foreign key to a replaced column, a primary key, and an owned sequence still stop a plan. The time for which the short locks delay a write has not been measured on a large table.
