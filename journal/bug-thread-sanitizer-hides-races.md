# ThreadSanitizer hid every race between critical sections

**Found by** an independent model tester, who also suspected the prefixes below.

**Symptom.** A C store with such a race failed with ASan, and passed with TSan.

**Cause.** Each lock passes through an interceptor in `libtsan`. That file was not read, so the stack ended there, without a frame of the application.

**Fix.** The file is read. Interceptors count as library code, and the first instruction of each `__tsan_atomic` function is a site. The rest of the runtime still has no locations.
`libasan` stays unread: it hides no lock, and its frames would change the locations of stored cases.

**The same mistake.** Every function named `mi_*`, `tc_*`, `je_*`, `tcache_*` or `arena_get*` counted as an allocator's, and so all of MyISAM. These prefixes now count only in a binary that has the allocator.

**Test.** `LanguagePreemptionTest.threadSanitizerHidesNoMutex` and `threadSanitizerHidesNoAtomicOperation`, and `CodeRoleTest`. Only GCC's runtime was run.

**Cost.** `libtsan` is read for such a build. It was not timed.
