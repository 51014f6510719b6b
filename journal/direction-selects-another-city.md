# A direction after a street or unit selected another city

**Found by** an independent test of the row store's core.

**How it showed.** `12 Main St West Orange NJ 07050` and `12 Main St Suite 200 West New York NY 10023` got the cities West Orange and West New York.

**Cause.** The check for a city without the direction used only the older lists, and did not run after a unit.

**Fix.** Version 4 declines any undelimited city that starts with a direction, if a list has the rest of its name.

**Test.** `PostalAddressTranslatorTest.declinesTheSplitsOfVersion3ThatHaveASecondReading`. The four texts were split before the change.

**Cost.** One more of 3,199 real addresses without commas stays unparsed, and four of the 1,534 model-labelled ones.

**Siblings.** An independent test of the fix found that the unit letter in `Apt O West Orange` counted as a French direction, and that `Birds Hill Rd East St Paul MB` got the city St Paul. After an undelimited direction, a Canadian city must now be one of its province's larger ones.

`Main St East Selkirk MB` has the same form as `King St East Hamilton ON`, which is Canada's usual one. The lists have the places of 1,000 inhabitants or more, and a smaller one has a rural postal code, with 0 as its second character. So this form now needs an urban code (`declinesAnUnlistedPlaceWhoseNameEndsWithAListedOne`, which failed before). Without a code, it stays unparsed.
An independent test of that fix found East Amherst, which shares the urban code of Amherst. So the direction must also be abbreviated.
That leaves `queen street west toronto` unparsed too: 10 of 175 North American texts instead of 9, and the test's bound moved by one.
