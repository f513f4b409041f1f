package isofarm.standin.engine;

import java.util.Locale;

/** The concurrency control mechanisms that {@code --engine} selects. */
public enum EngineKind {
  SNAPSHOT,
  SERIALIZABLE,
  LOCKING,
  DURABLE,
  REPLICATED;

  public String getOptionName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public IsolationLevel getStrongestLevel() {
    return this == SNAPSHOT ? IsolationLevel.SNAPSHOT_ISOLATION : IsolationLevel.SERIALIZABLE;
  }

  /** Returns whether the engine keeps its data on disk, and promises real-time order. */
  public boolean isPersistent() {
    return this == DURABLE || this == REPLICATED;
  }

  /** The locking and durable engines keep no old versions, so they cannot serve a snapshot. */
  public boolean supportsLevel(IsolationLevel level) {
    return level.compareTo(getStrongestLevel()) <= 0
        && (this == LOCKING || level != IsolationLevel.REPEATABLE_READ)
        && !((this == LOCKING || this == DURABLE) && level == IsolationLevel.SNAPSHOT_ISOLATION);
  }

  /** The serializable engine is built on the snapshot engine and can have its bugs too. */
  public boolean supportsBug(Bug bug) {
    return bug.getEngine() == this || (this == SERIALIZABLE && bug.getEngine() == SNAPSHOT);
  }
}
