package isofarm.target.sql.dialect;

import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;

/**
 * The statement templates of one server version. Stored cases hold indexes of {@code variants} and
 * {@code paths}, so new entries go last.
 *
 * <p>Variables are {@code $table}, {@code $key}, {@code $value}, {@code $start}, {@code $end},
 * {@code $successor} (the next possible key), {@code $expected}, {@code $order} (the direction and
 * limit of a scan), {@code $hash} (64 bits of the key), and the {@code $match}, {@code $range} and
 * {@code $hint} of an {@link AccessPath}.
 *
 * @param variants the equivalent statements of each data verb. A write either gives the key the
 *     requested state or fails
 * @param tasks the maintenance tasks that may run at any time, by name
 * @param indexes the statements that create the index of a path, by the path's name. {@code $index}
 *     is a space and the index's name, or empty
 * @param schemaChanges the tasks that rebuild the table or its indexes beside transactions, by name
 */
public record SqlCatalog(
    Map<Verb, List<String>> variants,
    List<AccessPath> paths,
    Map<String, String> tasks,
    Map<String, String> indexes,
    Map<String, String> schemaChanges) {}
