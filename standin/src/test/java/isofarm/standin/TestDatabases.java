package isofarm.standin;

import static java.util.stream.Collectors.joining;

import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.Reply;
import isofarm.standin.server.Database;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/** Creates in-process databases and renders their replies as text. */
final class TestDatabases {
  private TestDatabases() {}

  static Database createDatabase(EngineKind engine, Set<Bug> bugs, long seed) {
    Set<Bug> orderedBugs = EnumSet.noneOf(Bug.class);
    orderedBugs.addAll(bugs);
    return new Database(
        engine, orderedBugs, EnumSet.allOf(Feature.class), "test", new SplittableRandom(seed));
  }

  /** Returns a line with its prefix, a bulk string as is, {@code nil}, or {@code [a b]}. */
  static String formatReply(Reply reply) {
    if (reply instanceof Reply.Line line) {
      return line.text();
    }
    if (reply instanceof Reply.Bulk bulk) {
      return Objects.toString(bulk.value(), "nil");
    }
    return ((Reply.Array) reply)
        .elements().stream().map(TestDatabases::formatReply).collect(joining(" ", "[", "]"));
  }
}
