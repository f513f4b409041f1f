package isofarm.standin.engine;

import java.util.Locale;

/** The concurrency control mechanisms that {@code --engine} selects. */
public enum EngineKind {
  SNAPSHOT,
  SERIALIZABLE,
  LOCKING;

  public String getOptionName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public IsolationLevel getStrongestLevel() {
    return this == SNAPSHOT ? IsolationLevel.SNAPSHOT_ISOLATION : IsolationLevel.SERIALIZABLE;
  }

  /** The locking engine keeps no old versions, so it cannot serve a snapshot. */
  public boolean supportsLevel(IsolationLevel level) {
    return level.compareTo(getStrongestLevel()) <= 0
        && !(this == LOCKING && level == IsolationLevel.SNAPSHOT_ISOLATION);
  }

  /** The serializable engine is built on the snapshot engine and can have its bugs too. */
  public boolean supportsBug(Bug bug) {
    return bug.getEngine() == this || (this == SERIALIZABLE && bug.getEngine() == SNAPSHOT);
  }
}
