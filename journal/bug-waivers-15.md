# A fixed bug kept failing through a muted one

**Found by** an independent model tester.

**Symptom.** A fixed bug of `SCAN` stayed `still-failing` beside a muted bug of `GET`, although its case has no `GET`.

**Cause.** The serial run adds reads of its own, and their failure counted as a hit of the stored schedule. A comparison could cover an added bug in the same way.

**Fix.** A failure of the serial run is another failure. It is uploaded, and judged by its own cause.

**Test.** `RetestTest.failureOfTheSerialRunsOwnReadIsAnotherFailure`.

**Cost.** Such a failure is uploaded and reduced as a finding of its own.
