# java-export-results: the Java export compared point reads in another form than the adapter

- **Found by:** an independent model tester of the clients and connectors, as java-export-misses-duplicate-rows and
  java-export-confuses-empty-and-nil.
- **Symptom:** The program exited 0 on a database that returned two rows for one key, and 1 on a correct one if the proof separated nil from
  the empty value.
- **Cause:** It printed a point read as a list of cells, which is `[]` for both, whereas the adapter joins rows with ` | `.
- **Fix:** It joins rows as the adapter does, and prints an absent row as `nil`.
- **Test:** `JavaExportIT.twoRowsOfOneKeyReproduce` and `emptyValueDoesNotReproduceAnAbsentRow`.
