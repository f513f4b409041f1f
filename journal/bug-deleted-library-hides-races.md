# No race was found in a library that its loader had deleted

- **Found by** an independent model tester.
- **Showed as:** a JVM extracted its C++ engine to a temporary file, loaded it and deleted it, as JNI bindings do. A default campaign of 60 s exited with 0, and with `deleteOnExit` with 1.
- **Cause:** `Locations` read a library at the first preemption, by the path of its mapping.
- **Fix:** a library that exists only in the sandbox is read when it is mapped. The tester's store had a sighting in its first run.

| option | why not |
| --- | --- |
| `/proc/PID/map_files` | It needs a capability outside the user namespace. |
| Keep a descriptor of each library | Each restart would keep one more deleted copy in memory. |
| Read every library when it is mapped | Runs without preemptions would pay for all of them. |

- **Left:** `addr2line` cannot open the file, so such a case names functions but no lines.
- **Test:** `PreemptionTest.libraryThatWasDeletedAfterItsLoadHasLocations`.
- **Cost:** a `readlink` and a `stat` for each mapped library, and the checksums of an extracted one at each start. It was not timed.
