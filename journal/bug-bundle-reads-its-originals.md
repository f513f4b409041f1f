# A worker tested the originals of a bundle, and not the submitted files

**Found** earlier, and listed under unrecorded-input.

**Symptom.** A bundle's script started its server by an absolute path into the bundle's own directory. If that directory was rebuilt while the campaign was queued or running, or a worker had another version, the verdict was about those files.

**Cause.** Only a stored build was checked for such paths, by a recorded start.

| Option | Why not, or why |
| --- | --- |
| Record a start of each tested build too | It is exact, but delays every campaign by a start, and adds one to targets that count theirs. |
| Search the bundle for its own path | It misses a computed path, and debug information often has that path. |
| Mount the copy over the original | It needs namespaces, which Docker's default profile refuses. |
| **Compare the directory with the copy, and record a start only after a difference** | Chosen. While the files are equal, it does not matter which ones the target reads. |

After a difference, the worker discards its present tasks and opens the build again. If the target reads a changed original, the worker refuses the build. Otherwise it watches only the originals that the target reads, usually none.

**On the real programs,** one run each:

| The directory is rebuilt | Path | Exit code |
| --- | --- | --- |
| while a broken build is queued, and is correct now | absolute | 0 before the fix, and 3 now |
| the same | relative | 1 |
| while a correct build runs, and is broken now | absolute | 3, after the grace period of two minutes for its seeds |
| the same | relative | 0 |

**Cost.** A worker that has the directory compares it with the copy when it opens the build, and then its change times at most every 200 times that check's duration, or 2 s.
A difference costs one start, and during a campaign also one task of each slot. Work in the last interval before the check still counts.

**Left.** A path outside the bundle's directory, one that the target first opens after two transactions, and a bundle that is an archive. Nothing was submitted with which the first could be compared.

**Tests.** `ImplicitBundleTest.testedBundleIsRefusedOnlyIfItReadsAChangedOriginal` and `originalThatATestedBundleReadsStaysWatchedAfterAnotherFileHasChanged`.

**A slow end.** Two model testers changed the originals during campaigns of 25 and 18 s. One exited with 3 after 436 s, and the other still ran after 420 s. The cause was not examined, and no test shows it.
