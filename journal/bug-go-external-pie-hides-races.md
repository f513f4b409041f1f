# No race was found in an externally linked Go PIE

**Found by** an independent model tester.

**Symptom.** Every position-independent build with cgo passed with a race that the plain build showed.

**Cause.** The external linker merges the section of Go's function table into `.data.rel.ro`.

**Fix.** `GoTable` looks for the table's header there.

**Test.** `LanguagePreemptionTest.otherGoroutineRunsDuringASuspension`, with `external-pie`.

**Cost.** One search of `.data.rel.ro` when such a program is read. It was not timed.
