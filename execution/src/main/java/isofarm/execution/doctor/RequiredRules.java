package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;

import isofarm.config.Limit;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rules for the required commands. */
final class RequiredRules {
  private static final int MAX_KEY_BYTES = 256;
  private static final int MAX_VALUE_BYTES = 64 << 10;

  private RequiredRules() {}

  /** Returns the rules that hold on every protocol. */
  static List<Rule> listTransactionRules(int sessionCount) {
    return List.of(
        new Rule(
            "an absent key reads as nil",
            client -> client.expectRead(createGet(client.createKey("k")), Reply.NIL)),
        new Rule("a transaction reads its own write", RequiredRules::checkOwnWrite),
        new Rule(
            "a committed write is visible to a later transaction",
            client -> checkRoundTrip(client, client.createKey("k"), "1")),
        new Rule("ROLLBACK discards writes", RequiredRules::checkRollback),
        new Rule(
            "ROLLBACK outside a transaction returns +OK",
            client -> client.expectReply(client.openSession(), Request.ROLLBACK, Reply.OK)),
        new Rule("closing a connection rolls back its transaction", RequiredRules::checkClose),
        new Rule(
            sessionCount + " connections can be open at once",
            client -> checkConnections(client, sessionCount)));
  }

  /** Returns the rules that only a server of the target protocol itself can break. */
  static List<Rule> listWireRules(Map<Limit, Long> limits) {
    int keyBytes =
        (int) Math.min(MAX_KEY_BYTES, limits.getOrDefault(Limit.KEY_BYTES, Long.MAX_VALUE));
    int valueBytes =
        (int)
            Math.min(
                Math.min(MAX_VALUE_BYTES, limits.getOrDefault(Limit.VALUE_BYTES, Long.MAX_VALUE)),
                Math.max(
                    0, limits.getOrDefault(Limit.TRANSACTION_BYTES, Long.MAX_VALUE) - keyBytes));
    return List.of(
        new Rule(
            "a statement or COMMIT outside a transaction returns -ERR",
            RequiredRules::checkOutsideTransaction),
        new Rule(
            "BEGIN inside a transaction returns -ERR",
            client -> client.expectError(client.beginTransaction(), client.createBegin())),
        new Rule(
            "BEGIN with an unknown level returns -ERR",
            client ->
                client.expectError(
                    client.openSession(), new Request(Verb.BEGIN, "no-such-level", ""))),
        new Rule("an unknown command returns -ERR", RequiredRules::checkUnknownCommand),
        new Rule("command names are case-insensitive", RequiredRules::checkLetterCase),
        new Rule(
            "keys and values are byte strings",
            client -> checkRoundTrip(client, client.createKey("\0\r\n \u00ff"), "\u00c3\r\n$1\0")),
        new Rule(
            "an empty value differs from nil",
            client -> checkRoundTrip(client, client.createKey("k"), "")),
        new Rule(
            "256-byte keys and 64 KiB values are accepted, unless target.limits has lower sizes",
            client -> checkSizeLimits(client, keyBytes, valueBytes)));
  }

  private static void checkOwnWrite(ScriptClient client)
      throws RuleViolation, InterruptedException {
    int session = client.beginTransaction();
    client.expectReply(session, createPut(client.createKey("k"), "1"), Reply.OK);
    client.expectReply(session, createGet(client.createKey("k")), new Reply.Value("1"));
    client.expectReply(session, Request.COMMIT, Reply.OK);
  }

  private static void checkRoundTrip(ScriptClient client, String key, String value)
      throws RuleViolation, InterruptedException {
    client.commitWrites(createPut(key, value));
    client.expectRead(createGet(key), new Reply.Value(value));
  }

  private static void checkRollback(ScriptClient client)
      throws RuleViolation, InterruptedException {
    int session = client.beginTransaction();
    client.expectReply(session, createPut(client.createKey("k"), "1"), Reply.OK);
    client.expectReply(session, Request.ROLLBACK, Reply.OK);
    client.expectRead(createGet(client.createKey("k")), Reply.NIL);
  }

  private static void checkClose(ScriptClient client) throws RuleViolation, InterruptedException {
    int session = client.beginTransaction();
    client.expectReply(session, createPut(client.createKey("k"), "1"), Reply.OK);
    client.closeSession(session);
    client.expectRead(createGet(client.createKey("k")), Reply.NIL);
    checkRoundTrip(client, client.createKey("k"), "2");
  }

  private static void checkConnections(ScriptClient client, int sessionCount)
      throws RuleViolation, InterruptedException {
    for (int count = 0; count < sessionCount; count++) {
      client.expectReply(client.openSession(), Request.ROLLBACK, Reply.OK);
    }
  }

  private static void checkOutsideTransaction(ScriptClient client)
      throws RuleViolation, InterruptedException {
    int session = client.openSession();
    client.expectError(session, createGet(client.createKey("k")));
    client.expectError(session, createPut(client.createKey("k"), "1"));
    client.expectError(session, Request.COMMIT);
  }

  private static Reply callRawCommand(ScriptClient client, String name)
      throws InterruptedException {
    return Objects.requireNonNull(client.getInstance().getDriver().findRawCommandSupport())
        .callRawCommand(List.of(name));
  }

  private static void checkLetterCase(ScriptClient client)
      throws RuleViolation, InterruptedException {
    Reply reply = callRawCommand(client, "pInG");
    if (!reply.equals(new Reply.Status("PONG"))) {
      throw new RuleViolation(
          "pInG returned " + ScriptClient.describeReply(reply) + "; expected +PONG", false);
    }
  }

  private static void checkUnknownCommand(ScriptClient client)
      throws RuleViolation, InterruptedException {
    Reply reply = callRawCommand(client, "NOSUCHCOMMAND");
    if (!(reply instanceof Reply.Failure failure && failure.text().startsWith("ERR"))) {
      throw new RuleViolation(
          "NOSUCHCOMMAND returned " + ScriptClient.describeReply(reply) + "; expected -ERR", false);
    }
  }

  private static void checkSizeLimits(ScriptClient client, int keyBytes, int valueBytes)
      throws RuleViolation, InterruptedException {
    String prefix = client.createKey("");
    checkRoundTrip(
        client,
        prefix + "k".repeat(Math.max(0, keyBytes - prefix.length())),
        "v".repeat(valueBytes));
  }
}
