package isofarm.cli.command;

import isofarm.base.EnumNames;
import isofarm.checker.CheckResult;
import isofarm.checker.Checker;
import isofarm.checker.OrderedReadCommitted;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.Set;

/** Elle's variants of read committed, which only {@code check} accepts; weakest first. */
enum WeakModel {
  READ_UNCOMMITTED(ConsistencyModel.READ_COMMITTED, true),
  STRONG_SESSION_READ_UNCOMMITTED(ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION, true),
  STRONG_READ_UNCOMMITTED(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION, true),
  STRONG_SESSION_READ_COMMITTED(ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION, false),
  STRONG_READ_COMMITTED(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION, false);

  /** The classes that read committed forbids and that reads of uncommitted writes can cause. */
  private static final Set<String> DIRTY_READ_CLASSES =
      Set.of(
          "G1a",
          "G1b",
          "G1c",
          "G1c-process",
          "G1c-realtime",
          "dirty-update",
          "incompatible-order",
          "internal");

  /** The weakest model of a campaign that implies this one. */
  final ConsistencyModel strongerModel;

  private final boolean allowsDirtyReads;

  WeakModel(ConsistencyModel strongerModel, boolean allowsDirtyReads) {
    this.strongerModel = strongerModel;
    this.allowsDirtyReads = allowsDirtyReads;
  }

  /** The result can have anomalies that this model does not {@linkplain #forbids forbid}. */
  CheckResult checkHistory(History history, int signatureLimit) {
    return this == READ_UNCOMMITTED
        ? Checker.checkHistory(history, strongerModel, signatureLimit)
        : OrderedReadCommitted.checkHistory(history, strongerModel, signatureLimit);
  }

  boolean implies(WeakModel other) {
    return strongerModel.implies(other.strongerModel)
        && (other.allowsDirtyReads || !allowsDirtyReads);
  }

  boolean forbids(Anomaly anomaly) {
    String adyaClass = anomaly.adyaClass();
    return strongerModel.implies(anomaly.weakestViolatedModel())
        && (anomaly.weakestViolatedModel() == ConsistencyModel.READ_COMMITTED
            || adyaClass.startsWith("G0")
            || adyaClass.startsWith("G1c"))
        && !(allowsDirtyReads && DIRTY_READ_CLASSES.contains(adyaClass))
        && anomaly.proof().abortCases().stream().allMatch(each -> forbids(each.anomaly()));
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
