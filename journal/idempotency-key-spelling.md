# An `Idempotency-Key` depended on the spelling of values

Found by an independent test of the Java client and the HTTP API.

## How it showed

A retry that sent `"5"` for `5`, `1` for `1.0` or the key column applied a second time. With a key, `100000000000000000000` was refused for a double column.

## Cause

The session was a hash of the JSON types and values.

## Fix

The session hashes numbers as decimal text, without the key column. It cannot use the shape, because a retry may follow contract. Strings are never normalized: `"05"` and `"5"` are different text.

That hash alone has two defects. The logged refusal of `5` for a text column would answer the corrected `"5"`, and a retry across the upgrade would apply twice.
So a write names the former hash as its alias, and the shard looks up both. An invalid body exchanges the two.

## Test

`RowRequestTest`, `RequestGateTest.aWriteGetsTheAnswerOfItsAliasSession` and `HttpApiIT.aKeyCoversTheValuesOfAWriteAndNotTheirSpelling`.

## Alternatives and cost

Each keyed write costs one more hash and session lookup.
