# A split did not undo a merge

**Found by** an independent model tester.

**Symptom.** An introduced group was merged into an old one, and its case was split out again. The old group stayed `introduced`, and kept the sightings of the other bug.

**Cause.** A split moved only the named cases. The duplicates of the merged group, and its later findings, stayed in the destination.

**Fix.** A split that takes all cases which one of the merged groups has contributed also takes that group's other findings and its cause keys. Entries of format 5 keep the old rule.

**Test.** `WaiverEditTest.splitOfAllMergedCasesUndoesTheMerge`.

**Cost.** None. Logged entries of format 5 keep the old rule.
