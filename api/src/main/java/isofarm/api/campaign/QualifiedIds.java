package isofarm.api.campaign;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Campaign ids of the form {@code ID.UID}. A restore can give an id such as {@code c2} to another
 * campaign, whereas a campaign's uid survives a restore and is never reused.
 */
public final class QualifiedIds {
  public static final int UID_DIGIT_COUNT = 16;

  private static final Pattern FORMAT =
      Pattern.compile(
          "(c\\d+(?:"
              + CampaignDefinition.BASELINE_SUFFIX
              + ")?)\\.([0-9a-f]{"
              + UID_DIGIT_COUNT
              + "})");

  private QualifiedIds() {}

  public static String formatId(String id, String uid) {
    return id + "." + uid;
  }

  /** Returns nothing unless {@code id} is qualified. */
  public static Optional<String> findUid(String id) {
    Matcher matcher = FORMAT.matcher(id);
    return matcher.matches() ? Optional.of(matcher.group(2)) : Optional.empty();
  }

  /** Replaces each qualified id in {@code text} by its plain id. */
  public static String removeUids(String text) {
    return FORMAT.matcher(text).replaceAll("$1");
  }
}
