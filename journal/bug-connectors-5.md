# `doctor` skipped eight rules on a target with faults

**Found by** an independent model tester.

**Symptom.** With `faults` or several nodes it called a target ready that broke three rules of the protocol.

**Cause.** It asked whether the driver is a `RawCommandSupport`, which the routing driver around it is not.

**Fix.** `Driver.findRawCommandSupport` reaches through to the first node. The replicated stand-in and etcd pass the added rules.

**Test.** `DoctorTest.wireRulesAreCheckedOnATargetWithFaults`.

**Cost.** `doctor` runs eight more rules on such targets, and may fail a shim that it passed.
