# Unexplained findings that may be false alarms

A model review of the journal collected these. None has a schedule that replays, and most histories are lost. A test would only repeat a campaign
that passes, so there is none.

| finding | state |
| --- | --- |
| `internal` on H2 at read committed | Very likely H2's own. A model developer's plain JDBC program, with five threads and the adapter's statements, missed its own write through the secondary key 7 times in 68,615 transactions with deletes, and never in 372,896 without. The original history is lost |
| a PostgreSQL hang on an append | Very likely the reused process id of [hunt.md](hunt.md), which is fixed. It had no fault, so [targets-22](bug-targets-22.md) does not fit. 206,023 further transactions gave no hang |
| a failed campaign on the correct snapshot engine | Unexplained; no log was kept |
| six H2 sightings under kills | Their histories are lost. They came with 39 lost commits, which [plain JDBC also shows](nodes-and-links.md). A later campaign had four lost commits, and a `long-fork` whose cycle passed through one of them |
| a `partial-commit` on H2 under kills | H2 has that bug. In a plain JDBC program with `WRITE_DELAY=0`, six threads wrote one number to four rows in each transaction, and the JVM halted at a random time. Two of 400 restarts showed a part of a transaction, and one a corrupt file |
| an H2 race and a JE anomaly | As [races.md](races.md) and [yardstick.md](yardstick.md) describe them, a lost insert and a scan of a deleted key, both violate the model. Only whether the engine or the yardstick's adapter is at fault is open |
| 45 yardstick cases without a single explanation | They come from builds with planted bugs, so they accuse no correct build. Which bug explains each was not examined |
