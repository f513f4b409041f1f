package isofarm.standin.engine;

import org.jspecify.annotations.Nullable;

/** The levels that {@code BEGIN} can request. */
public enum IsolationLevel {
  READ_COMMITTED("read-committed"),
  REPEATABLE_READ("repeatable-read"),
  SNAPSHOT_ISOLATION("snapshot-isolation"),
  SERIALIZABLE("serializable");

  private final String protocolName;

  IsolationLevel(String protocolName) {
    this.protocolName = protocolName;
  }

  public String getProtocolName() {
    return protocolName;
  }

  /** Returns the level with that name in any letter case, or null. */
  public static @Nullable IsolationLevel findByName(String name) {
    for (IsolationLevel level : values()) {
      if (level.protocolName.equalsIgnoreCase(name)) {
        return level;
      }
    }
    return null;
  }
}
