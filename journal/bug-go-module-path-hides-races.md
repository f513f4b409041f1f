# No race was found in Go modules such as etcd and bbolt

**Found by** an independent model tester.

**Symptom.** A store with a race in its commit failed as `example.org/store`, and passed as `go.example.org/store`.

**Cause.** The pattern for the compiler's symbols, `go.`, also matched import paths. The patterns for standard packages such as `log` and `runtime` had the same mistake.

**Fix.** An import path that starts with a host name is decided first.

**Test.** `CodeRoleTest`.

**Cost.** None.
