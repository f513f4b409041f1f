package isofarm.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Converts between enum constants and their kebab-case names in files and on the command line. */
public final class EnumNames {
  private EnumNames() {}

  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Parses {@code text} in any letter case, with hyphens, underscores or spaces between words. */
  public static <E extends Enum<E>> E parseName(Class<E> type, String description, String text) {
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equals(text)) {
        return constant; // Every step of a history file takes this path.
      }
    }
    String name = text.strip().toLowerCase(Locale.ROOT).replace('_', '-').replace(' ', '-');
    List<String> validNames = new ArrayList<>();
    for (E constant : type.getEnumConstants()) {
      if (formatName(constant).equals(name)) {
        return constant;
      }
      validNames.add(formatName(constant));
    }
    throw new InvalidInputException(
        "unknown "
            + description
            + " '"
            + text
            + "'; expected one of: "
            + String.join(", ", validNames));
  }
}
