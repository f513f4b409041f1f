package isofarm.target;

import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;

/**
 * The equivalent ways in which a target can run a request. A request's {@code form} is its access
 * path times {@link #VARIANT_LIMIT}, plus its variant.
 *
 * @param variantCounts by verb, the number of statements with the same effect; 1 if absent
 * @param pathTasks by access path, the maintenance task that creates its index, or an empty string.
 *     Such a task needs a table that no transaction uses. Statements are valid without it
 * @param schemaTasks the maintenance tasks that rebuild the table or its indexes, with the same
 *     rows. They are slow and wait for open transactions, so {@link TargetInfo#tasks} omits them
 */
public record StatementForms(
    Map<Verb, Integer> variantCounts, List<String> pathTasks, List<String> schemaTasks) {
  public static final int VARIANT_LIMIT = 10;
  public static final StatementForms SINGLE = new StatementForms(Map.of(), List.of(""), List.of());

  public StatementForms withoutPaths() {
    return new StatementForms(variantCounts, SINGLE.pathTasks, schemaTasks);
  }

  public int countVariants(Verb verb) {
    return variantCounts.getOrDefault(verb, 1);
  }

  public static int encodeForm(int path, int variant) {
    return path * VARIANT_LIMIT + variant;
  }

  public static int decodePath(int form) {
    return form / VARIANT_LIMIT;
  }

  public static int decodeVariant(int form) {
    return form % VARIANT_LIMIT;
  }
}
