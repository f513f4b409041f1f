# No race was found in a stripped Go 1.26 program with cgo

- **Found by** an independent model tester.
- **Showed as:** a default campaign exited with 0 on such a build, and had a case after 23 s on the unstripped one.
- **Cause:** Go 1.26 leaves the start of the code out of the function table's header. With an external linker, the only other source was the symbol `runtime.text`.
- **Fix:** `GoTable` reads the address from the runtime's `moduledata`, which it finds by its first two fields. That replaces the header's field and the guess for internally linked programs.
  The address was right in all eight stripped builds of Go 1.19 and 1.26, linked internally and by GNU ld, with and without `-buildmode=pie`. The tester's build gave three sightings in its first run.
- **Left:** lld leaves the addresses of a position-independent program to the loader, so such a build still needs its symbols. That was not tried.
- **Test:** `GoTableTest`, which clears the header's field in a build of the installed Go.
- **Cost:** one scan of a data section for each Go binary. It was not timed.
