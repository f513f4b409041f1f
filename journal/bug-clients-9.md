# clients-9: a small upload exhausts the heap

**Found by.** An independent model tester of the clients and the HTTP API.

**Symptom.** A finding of 5 KB with millions of short strings ended each leader that received it.

**Cause.** The budget assumed 4 heap bytes for each content byte; a string of 3 characters takes 48.

**Fix.** The decoder charges each step, string and JSON element to the request, and stops with 413 at the whole budget or with 429
at its free part.

**Tests.** `DecodeBudgetTest.shortStringsAreChargedWithTheirHeapSize` and `jsonIsChargedWithTheSizeOfItsTree`.
