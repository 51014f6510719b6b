# A keyed DELETE applied twice across the upgrade

**Found by** an independent test of the HTTP fixes, before their release.

**Symptom.** A DELETE that 0.2.0 had applied was retried with its key after the upgrade, and removed a newer row.

**Cause.** A rewrite of the write's identity encoded an empty row for DELETE, where 0.2.0 encoded none. The stored session no longer matched.

**Fix.** DELETE encodes no row.

**Test.** `WriteIdentityTest` pins the sessions of all three methods.
