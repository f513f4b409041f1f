package isofarm.sandbox.spin;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An instruction in a spin loop.
 *
 * @param module the file name of a program or library; for generated code, the program's name and
 *     {@link #GENERATED_SUFFIX}
 * @param offset the offset in that file, or the address of generated code
 * @param checksum of the file's bytes at {@code offset}, without which a breakpoint could corrupt
 *     the instruction of another build; 0 for generated code
 */
public record YieldPoint(String module, long offset, int checksum)
    implements Comparable<YieldPoint> {
  static final String GENERATED_SUFFIX = "[generated]";
  private static final Pattern SYNTAX =
      Pattern.compile("(.+)\\+0x([0-9a-f]{1,15})#([0-9a-f]{1,8})");

  /** Parses the result of {@link #toString}. */
  public static YieldPoint parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a yield point MODULE+0xOFFSET#CHECKSUM, but got " + text);
    }
    return new YieldPoint(
        matcher.group(1),
        Long.parseLong(matcher.group(2), 16),
        Integer.parseUnsignedInt(matcher.group(3), 16));
  }

  public boolean isGenerated() {
    return module.endsWith(GENERATED_SUFFIX);
  }

  @Override
  public int compareTo(YieldPoint other) {
    return Comparator.comparing(YieldPoint::module)
        .thenComparingLong(YieldPoint::offset)
        .thenComparingInt(YieldPoint::checksum)
        .compare(this, other);
  }

  @Override
  public String toString() {
    return module + "+0x" + Long.toHexString(offset) + "#" + Integer.toHexString(checksum);
  }
}
