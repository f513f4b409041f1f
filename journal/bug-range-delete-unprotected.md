# range-delete-unprotected: a range delete that does not protect its gaps passed

- **Found by:** a model that planted the defect, in one seed.
- **Cause:** the search, and not the checker. With a serializable engine that validates only the rows that a range delete removed, `check` found a valid order for each of the six passing histories that it was given.
  Only an insert into the range shows the defect, and a round with range deletes preloaded all its keys. Four runs of 30,000 operations had 67 committed range deleters, and 2 concurrent writes in their ranges.
- **Fix:** such a round leaves half of its keys absent, unless another parameter preloads them. Four runs then had 89 range deleters and 9 such writes.
- **Result:** runs of 250,000 operations found the defect with 3 of 4 seeds, and before with 1 of 4. The sample is small. Only 4% of the rounds have range deletes, so a short campaign can still miss it.
- **Cost:** a seed gives other statements, so run parameters have generator format 4, and `fuzz --parameters` refuses older ones. The first change forgot that, and an independent model tester showed a pass on a broken build.
- **A test that depended on the statements:** `FuzzIT` shrinks a seed's first finding of a type, but sorted the files by name, so that a new tenth finding preceded the second. The tenth has a scan, and its 1-minimal
  case is a phantom, with the previous release too. The test now sorts by number, with the same seed and assertions.
- **Test:** `RoundShapeTest.rangeDeleteCoversAConcurrentInsertOfAContendedKey`, which counts 36 such inserts, and 3 before.
