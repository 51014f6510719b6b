# An old-shape edit filled the wrong address field

**Found by** independent tests of the HTTP API and of related bugs.

**How it showed.** After a new-shape write, old-shape edits gave the postal codes `USA` and `97205 leave at rear dock`, the country `97205` and the unit `Beaverton`. No row was listed as unparsed.

**Cause.** `FieldEdits` chose the field by position, and asked the translator only how many fields it finds.

**Fix.** `FieldConfirmation` carries an edit only if the translator splits it into the same fields. An edit needs carrying only when another field is unknown to the translator, so up to two other fields are first removed or replaced by those of its sample texts. The same replacement must work for the fields before and after the edit.

**Test.** `OrdinarySavesTest.anyOtherEditIsTranslatedAsNewText`; ten of its cases failed before.

**Rejected.** Declining only what the translator contradicts, and words added at an undelimited end, leaves `Beaverton` as the unit, because the translator declines that text.

**Cost.** An edit inside a field that the translator does not know, such as `behind the shed` to `behind the old shed`, now leaves the text unparsed. `OrdinarySavesTest` used to require that it is carried.
