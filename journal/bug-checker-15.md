# checker-15: MariaDB's read skew shrinks to `no-valid-order`

**Found by.** `RealAnomaliesIT`, once. A model repeated it by shrinking read skews whose proofs cite a delete.

**Symptom.** The case was a `witnessed` `no-valid-order` instead of a `confirmed` cycle.

**Cause.** The cycle ordered a delete by the read before it. Without that read, the reply `+OK 1 row` still orders the delete,
but only the exact search uses that. So the removal failed, and became the case.

**Fix.** If a removal loses the cycle, `CandidateSearch.preserveCycle` first replaces the deletes by puts, and continues from
there if the cause is the same. A bug that needs the delete still gets the true 1-minimal case without a cycle.

**Tests.** `ShrinkerTest.readBeforeADeleteWithARowCountDoesNotCostTheCaseItsCycle`. `RealAnomaliesIT` shrinks three MariaDB
findings again.
