# operator-16: init forgets ids and accepts reserved ones

**Found by.** An independent model tester of the operator's tools.

**Symptom.** The address of r3 got the id r5 after a mistyped host. The id `worker` put the admin token into the workers'
directory.

**Cause.** `init` knew only the last `cluster.json`, and used ids as file names unchecked.

**Fix.** It also reads the addresses in the subdirectories of earlier replicas, which works for existing configurations. It
refuses `ca`, the role names, dots, and ids with the suffix of a configuration file.

**Tests.** `AdministrationIT.initReturnsToMembersThatAnEarlierInitReplaced` and `initRefusesAnIdThatNamesAnotherFile`.
