# Ordinary saves, and rules across plans

## Problem

Ordinary application requests against 91fcf68 showed five faults that no test drew:

- A client that omits nulls from its JSON saved an unchanged row, and the lossy `up` reverted `out_for_delivery` to `in_transit`.
- Correcting one ZIP digit in the old shape nulled six fields that a client had written, because `up` declines `rear dock`.
- The new shape could not clear an unparsed address.
- An untranslatable write was refused on a converted row, and accepted on one that backfill had not reached.
- A second plan that read one split field dropped the constraint, so a PUT erased the only copy of unparsed text.

The checker agreed with the product on the first two, since both had the same rules. It missed the last because it took its constraints from the product's shapes.

## Nulls

| Option | Drawback |
| --- | --- |
| When all inputs become absent, make the null outputs absent too | An unchanged save still changes the other shape's reply. |
| Do that only when the client wrote this side last | A third rule to explain, for little gain. |
| Compare values only (chosen) | Whether a null is present depends on history, so the checker's model must derive the target anew at the first expand. A new attempt brings back an omitted null, at a new version. |

The first version stored every added null as derived. The format test showed that this changed the bytes of ordinary inserts, so only target cells get the flag.

## Edits inside one field

"`down` of the result equals the text" is necessary and not sufficient: with it alone, `, ring twice` extends the country, and a whole new address goes into a lone postal code.
`FieldEdits` puts a marker in each field in turn and calls `down`, which gives the text around that field for any translator in a few joins.
Searching for the field's value in the text was rejected as quadratic on repetitive text. An edit is carried if exactly one field explains it, it adds no separator,
it keeps half of the shorter text, and `up` finds no additional field. Each condition came from a counterexample in `OrdinarySavesTest`; none was tuned on data.
A declined edit loses no text. New-shape edits of `merge_columns` still split at the separator, as the manual promises.

The model shares the search with the product, as it does `up` and `down`. It decides by itself when to use it, and checks the result.

## Independence from backfill

A write now converts the record first and then applies itself, so the result is the same by construction. That costs one more translation when a write changes
the translated columns of an unconverted row, once per row (not measured).

## Constraints in later plans

Refusing every plan that reads a split field would forbid dropping `country`. So the constraint moves to the operation's outputs, and only plans for which that is
meaningless are refused. A dropped field needed its own rule: the new shape cannot null it, so unparsed text written there does.
The model judges a later shape's write by its translation to the earlier shape, whatever constraints the later shape declares.

## Does the simulator find them?

First failing seed in `GuardRemovalTest` at f9c808a, with one fix removed:

| Removed | Seed |
| --- | --- |
| Null equals absent | 3 |
| The carried edit | 5 |
| The clearing PATCH | 2 |
| The inherited constraint | 30 |

The simulator drew no untranslatable value then, so the dependence on backfill is covered by a property in `OperationPropertiesTest`.
