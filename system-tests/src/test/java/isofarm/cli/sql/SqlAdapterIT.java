package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.execution.replay.Traces;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Instance;
import isofarm.target.StatementForms;
import isofarm.target.Target;
import isofarm.target.TargetFailureException;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The target protocol's semantics on each real server. Tests share an instance, reset each time.
 */
@ParameterizedClass
@EnumSource(names = {"POSTGRESQL", "MYSQL", "MARIADB", "H2"})
class SqlAdapterIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Request BEGIN = new Request(Verb.BEGIN, "read-committed", "");

  /** Only its owner can enter it, which matters when the tests run as root. */
  @TempDir static Path directory;

  private static Target target;
  private static Instance instance;

  @Parameter SqlExample example;

  @BeforeEach
  void prepareInstance() throws InterruptedException {
    if (target == null) {
      target = Targets.openTarget(example.requireCampaign().target(), directory);
      instance = target.startInstance();
    }
    assertThat(instance.resetData()).isTrue();
  }

  @AfterParameterizedClassInvocation
  static void closeTarget() {
    if (target != null) {
      instance.close();
      target.close();
      target = null;
    }
  }

  @Test
  void keysAndValuesAreByteStringsInBytewiseOrder() throws InterruptedException {
    String everyByte =
        IntStream.range(0, 256).mapToObj(Character::toString).collect(Collectors.joining());
    List<String> keys =
        List.of(
            "",
            everyByte,
            "$value",
            "'; DROP TABLE isofarm_kv; --",
            "A",
            "\\",
            "a",
            "a\0",
            "a ",
            "{d '?'}",
            "\u00c3\u00a9");
    List<String> expectedRows = new ArrayList<>();
    callRequest(1, BEGIN);
    for (String key : keys) {
      assertThat(callRequest(1, new Request(Verb.PUT, key, key))).isEqualTo(Reply.OK);
      expectedRows.addAll(List.of(key, key));
    }
    assertThat(callRequest(1, new Request(Verb.SCAN, "", "\u00ff")))
        .isEqualTo(new Reply.Rows(expectedRows));
    String largeValue = everyByte.repeat(256);
    callRequest(1, new Request(Verb.PUT, "large", largeValue));
    assertThat(readKey(1, "large")).isEqualTo(new Reply.Value(largeValue));
  }

  @Test
  void everyFormHasTheSameEffect() throws InterruptedException {
    StatementForms forms = instance.getInfo().forms();
    assertThat(forms.pathTasks()).hasSizeGreaterThan(1);
    for (int path = 0; path < forms.pathTasks().size(); path++) {
      // Shrinking may remove the step that creates a path's index.
      for (String task : new TreeSet<>(List.of("", forms.pathTasks().get(path)))) {
        assertThat(instance.getDriver().resetData()).isTrue();
        if (!task.isEmpty()) {
          assertThat(callRequest(1, new Request(Verb.MAINTAIN, task, ""))).isEqualTo(Reply.OK);
        }
        for (int variant = 0; variant < StatementForms.VARIANT_LIMIT; variant++) {
          checkForm(StatementForms.encodeForm(path, variant));
        }
      }
    }
  }

  private static void checkForm(int form) throws InterruptedException {
    List<Map.Entry<String, Reply>> script =
        List.of(
            Map.entry("BEGIN serializable", Reply.OK),
            Map.entry("GET a", Reply.NIL),
            Map.entry("PUT a 1", Reply.OK),
            Map.entry("PUT a 2", Reply.OK),
            Map.entry("APPEND a\0 1,", Reply.OK),
            Map.entry("APPEND a\0 2,", Reply.OK),
            Map.entry("PUT b 3", Reply.OK),
            Map.entry("GET a", new Reply.Value("2")),
            Map.entry("GETFORUPDATE a\0", new Reply.Value("1,2,")),
            Map.entry("SCAN a b", new Reply.Rows(List.of("a", "2", "a\0", "1,2,"))),
            Map.entry("DELETE a", Reply.ROW_DELETED),
            Map.entry("DELETE a", Reply.UNCHANGED),
            Map.entry("SCAN a c", new Reply.Rows(List.of("a\0", "1,2,", "b", "3"))),
            Map.entry("ROLLBACK", Reply.OK));
    for (Map.Entry<String, Reply> line : script) {
      assertThat(callRequest(1, Request.parseWords(List.of(line.getKey().split(" ")), form)))
          .as("%s in form %d", line.getKey(), form)
          .isEqualTo(line.getValue());
    }
  }

  /** A put that replies +OK must be visible to its transaction, even if the row had that value. */
  @Test
  void equalValueIsWrittenOrReportedUnchanged() throws InterruptedException {
    Request begin = new Request(Verb.BEGIN, "snapshot-isolation", "");
    for (int form = 0; form < instance.getInfo().forms().countVariants(Verb.PUT); form++) {
      assertThat(instance.getDriver().resetData()).isTrue();
      callRequest(1, begin);
      readKey(1, "other");
      Schedules.runSchedule(instance, "2 BEGIN read-committed\n2 PUT k 1\n2 COMMIT");
      if (callRequest(1, new Request(Verb.PUT, "k", "1", form)).equals(Reply.OK)) {
        assertThat(readKey(1, "k")).as("form %d", form).isEqualTo(new Reply.Value("1"));
      }
    }
  }

  @Test
  void deadlockAlwaysAbortsTheSameVictim() throws InterruptedException {
    List<Step> first = Schedules.runSchedule(instance, Schedules.DEADLOCK);
    assertThat(first.get(8).isBlocked()).isTrue();
    assertThat(first.get(9).reply()).matches(Reply::isAborted);
    assertThat(first.get(12).reply()).isEqualTo(new Reply.Rows(List.of("x", "3", "y", "5")));
    for (int run = 0; run < 20; run++) {
      assertThat(instance.resetData()).isTrue();
      List<Step> steps = Schedules.runSchedule(instance, Schedules.DEADLOCK);
      assertThat(Traces.areEqual(first, steps)).as("%s", steps).isTrue();
    }
  }

  @Test
  void waiterStaysListedAfterDeadlockAmongManyLocks() throws InterruptedException {
    List<String> lines = new ArrayList<>(List.of("1 BEGIN serializable"));
    IntStream.range(0, 300).forEach(key -> lines.add("1 PUT k" + key + " 1"));
    lines.add("1 COMMIT");
    IntStream.rangeClosed(1, 32)
        .forEach(
            session ->
                lines.addAll(List.of(session + " BEGIN serializable", session + " SCAN a z")));
    lines.addAll(List.of("1 PUT k1 2", "2 PUT k2 2"));
    IntStream.rangeClosed(3, 32).forEach(session -> lines.add(session + " COMMIT"));

    assertThat(
            ScheduleReplay.replaySchedule(
                    instance, Schedules.parseSteps(String.join("\n", lines)), ReplayObserver.NONE)
                .failure())
        .isNull();
  }

  @Test
  void schemaChangeWaitsForOpenTransactionAndKeepsItsRow() throws InterruptedException {
    for (String task : instance.getInfo().forms().schemaTasks()) {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance,
              Schedules.parseSteps(
                  "1 BEGIN read-committed\n1 PUT k %s\n2 MAINTAIN %1$s\n1 COMMIT\n2 BEGIN read-committed\n2 GET k\n2 COMMIT"
                      .formatted(task)),
              ReplayObserver.NONE);

      assertThat(replay.failure()).isNull();
      assertThat(replay.steps().get(2).isBlocked()).as(task).isTrue();
      assertThat(replay.steps().get(2).reply()).isEqualTo(Reply.OK);
      assertThat(replay.steps().get(5).reply()).isEqualTo(new Reply.Value(task));
    }
  }

  /** Update-then-insert either waits and updates, or fails on the duplicate key. */
  @Test
  void concurrentInsertIsNeverLostOrPartlyCommitted() throws InterruptedException {
    callRequest(1, BEGIN);
    callRequest(2, BEGIN);
    callRequest(2, new Request(Verb.PUT, "other", "1"));
    callRequest(1, new Request(Verb.APPEND, "k", "2,"));
    sendBlockedRequest(2, new Request(Verb.APPEND, "k", "3,", 1));
    instance.getDriver().sendRequest(1, Request.COMMIT);
    Reply[] replies = new Reply[3];
    while (replies[1] == null || replies[2] == null) {
      assertThat(
              instance
                  .getDriver()
                  .pollReplies(TIMEOUT.toNanos(), (session, reply) -> replies[session] = reply))
          .isTrue();
    }
    boolean isAborted = Reply.isAborted(replies[2]);
    assertThat(callRequest(2, Request.COMMIT))
        .isEqualTo(isAborted ? new Reply.Failure("ERR COMMIT outside a transaction") : Reply.OK);
    callRequest(1, BEGIN);
    assertThat(callRequest(1, new Request(Verb.SCAN, "a", "z")))
        .isEqualTo(
            new Reply.Rows(isAborted ? List.of("k", "2,") : List.of("k", "2,3,", "other", "1")));
  }

  @Test
  void commitBeforeDisconnectIsAtomic() throws InterruptedException {
    callRequest(1, BEGIN);
    callRequest(1, new Request(Verb.APPEND, "x", "1,"));
    callRequest(1, new Request(Verb.APPEND, "y", "1,"));
    instance.getDriver().sendRequest(1, Request.COMMIT);
    instance.getDriver().closeSession(1);
    try {
      Request append = new Request(Verb.APPEND, "x", "2,");
      callRequest(2, BEGIN);
      // H2's MERGE fails on the duplicate key if the commit is still under way, and waits for it.
      if (Reply.isAborted(callRequest(2, append)) && example == SqlExample.H2) {
        callRequest(2, BEGIN);
        callRequest(2, append);
      }
      callRequest(2, new Request(Verb.APPEND, "y", "2,"));

      assertThat(readKey(2, "x")).isInstanceOf(Reply.Value.class).isEqualTo(readKey(2, "y"));
      assertThat(instance.getDriver().resetData()).as("the commit's outcome is unknown").isFalse();
    } finally {
      instance.close();
      instance = target.startInstance();
    }
  }

  @Test
  void readOnlyTransactionRefusesWrites() throws InterruptedException {
    assertThat(instance.getInfo().features().contains(Feature.READ_ONLY))
        .isEqualTo(example != SqlExample.H2);
    if (example != SqlExample.H2) {
      callRequest(1, TransactionMode.fromRequest(BEGIN).withReadOnly(true).toRequest());
      assertThat(callRequest(1, new Request(Verb.PUT, "k", "1")).toString()).contains("ERR 25006");
      callRequest(1, BEGIN);
      assertThat(callRequest(1, new Request(Verb.PUT, "k", "1"))).isEqualTo(Reply.OK);
    }
  }

  @Test
  void disconnectRollsBackPreparedTransaction() throws InterruptedException {
    assertThat(instance.getInfo().features().contains(Feature.YIELD))
        .isEqualTo(example == SqlExample.POSTGRESQL);
    if (example == SqlExample.POSTGRESQL) {
      for (int session = 1; session <= 2; session++) {
        callRequest(session, Request.YIELDS_ON);
        callRequest(session, BEGIN);
        callRequest(session, new Request(Verb.APPEND, "k" + session, "1,"));
        assertThat(callRequest(session, Request.COMMIT)).matches(Reply::isYield);
      }
      assertThat(callRequest(1, Request.RESUME)).isEqualTo(Reply.OK);
      instance.getDriver().closeSession(2);
      callRequest(3, BEGIN);
      callRequest(3, new Request(Verb.APPEND, "k2", "2,"));
      assertThat(callRequest(3, new Request(Verb.SCAN, "a", "z")))
          .isEqualTo(new Reply.Rows(List.of("k1", "1,", "k2", "2,")));
    }
  }

  @Test
  void closingBlockedSessionReleasesItsLocks() throws InterruptedException {
    callRequest(1, BEGIN);
    callRequest(2, BEGIN);
    callRequest(1, new Request(Verb.PUT, "x", "1"));
    callRequest(2, new Request(Verb.PUT, "y", "2"));
    sendBlockedRequest(2, new Request(Verb.PUT, "x", "3"));
    instance.getDriver().closeSession(2);
    callRequest(3, BEGIN);
    assertThat(callRequest(3, new Request(Verb.APPEND, "y", "4,"))).isEqualTo(Reply.OK);
    assertThat(readKey(3, "y")).isEqualTo(new Reply.Value("4,"));
  }

  @Test
  void invalidRequestsAreRefusedWithoutEffect() throws InterruptedException {
    for (Request request :
        List.of(
            new Request(Verb.PUT, "k", "1"),
            Request.COMMIT,
            Request.RESUME,
            new Request(Verb.BEGIN, "serializable; DROP TABLE isofarm_kv", ""),
            new Request(Verb.MAINTAIN, "DROP TABLE isofarm_kv", ""))) {
      assertThat(callRequest(1, request).toString()).contains("ERR ");
    }
    callRequest(1, BEGIN);
    assertThat(callRequest(1, BEGIN))
        .isEqualTo(new Reply.Failure("ERR BEGIN inside a transaction"));
    assertThat(readKey(1, "k")).isEqualTo(Reply.NIL);
  }

  @Test
  void serverCrashLeavesCommitUnknownAndIsReported() throws IOException, InterruptedException {
    callRequest(1, BEGIN);
    callRequest(1, new Request(Verb.PUT, "k", "1"));
    long pid =
        Long.parseLong(
            Files.readString(instance.getDataDirectory().resolveSibling("pid")).split(" ", 2)[0]);
    ProcessHandle root = ProcessHandle.of(pid).orElseThrow();
    root.descendants().toList().forEach(ProcessHandle::destroyForcibly);
    root.onExit().join();
    try {
      assertThat(callRequest(1, Request.COMMIT)).isEqualTo(Reply.CLOSED);
      assertThatThrownBy(instance.getDriver()::checkHealth)
          .isInstanceOf(TargetFailureException.class)
          .hasMessage("the target exited with code 137 (signal 9)");
      assertThat(instance.resetData()).isFalse();
    } finally {
      instance.close();
      instance = target.startInstance();
    }
    callRequest(1, BEGIN);
    assertThat(readKey(1, "k")).isEqualTo(Reply.NIL);
  }

  private static Reply readKey(int session, String key) throws InterruptedException {
    return callRequest(session, new Request(Verb.GET, key, ""));
  }

  private static Reply callRequest(int session, Request request) throws InterruptedException {
    instance.getDriver().sendRequest(session, request);
    List<Reply> replies = new ArrayList<>();
    instance.getDriver().pollReplies(TIMEOUT.toNanos(), (number, reply) -> replies.add(reply));
    assertThat(replies).hasSize(1);
    return replies.get(0);
  }

  private static void sendBlockedRequest(int session, Request request) throws InterruptedException {
    instance.getDriver().sendRequest(session, request);
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .until(() -> instance.getDriver().probeWaits().isWaiting(session));
  }
}
