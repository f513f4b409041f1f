package isofarm.standin.server;

import isofarm.standin.engine.Statement;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests of the target protocol, named as on the wire. */
enum Command {
  GET(1, null, Statement.Kind.GET),
  PUT(2, null, Statement.Kind.PUT),
  APPEND(2, Feature.APPEND, Statement.Kind.APPEND),
  DELETE(1, Feature.DELETE, Statement.Kind.DELETE),
  SCAN(2, Feature.SCAN, Statement.Kind.SCAN),
  GETFORUPDATE(1, Feature.LOCK, Statement.Kind.GET_FOR_UPDATE),
  COMMIT(0, null, Statement.Kind.COMMIT),
  ROLLBACK(0, null, Statement.Kind.ROLLBACK),
  BEGIN(1, null, null),
  PING(0, null, null),
  BUILD(0, null, null),
  FEATURES(0, null, null),
  SESSION(0, Feature.WAITS, null),
  WAITS(0, Feature.WAITS, null),
  RESET(0, Feature.RESET, null),
  TASKS(0, Feature.MAINTAIN, null),
  MAINTAIN(1, Feature.MAINTAIN, null),
  YIELDS(1, Feature.YIELD, null),
  RESUME(0, Feature.YIELD, null);

  private static final Map<String, Command> BY_NAME = new HashMap<>();

  static {
    for (Command command : values()) {
      BY_NAME.put(command.name(), command);
    }
  }

  final int argumentCount;

  /** The feature that offers the command; null if the command is required. */
  final @Nullable Feature feature;

  /** Null unless the command executes inside a transaction. */
  final Statement.@Nullable Kind statementKind;

  Command(int argumentCount, @Nullable Feature feature, Statement.@Nullable Kind statementKind) {
    this.argumentCount = argumentCount;
    this.feature = feature;
    this.statementKind = statementKind;
  }

  /** Returns the command with that name in any letter case, or null. */
  static @Nullable Command findByName(String name) {
    Command command = BY_NAME.get(name);
    return command != null ? command : BY_NAME.get(name.toUpperCase(Locale.ROOT));
  }
}
