package isofarm.sandbox.jvm;

import isofarm.sandbox.binary.Frame;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A bytecode instruction before which a thread can be suspended.
 *
 * @param id the argument of {@link JavaAgent#reachSite}; never 0
 * @param location {@code java:CLASS:CHECKSUM:METHOD:FILE:LINE:INDEX}, where INDEX counts the sites
 *     of the class
 * @param member for {@link Type#MEMBER}, the name and descriptor of the field or method
 */
public record JavaSite(int id, String location, Type type, String member) {
  public enum Type {
    LOCK,
    UNLOCK,

    /** A monitor, or a call of a JDK class that may synchronize. */
    SYNCHRONIZATION,

    /** A call of a JDK class with mutable state, which stands for its accesses. */
    ACCESS,

    /** A field or method of the application. Its declaration decides what the site is. */
    MEMBER
  }

  /** The parts of a location. */
  public record Position(String className, String checksum, Frame frame) {}

  private static final Pattern LOCATION =
      Pattern.compile("java:([^:]+):([0-9a-f]{8}):([^:]+):([^:]*):(\\d{1,9}):\\d+");

  static String formatLocation(
      String className, String checksum, String method, String file, int line, int index) {
    return String.join(
        ":",
        "java",
        className,
        checksum,
        escapeName(method),
        escapeName(file),
        "" + line,
        "" + index);
  }

  static String escapeName(String name) {
    return name.replace(' ', '_').replace(':', '_');
  }

  /** Returns null for a location in native code. */
  public static @Nullable Position parseLocation(String location) {
    Matcher matcher = LOCATION.matcher(location);
    if (!matcher.matches()) {
      return null;
    }
    return new Position(
        matcher.group(1),
        matcher.group(2),
        createFrame(
            matcher.group(1),
            matcher.group(3),
            matcher.group(4),
            Integer.parseInt(matcher.group(5))));
  }

  static Frame createFrame(String className, String method, String file, int line) {
    String internalName = className.replace('.', '/');
    String directory = internalName.substring(0, internalName.lastIndexOf('/') + 1);
    return new Frame(
        className + "." + method,
        file.isEmpty() ? "" : directory + file,
        line,
        SiteInserter.LIBRARY_CLASS.matcher(internalName).matches());
  }
}
