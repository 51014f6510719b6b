# A trigger of another table that uses a replaced column

## Problem

`plan check` passed for a schema in which a trigger on `lines` ran `UPDATE orders SET total = ...`. In the new version's sessions `orders` is the view, which
has no `total`, so the new version could not insert into `lines`. Only the contract gate named the function.

## Options

| Option | Result |
| --- | --- |
| Show the old columns in the view | Not built. It changes the new version's `SELECT *`, and cannot work with a reused name |
| Let the driver run `ALTER FUNCTION ... SET search_path` | Not built. The driver would have to guess the old version's path, which can differ per tenant, and need not own the function |
| Refuse every function that mentions the table and the column | It would refuse functions that only the old version calls |
| **Refuse the functions that a write runs implicitly** | Chosen: those of triggers, defaults, constraints and policies, and those that they call |

The remedy is one `ALTER FUNCTION`, and needs no change to an application. `ImplicitFunctionsIT` follows it through contract under both versions.
