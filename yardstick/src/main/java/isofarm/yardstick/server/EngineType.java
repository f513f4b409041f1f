package isofarm.yardstick.server;

import java.util.Locale;

/** The engines that {@link Server} can serve, each at one isolation level. */
public enum EngineType {
  LSM("engine.LsmEngine", "serializable"),
  SHARDED("engine.ShardedEngine", "snapshot-isolation"),
  LOCKING("engine.LockingEngine", "serializable"),
  THREADED("engine.ThreadedEngine", "serializable"),
  H2("embedded.H2Engine", "snapshot-isolation"),
  JE("embedded.JeEngine", "serializable"),
  DUCKDB("embedded.DuckDbEngine", "snapshot-isolation");

  private final String className;
  private final String isolation;

  EngineType(String relativeClassName, String isolation) {
    this.className = "isofarm.yardstick." + relativeClassName;
    this.isolation = isolation;
  }

  /** Returns the engine that the first word of {@code name} denotes, as in {@code lsm-clean}. */
  public static EngineType parsePrefix(String name) {
    return valueOf(name.split("-", 2)[0].toUpperCase(Locale.ROOT));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getIsolation() {
    return isolation;
  }

  String getClassName() {
    return className;
  }
}
