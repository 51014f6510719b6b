# Correct and bounded CEL functions

## Problem

On 91fcf68, `join` stored `Cher NULL_VALUE`, `double("72F")` was 72, and one 240 KB value through `replace` exhausted two nodes' heaps.
About 190 probes of cel-java 0.15.0 with null, malformed and boundary input found more: `format` prints `null` and ignores extra values,
`split(',', -1)` loses a part, `math.trunc` saturates at 2^63, `-0.0 < 0` is true, and -59.5 s has -1 minutes. `TransformTest` lists each result before and after.

## Options

| Option | Drawback |
| --- | --- |
| A timeout | Replicas would disagree on which rows fail. |
| Check the result's size | `replace` has already allocated it. |
| A static cost estimate in `plan check` | With 256 KiB inputs it refuses any `replace` by a column. |
| Wrap every overload, and charge each call from its arguments before it runs (chosen) | It uses three classes that the library marks or names as internal. A test compares the overloads with the library's own. |

The corrections are version 2 of a translator named `cel`. A migration from 0.1.0 keeps version 1 until it is amended, because its replicas have stored
those results up to different cursors. The cost limit applies to both: a stored result above it fails verification, which is better than a dead node.

Bundling a time zone database would make nodes agree always, but CEL reads the JDK's. Its release is therefore compared before expand and amend, for plans that can name a zone.
A JDK update in mid-migration is not refused; verification compares the replicas.

## What failed

- Charging only arguments left a test running for 10 minutes. The library traverses every list that a call returns, even `dyn()`, and 20 nested `cel.bind`s share 4^20 elements. Each node's result is now charged too.
- Charging a search as text length times substring length would refuse a 20-character literal on the largest value. Only indexes where the first character matches are charged.
- The first wrappers broke every dynamically dispatched call, and the test of null arguments still passed, since it expects failures. That led to the comparison with the library.

## Measurements

Thread CPU time with a 256 MiB heap, on 32 cores at a load average of 55.

| Expression | 91fcf68 | Now |
| --- | --- | --- |
| `string(int(math.round(double(text) * 100.0)))`, last pass of three alternating runs | 392, 244, 228 ns | 800, 728, 911 ns |
| `text.replace('a', text)` on 240 KB | `OutOfMemoryError` | fails in 1-3 ms |
| The slowest of 11 costly expressions on 240 KB: a regular expression, and 9,900 absorbed errors | | 94-109 ms; 159 ms cold |

So one costly expression still delays its event loop by about 0.1 s, and each output column has its own budget.
