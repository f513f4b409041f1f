package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rules for scan options, range deletes, savepoints and conditional puts. They check the
 * meaning of the arguments; how these operations combine with others is left to a campaign.
 */
final class OperationRules {
  private OperationRules() {}

  static void checkReverseScan(ScriptClient client) throws RuleViolation, InterruptedException {
    commitRows(client, "b", "c", "d");
    client.expectRead(
        createScan(client, "c", "e", new ScanOptions(true, 0)), createRows(client, "d", "c"));
    client.expectRead(
        createScan(client, "a", "c", new ScanOptions(true, 0)), createRows(client, "b"));
  }

  static void checkScanLimit(ScriptClient client) throws RuleViolation, InterruptedException {
    commitRows(client, "b", "c", "d");
    client.expectRead(
        createScan(client, "a", "e", new ScanOptions(false, 2)), createRows(client, "b", "c"));
    client.expectRead(
        createScan(client, "c", "e", new ScanOptions(false, 3)), createRows(client, "c", "d"));
    if (client.getInstance().getInfo().features().contains(Feature.REVERSE_SCAN)) {
      client.expectRead(
          createScan(client, "a", "e", new ScanOptions(true, 2)), createRows(client, "d", "c"));
    }
  }

  static void checkRangeDelete(ScriptClient client) throws RuleViolation, InterruptedException {
    commitRows(client, "a", "b", "c", "d");
    client.commitWritesAfterRead(
        createGet(client.createKey("b")),
        new Reply.Value("b"),
        new Request(Verb.DELETERANGE, client.createKey("b"), client.createKey("d")));
    for (String name : List.of("a", "b", "c", "d")) {
      boolean isDeleted = name.equals("b") || name.equals("c");
      client.expectRead(
          createGet(client.createKey(name)), isDeleted ? Reply.NIL : new Reply.Value(name));
    }
  }

  static void checkSavepoints(ScriptClient client) throws RuleViolation, InterruptedException {
    String keptKey = client.createKey("a");
    String undoneKey = client.createKey("b");
    Request rollback = new Request(Verb.ROLLBACKTO, "s1", "");
    client.commitWrites(
        createPut(keptKey, "1"),
        new Request(Verb.SAVEPOINT, "s1", ""),
        createPut(undoneKey, "2"),
        new Request(Verb.SAVEPOINT, "s2", ""),
        rollback,
        createPut(undoneKey, "3"),
        rollback);
    client.expectRead(createGet(keptKey), new Reply.Value("1"));
    client.expectRead(createGet(undoneKey), Reply.NIL);
  }

  static void checkConditionalPut(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    int session = client.beginTransaction();
    client.expectReply(session, Request.createConditionalPut(key, "1", "2"), Reply.MATCHED);
    client.expectReply(session, Request.createConditionalPut(key, "1", "3"), Reply.MISMATCHED);
    client.expectReply(
        session,
        Request.createConditionalPut(client.createKey("absent"), "", "4"),
        Reply.MISMATCHED);
    client.expectReply(session, Request.COMMIT, Reply.OK);
    client.expectRead(createGet(key), new Reply.Value("2"));
  }

  /** Commits a row for each of {@code names}, whose value is the name. */
  private static void commitRows(ScriptClient client, String... names)
      throws RuleViolation, InterruptedException {
    client.commitWrites(
        Stream.of(names)
            .map(name -> createPut(client.createKey(name), name))
            .toArray(Request[]::new));
  }

  private static Request createScan(
      ScriptClient client, String start, String end, ScanOptions options) {
    return new Request(Verb.SCAN, client.createKey(start), client.createKey(end))
        .withScanOptions(options);
  }

  private static Reply createRows(ScriptClient client, String... names) {
    return new Reply.Rows(
        Stream.of(names).flatMap(name -> Stream.of(client.createKey(name), name)).toList());
  }
}
