package isofarm.target;

import java.util.List;

/**
 * What a sandbox has refused one instance, as noun phrases.
 *
 * @param all every such feature, the latest last
 * @param unproven those without which no node has completed a start
 */
public record RefusedFeatures(List<String> all, List<String> unproven) {
  public static final RefusedFeatures NONE = new RefusedFeatures(List.of(), List.of());

  private static final int MAX_LISTED_COUNT = 5;

  public boolean hasUnprovenFeature() {
    return !unproven.isEmpty();
  }

  public boolean includesUnprovenFeaturesOf(RefusedFeatures other) {
    return all.containsAll(other.unproven);
  }

  /** Returns a further clause with the likeliest causes of a failure, or "" if there is none. */
  public String describeSuspects() {
    List<String> suspects = hasUnprovenFeature() ? unproven : all;
    return suspects.isEmpty()
        ? ""
        : "; the sandbox refused "
            + String.join(
                ", ",
                suspects.subList(Math.max(0, suspects.size() - MAX_LISTED_COUNT), suspects.size()));
  }
}
