# An edit erased the fields of a foreign address

**Found by** an independent test of the fixes to translation.

**How it showed.** Changing the house number of an address in New Zealand left it unparsed, although a client had written its fields. The [confirmation of edits](carried-edit-wrong-field.md) caused this.

**Cause.** It replaced at most two unknown fields, and such an address has three or four.

**Fix.** As a last step it replaces all other fields. An edit that changes only digits, and the length by at most two, needs no confirmation: the value keeps the form that the client gave to that field.

**Test.** `OrdinarySavesTest.editIsCarriedInACountryThatTheTranslatorLacks`.
