# The EDN export changed the verdict (also clients-12)

- **Found by:** an independent model tester of the checker, and one of the clients
- **Symptom:** Exports of clean histories had write skew, and a read skew through a scan disappeared.
- **Cause:** Jepsen's format has no levels and no scans.
- **Fix:** `JepsenSubset` omits what could add an anomaly, and `export` warns of each omission. Nil reads for a scan's absent keys
  were rejected: as item reads they are anomalies under `repeatable-read`.
- **Test:** `FileVerdictTest`
