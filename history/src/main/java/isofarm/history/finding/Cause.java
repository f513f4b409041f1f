package isofarm.history.finding;

/**
 * What a failure needs, as experiments showed.
 *
 * @param key equal for the findings of one group
 * @param variant distinguishes the forms in which the group's bug appears
 * @param title a short name, such as "lost update; needs a flush between the two commits"
 * @param description one or two sentences for the report
 */
public record Cause(String key, String variant, String title, String description) {
  private static final String INTRODUCED_PREFIX = "introduced/";

  /**
   * Returns this cause for a schedule that fails on the tested build and passes on its baseline.
   */
  public Cause asIntroduced() {
    return new Cause(INTRODUCED_PREFIX + getPlainKey(), variant, title, description);
  }

  public boolean isIntroduced() {
    return key.startsWith(INTRODUCED_PREFIX);
  }

  /** Returns the key that the same schedule has in a campaign without a baseline. */
  public String getPlainKey() {
    return isIntroduced() ? key.substring(INTRODUCED_PREFIX.length()) : key;
  }
}
