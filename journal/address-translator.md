# The postal-address translator

## Problem

Contract deletes the original text, so a wrong split is permanent, while an unparsed one can be
corrected later. At least 90% of complete US and Canadian addresses should still split, with or
without commas. Every replica runs the translator on every row, so it must be deterministic and
fast.

## Options

- **One regular expression** was the provisional version (commit 1b8e420). It needs commas: without
  them, the end of the street depends on word lists.
- **A statistical tagger** was not built. It returns its best labelling for any text, and we need a
  refusal.
- **A scanner with word lists** was chosen. Country, postal code and region are closed
  vocabularies, read from the right. House number, street and unit are read from the left. The rest
  must be a plausible city, and each token must belong to a field.

Without a delimiter, each possible boundary between street and city is tried. A known city decides
it; otherwise exactly one boundary must be valid. Version 1 knew only model-written lists of large
cities. Version 2 adds a gazetteer of US places by state.

## Results of version 1

All labels are model-labelled, by the model that wrote the grammar, so they overstate accuracy. Only
the first run on a set says anything about unseen text.

| Set | First run | After fixes |
| --- | --- | --- |
| 175 complete US and Canadian | 166 split, none wrong | 171 |
| The same without commas | 157 split, 1 wrong | 165 |
| 104 other: European, incomplete, or not to be split | none wrong; 2 wrong without commas | none wrong |
| 72 rare forms and 16 not to be split, written afterwards | 49 split, 5 wrong | 63 split, 1 wrong |

## Wrong guesses

- *Up to three words after a street type are a city.* "12 Elm St blue house Keene NH" gave the city
  "blue house Keene". Several undelimited words now need a listed city or a typical prefix or
  suffix. "Swift Current" and "Key West" then stayed unparsed until they were listed.
- *Delimiter-free ambiguity always shows as two valid boundaries.* After that change, "12 Main St
  Louis MO" had one, and gave the city "Louis". The street may no longer take part of a listed city.
- *A street without a type may have three words.* That accepted "24 Hour Fitness" and "500 Main John
  Smith". It now needs one word, or a prefix as in "El Camino Real".

## Evaluation on unseen sets

The target is no wrong split in 300 new addresses, with 90% of the complete US and Canadian ones
split. Set 1 was written without reading the translator. Each later set was written after the
previous fix, by the model that made the fix, and reuses the same kinds of address. All are
model-labelled. The table has each set's first run; the sets are now `evaluation-N.txt` in the tests.

| Set | Size | Wrong | Complete US and Canadian, split correctly | Wrong splits |
| --- | --- | --- | --- | --- |
| 1 (version 1) | 300 | 3 | 208 of 231, 90.0% | `gravel pike east` / `greenville`; the cities `Salem Bend` and `beware of dog` |
| 2 | 307 | 3 | 222 of 245, 90.6% | the street `1405 Calle Real big dog`, and two like it |
| 3 | 291 | 1 | 226 of 235, 96.2% | the street `84 Lumber 1019 Route 519` |
| 4 | 300 | 1 | 229 of 238, 96.2% | `Harbor Dr` / `S Venice` |
| 5 | 280 | 1 | 216 of 225, 96.0% | `Wyandotte Street` / `East Windsor`, in Ontario |
| 6 (version 2) | 304 | 0 | 244 of 251, 97.2% | |

"Complete" excludes about 20 addresses per set that carry a name or a delivery note. No field holds
those, so they must stay unparsed. Counting them, set 6 has 244 of 271, 90.0%.

Testing stopped at the first clean set, so set 6 does not show a rate of zero. Sets 3 to 6 together
had 3 wrong splits in 1,175.

| After set | Cause | Fix |
| --- | --- | --- |
| 1 | Form alone cannot tell "Salem Bend" from "Rochester Hills", or know that "East Greenville" exists. | 35,642 place names from the US Census Gazetteer, taken from Debian's `weather-util-data` 2.4.4. An unknown name of several words needs a typical prefix or suffix even after a comma. |
| 2 | Nothing ends a street whose type comes first. | Its name has at most two words before a delimiter, and one otherwise. |
| 3 | The search for a second house number skipped the word before the type. | It checks that word. |
| 4 | The first fix preferred the longest place name, but Florida has both Venice and South Venice. | If both exist, the direction goes to the city only if that is a listed large one. |
| 5 | The list of large cities has no regions, so a US name matched in Canada. | The gazetteer must confirm it for the state. |

The gazetteer alone was not enough, since postal names such as North Chelmsford are not Census
places. A direction between a street and a small US town therefore stays unparsed without a comma;
that is 4 of the 7 misses in set 6. Requiring every city to be known was rejected, because it would
refuse misspellings and most of Canada.

Wrong splits that remain possible: a one-word remark in place of the city, a remark that ends like a
street ("312 Cedar Sarah Hill Austin TX"), and "Main St South Portland ME" meant as Portland.

The gazetteer is not consulted for a listed city after a comma or an unambiguous street type. On set
3, three alternating runs took 489, 512 and 504 ns per address before, and 510, 512 and 502 ns after
the fourth fix. Loading it costs about 60 ms, once. Other timings are in
[record-layout.md](record-layout.md).

## Version 3

Version 2 shipped in 0.1.0. Addresses from outside the six sets then showed five kinds of wrong result:
a signed road number became the unit, a country code became a state, a postal code of another state
was accepted, `North` went to a large city without evidence, and `join` wrote continental addresses
in an order that `split` declined.

**Keeping version 2.** A replica upgraded during a backfill must derive the same values as before.
A frozen copy of the package would be 1,700 duplicate lines. A filter over version 2's output can
decline, but cannot split anything new. So the grammars branch on `Tokens.isVersion2()`, and the
lexicon has one mask array per version. A digest over 202,000 texts, taken from the released jar,
pins version 2's `split` and `join`.

**Evaluation.** The real addresses are the npm package `rrad` 1.1.0, and the city and ZIP code pairs
are `zipcodes` 8.0.0. Neither is in the repository. Rules were fitted to one half of each. The table
has the first run on the other half, as right / wrong; the rest were declined.

| Set | Size | Version 2 | Version 3 |
| --- | --- | --- | --- |
| Real US addresses | 1,599 | 1,505 / 0 | 1,561 / 0 |
| The same without commas | 1,599 | 1,491 / 1 | 1,520 / 1 |
| The same with commas, without the state | 1,599 | 0 / 0 | 1,446 / 0 |
| Every ZIP code's city, after a real street | 20,868 | 20,098 / 0 | 20,240 / 0 |
| The same without commas | 20,868 | 19,218 / 7 | 19,138 / 4 |
| Model-labelled, written to provoke wrong splits (set 7) | 70 | 10 / 21 | 30 / 13 |

The 4 were cities such as `O Fallon`, and 10 of the 13 were road classes and country codes; all are
fixed. Still wrong, because the text does not say: `63rd Lane E Arvada` (unit E),
`Wellington Road #7` (a road number), `10 Royal Oak Park IL` (cut short) and `29015 Vitoria ES` (Brazil).

The round-trip property found a kind that no label had: `148 Gold Flat Rd, Nevada City` gave the unit
`Flat Rd`. The set had that address only without its comma.

**Wrong guesses.**

- *A street with a leading direction has no trailing one, so `West` starts the city.* Houston has
  W Sam Houston Pkwy South. Any direction that two cities can claim is now declined, which costs
  20 of the 2,148 older labelled texts, such as `301 Clematis St West Palm Beach FL`.
- *A country code needs no comma before it.* That read `10115 Berlin BE` as Belgium. The postal
  code must now have that country's form.

**Speed,** in ns of CPU per generated address, three alternating runs on a busy machine: `split` took
506, 455 and 552 in 0.1.0, and 520, 513 and 511 now; `join` 120, 140 and 134, and 127, 135 and 134.
The first draft took 611 and 778 to split and 187 to join. It looked each region up in a boxed hash
map, and tokenized the region in every `join`. `isRecoverable` adds about 100 ns to a split.
