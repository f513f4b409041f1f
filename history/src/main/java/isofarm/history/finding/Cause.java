package isofarm.history.finding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.config.ConsistencyModel;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a failure needs, as experiments showed.
 *
 * @param key equal for the findings of one group
 * @param variant distinguishes the forms in which the group's bug appears
 * @param title a short name, such as "lost update; needs a flush between the two commits"
 * @param description one or two sentences for the report
 * @param conditions the sorted names of the symptom and of the workload features in the simplest
 *     schedule that has it, such as {@code symptom:stale-read} and {@code task:gc}; empty if
 *     unknown
 */
public record Cause(
    String key,
    String variant,
    String title,
    String description,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> conditions) {
  private static final String INTRODUCED_PREFIX = "introduced/";

  /** The groups are the type of a target's failure, unless it is an anomaly, and the faults. */
  private static final Pattern RACE_KEY =
      Pattern.compile(
          "(?:((?:crash|hang|error-reply)[^+]*+)|[^+]*+)(.*?)\\+(?:preemption|race):.*"
              + "|intermediate-state\\+(?:chance|background-work)");

  private static final Pattern HOLD = Pattern.compile("\\+fault:hold-(write|sync)");

  public Cause(String key, String variant, String title, String description) {
    this(key, variant, title, description, List.of());
  }

  /**
   * Returns this cause for a schedule that fails on the tested build and passes on its baseline.
   */
  public Cause asIntroduced() {
    return new Cause(formatIntroducedKey(key), variant, title, description, conditions);
  }

  /** Returns the key of {@link #asIntroduced} for a cause with {@code key}. */
  public static String formatIntroducedKey(String key) {
    return key.startsWith(INTRODUCED_PREFIX) ? key : INTRODUCED_PREFIX + key;
  }

  /** Returns the sentence by which a description states that an experiment proved a lost commit. */
  public static String describeLoss(ConsistencyModel weakestViolatedModel) {
    return "The write is still missing after a later commit and a quiet period, which "
        + weakestViolatedModel
        + " and every stronger model forbid.";
  }

  public boolean isIntroduced() {
    return key.startsWith(INTRODUCED_PREFIX);
  }

  /** Returns the key without its location and its type of anomaly, if this is a thread race. */
  public Optional<String> findRaceKind() {
    String withoutHolds = HOLD.matcher(getPlainKey()).replaceAll("");
    // Before another fault, a held disk makes statements overlap.
    boolean isHeldRace = !withoutHolds.equals(getPlainKey()) && withoutHolds.contains("+fault:");
    Matcher matcher = RACE_KEY.matcher(isHeldRace ? withoutHolds + "+race:" : getPlainKey());
    return matcher.matches() ? Optional.of(matcher.replaceFirst("race:$1$2")) : Optional.empty();
  }

  /** Returns the key that the same schedule has in a campaign without a baseline. */
  public String getPlainKey() {
    return isIntroduced() ? key.substring(INTRODUCED_PREFIX.length()) : key;
  }
}
