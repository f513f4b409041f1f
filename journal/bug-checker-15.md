# checker-15 (open): MariaDB's read skew shrinks to `no-valid-order`

- **Found by:** `RealAnomaliesIT`, once.
- **Symptom:** The case had the name `no-valid-order` instead of that of a cycle.
- **Cause:** Not diagnosed. It appeared with the stricter proof rules, perhaps that of checker-5.
- **Fix:** None yet.
- **Test:** `RealAnomaliesIT.mariadbReadSkewKeepsItsName`, expected to fail.
