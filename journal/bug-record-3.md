# record-3: downloads of a large finding exhaust the heap

**Found by.** An independent model tester of the whole cluster under faults.

**Symptom.** Sixteen downloads of a finding of 440,000 operations ended one leader after another.

**Cause.** The budget was released once the history was decoded, and each reply of 200 MB was built in memory.

**Fix.** A request holds its `HeapReservation` until its reply is written, and schedules are streamed. Stored schedules and
request bodies are charged too. A request waits 10 s for the budget and then gets 429. The dashboard, which decodes outside the
budget, prepares one download at a time.

**Tests.** `DecodeBudgetTest.decodedFindingStaysChargedUntilItsRequestEnds`.
