package isofarm.history.finding;

/**
 * What a failure needs, as experiments showed.
 *
 * @param key equal for the findings of one group
 * @param variant distinguishes the forms in which the group's bug appears
 * @param title a short name, such as "lost update; needs a flush between the two commits"
 * @param description one or two sentences for the report
 */
public record Cause(String key, String variant, String title, String description) {}
