# One Go processor hid races

- **Found by:** A model review of [the fix for the processor count](bug-processor-count-hides-races.md).
- **Symptom:** With `GOMAXPROCS=1` in isofarm's environment, as a container with a CPU limit may set it, a Go store with a race passed in the sandbox.
- **Cause:** The target inherited the variable. A suspended goroutine keeps its processor, so no other statement ran during a suspension.
- **Fix:** Starts for preemptions always get `GOMAXPROCS=4`, unless `target.env` sets it. Other starts, and the seeds of formats 4 and 5, still inherit it.
- **Test:** `SandboxIT.runWithRacesReplacesAnInheritedGoProcessorCount`. With `GOMAXPROCS=1`, four runs of 3,000 operations on that store all passed before, and all find the race now.
- **Cost:** A value that the target needs must be in `target.env`.

**Open** (`one-go-processor-hides-races`): `target.env`, a start script or the program itself can still choose one processor. Its races can pass, and a replay of a race's case says "absent",
although Go's preemption by signal can cause them in production. That signal also shows a few here: a test with two timers lost its update after a suspension of 100 ms. `LanguagePreemptionTest.goProgramWithOneProcessorRunsDuringASuspension` is expected to fail. Neither option was built:

| option | judgement |
| --- | --- |
| A replay is inconclusive if no other statement finished during the suspension | The usual fix of a race holds a lock across the window, and an event loop serves nobody else either. Both would get exit code 3 forever. |
| Suspend the goroutine instead of its thread | The right fix. It needs a call into Go's scheduler, which is unsafe at most instructions and differs between releases. |
