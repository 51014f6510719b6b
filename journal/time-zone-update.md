# A JDK update changed derived values

**Found by** a review of the project's records.

**How it showed.** A node with another time zone database derives another value from a named zone, at the same row version.

**Cause.** The databases were compared only at expand and at an amendment.

**Fix.** An attempt records a checksum of the rules of the zones that it names. A node whose rules differ fails that transform, and names both releases and the remedy. Converted rows stay readable. An update that leaves those zones alone changes nothing. A computed zone name, or an attempt of 0.2.0, depends on the whole release; 0.1.0 recorded none, so nothing can be compared.

**Test.** `TransformTest.nodeWithOtherTimeZoneRulesTranslatesNothingUntilAnAmendment`.

**Rejected.** A node that refuses to start cannot take part in the amendment that adopts the new rules. A bundled database would age with each release.

**Cost.** From the first such update until the amendment, writes of those columns fail on the shards that updated nodes lead.
