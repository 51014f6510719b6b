# A house number became the unit, and a province the country

**Found by** an independent test of the operator's tools.

**How it showed.** `8120 - 128 A Street, Surrey, BC` got the unit 8120, and `Via Roma 1, 03100 Frosinone, FR` the country France.

**Cause.** The grammar accepted "A Street" as a name. A comma before a country code skipped the check for Italian provinces.

**Fix.** Version 4 leaves both forms unparsed (`Ambiguities`).

**Test.** `PostalAddressTranslatorTest.declinesTheSplitsOfVersion3ThatHaveASecondReading`.

**Cost.** None of the 1,534 model-labelled addresses changed.
