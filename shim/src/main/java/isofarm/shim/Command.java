package isofarm.shim;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests that a session handles, named as on the wire. */
public enum Command {
  BEGIN(1, null),
  GET(1, null),
  PUT(2, null),
  APPEND(2, Feature.APPEND),
  DELETE(1, Feature.DELETE),
  SCAN(2, Feature.SCAN),
  GETFORUPDATE(1, Feature.LOCK),
  COMMIT(0, null),
  ROLLBACK(0, null),
  PING(0, null),
  BUILD(0, null),
  FEATURES(0, null),
  SESSION(0, Feature.WAITS),
  WAITS(0, Feature.WAITS),
  RESET(0, Feature.RESET),
  TASKS(0, Feature.MAINTAIN),
  MAINTAIN(1, Feature.MAINTAIN),
  YIELDS(1, Feature.YIELD),
  RESUME(0, Feature.YIELD),
  DELETERANGE(2, Feature.DELETE_RANGE),
  SAVEPOINT(1, Feature.SAVEPOINT),
  ROLLBACKTO(1, Feature.SAVEPOINT),
  PUTIF(3, Feature.CONDITIONAL_PUT);

  /** The limit of a scan without {@code LIMIT}. */
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  private static final Map<String, Command> BY_NAME = new HashMap<>();

  static {
    for (Command command : values()) {
      BY_NAME.put(command.name(), command);
    }
  }

  private final int argumentCount;

  /** The feature that offers the command; null if the command is required. */
  private final @Nullable Feature feature;

  Command(int argumentCount, @Nullable Feature feature) {
    this.argumentCount = argumentCount;
    this.feature = feature;
  }

  /** Returns the command with that name in any letter case, or null. */
  public static @Nullable Command findByName(String name) {
    Command command = BY_NAME.get(name);
    return command != null ? command : BY_NAME.get(name.toUpperCase(Locale.ROOT));
  }

  /**
   * Returns the command of {@code request}.
   *
   * @param isPaused whether the session has a paused statement
   * @throws IllegalArgumentException if a target with {@code features} must refuse the request
   */
  public static Command parseRequest(
      List<String> request, Set<Feature> features, boolean isPaused) {
    Command command = findByName(request.get(0));
    if (command == null || !command.isOffered(features)) {
      throw new IllegalArgumentException("unknown command '" + request.get(0) + "'");
    } else if (request.size() - 1 - (command == SCAN ? countScanOptionWords(request, features) : 0)
            != command.argumentCount
        && !(command == BEGIN
            && declaresReadOnly(request)
            && features.contains(Feature.READ_ONLY))) {
      throw new IllegalArgumentException(
          command + " takes " + command.argumentCount + " arguments, not " + (request.size() - 1));
    } else if (isPaused != (command == RESUME)) {
      throw new IllegalArgumentException(
          isPaused ? "only RESUME is valid while a statement is paused" : "no statement is paused");
    } else if (command == YIELDS && !request.get(1).equalsIgnoreCase("ON")) {
      throw new IllegalArgumentException("YIELDS takes ON, not '" + request.get(1) + "'");
    }
    return command;
  }

  /**
   * Returns how many words after the range of {@code scan} are options that {@code features} offer.
   */
  private static int countScanOptionWords(List<String> scan, Set<Feature> features) {
    return (features.contains(Feature.REVERSE_SCAN) && isReverseScan(scan) ? 1 : 0)
        + (features.contains(Feature.SCAN_LIMIT) && parseScanLimit(scan) != NO_LIMIT ? 2 : 0);
  }

  /** Returns whether {@code scan} is {@code SCAN start end REVERSE}, with or without a limit. */
  public static boolean isReverseScan(List<String> scan) {
    return scan.size() > 3 && scan.get(3).equalsIgnoreCase("REVERSE");
  }

  /**
   * Returns the count with which {@code scan} ends after {@code LIMIT}, or else {@link #NO_LIMIT}.
   */
  public static int parseScanLimit(List<String> scan) {
    int lastIndex = scan.size() - 1;
    return lastIndex >= 4
            && scan.get(lastIndex - 1).equalsIgnoreCase("LIMIT")
            && scan.get(lastIndex).matches("[1-9][0-9]{0,8}")
        ? Integer.parseInt(scan.get(lastIndex))
        : NO_LIMIT;
  }

  /** Returns whether {@code begin} is {@code BEGIN level read-only}. */
  public static boolean declaresReadOnly(List<String> begin) {
    return begin.size() == 3 && begin.get(2).equalsIgnoreCase("read-only");
  }

  /** Returns whether a read-only transaction must refuse this command. */
  public boolean isWriteOrLock() {
    return this == PUT
        || this == APPEND
        || this == DELETE
        || this == GETFORUPDATE
        || this == DELETERANGE
        || this == PUTIF;
  }

  private boolean isOffered(Set<Feature> features) {
    return feature == null
        || features.contains(feature)
        || (this == SESSION && features.contains(Feature.BATCH));
  }
}
