# Expand/contract and the translation rules

## Problem

Old and new app servers write the same rows for days, and the two shapes do not hold the same
information. Splitting an address loses its separators and line breaks. Joining loses the field
boundaries. Any rule that translates on every write therefore degrades data that nobody edited.

## Prior art

- [pgroll](https://github.com/xataio/pgroll) (its README) adds a physical column, backfills it, and
  keeps the pair in step with triggers. Each app version sees its own view. We took that structure:
  named shapes over one stored row, synchronized inside the write. Its rollback removes the new
  schema. Ours keeps it until `migrate discard`, because a lossy `down` cannot hold what a new
  server wrote.
- Stripe's "Online migrations at scale" (we read only
  [Simon Willison's summary](https://simonwillison.net/2023/Nov/5/online-migrations-at-scale/))
  writes to two tables, moves reads, moves writes and deletes the old data. We took the order of
  phases. Two writes from the application could be separated by a crash, so ours is one write.
- [Cambria](https://github.com/inkandswitch/cambria-project) (its README) has bidirectional lenses
  whose reverse direction accepts the previous document. Our translation likewise starts from the
  previous row.

## Options

These were compared by counterexample, not by measurement.

| Option | Counterexample |
| --- | --- |
| Store the old shape; translate on read | A new server writes street and city, and reads back the parser's opinion of the joined text. |
| Store the new shape; translate on read | An old server's line breaks come back as commas. |
| Store both; translate on every write | An old server saves a whole row to change its status. The structured address is parsed again, and may become unparsed. |
| Store both; translate only an operation whose inputs changed | Chosen. It costs 50 bytes on a 294-byte record until contract. |

## Decisions that followed

**Which values a second attempt keeps.** A cell carries a `derived` bit, and a record the attempt
that converted it. A corrected plan derives everything again except the columns of an operation that
a client changed in the new shape. Saving a derived value unchanged does not make it the client's:
otherwise each read-modify-write would preserve a wrong split. One gap remains. An absent column has
no cell and so no bit; if a client omitted an added column, a second attempt gives it the default.

**The unparsed rule is stored in the shape.** The plan is removed after contract, but
`{city: X, address_unparsed: null}` would erase the only copy of the street then too. So
`UnparsedConstraint` is part of `Shape`.

**A failing translator.** Refusing every write to such a row would let a defective plan stop the old
application, even after rollback. Always storing the row unconverted would admit one between
verification and contract, after which nobody could read it. The mapper stores it unconverted while
only the old shape is writable or if it already was unconverted, and refuses otherwise.

**Retired names.** The first version retired the purged shape's name after both contract and
discard, and let a plan reuse any retired name so that a retry after discard worked. That also
allowed v2 to v1 after contract, under which a straggler's write would be misread. Now only contract
retires a name, permanently.

**Verifying beside a rolled-back table.** Verification scans every table, and reported each unconverted row. A table
that was rolled back to baseline keeps such rows, so no other table could reach read-flip, and `migrate verify` rewrote
the wrong table. Reading the code found it; the simulator's seeds have one table. Skipping the rolled-back table
would have hidden replicas that differ there, and backfilling it would run a plan that the operator has withdrawn.
So its rows are still hashed and its converted rows still checked, and only "not converted" is accepted.
`SeveralTablesTest` failed in 1 of 3 random seeds before the fix. After it, 400 seeds passed, and 250 more with
site-only plans, renames and detach.
