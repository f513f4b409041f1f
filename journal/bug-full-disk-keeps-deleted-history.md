# Deleting archived findings freed no space on a full disk

- **Found by:** An independent model tester.
- **Symptom:** With under 256 MiB free, `admin delete-findings` succeeded, but the histories stayed.
- **Cause:** They leave their pack only when the archive is written again, and a full disk refused every blob. A refused archive also blocked those of all later campaigns.
- **Fix:** A blob that replaces an archive may take half of the log's reserve, on the leader and on its peers. The log is compacted every 64 MiB, so the other half suffices.
  Pack entries have a constant time, so an unchanged pack keeps its hash and takes no more space. A campaign whose archive does not fit is skipped for 10 minutes.
- **Limit:** The remaining findings of the changed packs must fit into that half. If they do not, delete more of that campaign's findings.
- **Test:** `ArchiveApiTest.deletedHistoryLeavesItsArchiveAlthoughEveryDiskIsFull`.
- **Cost:** A deletion may take half of the log's reserve on a full disk.
