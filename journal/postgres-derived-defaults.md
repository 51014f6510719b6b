# Defaults and properties of new columns

## Problem

A change of `integer DEFAULT 5` to `bigint` stored null for each new-shape insert, also after contract, and lost the column's comment and statistics target. Nothing reported it.
A required `add_column` demanded a `default` for the old rows. That stayed for ever, so an insert that forgot the column stored the placeholder instead of failing.

## A target's default

The default must outlive the generated functions, and PostgreSQL allows no subquery in one. These options were reasoned about, and the last was built.

| Option | Why not |
| --- | --- |
| Let the trigger fill a null target | It cannot tell an omitted column from an explicit null, and it ends at contract |
| Put the default on the stored column | Old-shape inserts would get it too |
| Substitute the default into the plan's SQL | That needs a parser, and evaluates a volatile default once per use |
| Always keep a wrapper function | `DEFAULT 5` would become a call |
| **Evaluate a constant, and let `EXPLAIN` inline any other** | Chosen |

The first version gave up if the planner did not inline. A test showed that this is the rule for CEL with a sequence or a random default, because compiled CEL reads each input twice. Contract now moves that one function to the table's schema.

Until contract the default is on the view, inside `COALESCE(NULL, ...)`, which tells it from the owner's. Each installation derives it again, so it follows an amendment and a change of the source's default.
A deferred split gets none: a default for the unparsed text would conflict with the fields of every insert.

`NOT NULL` is not inherited, because the plan's `nullable` already states it and the shape records it.

## `old_shape_value`

Dropping `default` at contract would have changed what existing plans do, so the value for old rows has its own key. It is the table's default until contract, because the old version inserts there.
The view overrides it with `default` or null. The row store has no column defaults, so there the two keys have the same effect.

## A default that passed through the old type

A test as a user compared the result of cleanup with the same change made offline. After `int` to `bigint`, the default was `nextval(...)::integer::bigint`, which fails at 2^31.
After `timestamp` to `timestamptz`, it was `now()::timestamp AT TIME ZONE 'UTC'`, which is hours off in a session of another zone. Both are faithful translations of the old default, and neither is what the owner wants.

`ALTER COLUMN TYPE` keeps the default's expression and ignores `USING`. Copying that rule would give a column in grams the default in kilograms.
So only the two round trips are removed from the inlined expression. A translation that stays a function call keeps the conversion, because its parameter has the old type.
