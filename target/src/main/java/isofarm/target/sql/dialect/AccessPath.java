package isofarm.target.sql.dialect;

/**
 * One way to make the server find rows. The components are fragments of {@link SqlCatalog}
 * templates.
 *
 * @param name also that of the task which creates the path's index, if it needs one
 * @param match the condition that selects {@code $key}
 * @param range the condition that selects the keys from {@code $start} to before {@code $end}
 * @param hint follows the table's name
 * @param wrapper the text around {@code $statement}, such as planner settings
 * @param requiredText a template without it gets no {@code wrapper}
 */
public record AccessPath(
    String name, String match, String range, String hint, String wrapper, String requiredText) {
  static final AccessPath DEFAULT = forExpression("default", "k");

  /** Finds one key by a range scan, which locks gaps. */
  static final AccessPath RANGE = DEFAULT.withMatch("range", "k >= $key AND k < $successor");

  /** Returns a path through {@code expression}, whose value is the key. */
  static AccessPath forExpression(String name, String expression) {
    return new AccessPath(
        name,
        expression + " = $key",
        expression + " >= $start AND " + expression + " < $end",
        "",
        "$statement",
        "");
  }

  AccessPath withMatch(String newName, String newMatch) {
    return new AccessPath(newName, newMatch, range, hint, wrapper, requiredText);
  }

  AccessPath withHint(String newHint) {
    return new AccessPath(name, match, range, " " + newHint, wrapper, requiredText);
  }

  AccessPath withWrapper(String newWrapper) {
    return new AccessPath(name, match, range, hint, newWrapper, requiredText);
  }

  AccessPath withRequiredText(String text) {
    return new AccessPath(name, match, range, hint, wrapper, text);
  }

  /** Substitutes this path into {@code template}. */
  public String applyPath(String template) {
    String statement =
        template.replace("$match", match).replace("$range", range).replace("$hint", hint);
    return statement.equals(template) || !template.contains(requiredText)
        ? statement
        : wrapper.replace("$statement", statement);
  }
}
