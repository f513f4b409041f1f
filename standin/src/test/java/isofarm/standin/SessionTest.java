package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The protocol's rules and the engines' deterministic choices. */
class SessionTest {
  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SERIALIZABLE", "LOCKING"})
  void refusesRequestsInWrongState(EngineKind engine) {
    List<String> replies = new ArrayList<>();
    Session session =
        TestDatabases.createDatabase(engine, Set.of(), 0)
            .openSession(reply -> replies.add(TestDatabases.formatReply(reply)));
    for (String request :
        List.of(
            "GET x",
            "COMMIT",
            "RESUME",
            "BEGIN chaos",
            "BEGIN",
            "MAINTAIN none",
            "YIELDS OFF",
            "ROLLBACK",
            "BEGIN read-committed",
            "BEGIN read-committed",
            "MAINTAIN gc",
            "RESET",
            "PUT x")) {
      session.handleRequest(List.of(request.split(" ")));
    }
    assertThat(replies.subList(0, 7)).allMatch(reply -> reply.startsWith("-ERR "));
    assertThat(replies.subList(7, 9)).containsOnly("+OK");
    assertThat(replies.subList(9, 13)).allMatch(reply -> reply.startsWith("-ERR "));
  }

  @Test
  void refusesLevelThatEngineCannotProvide() {
    assertReplies(
        EngineKind.SNAPSHOT,
        "1 BEGIN serializable => -ERR the snapshot engine does not support isolation level 'serializable'");
    assertReplies(
        EngineKind.LOCKING,
        "1 BEGIN snapshot-isolation => -ERR the locking engine does not support isolation level 'snapshot-isolation'");
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SERIALIZABLE", "LOCKING"})
  void resetRemovesAllKeys(EngineKind engine) {
    assertReplies(engine, "1 PUT x 1; 1 COMMIT; 1 RESET => +OK; 1 SCAN a z => []");
  }

  @Test
  void pausedCommitHoldsLatchAndAcceptsOnlyResume() {
    assertReplies(
        EngineKind.SNAPSHOT,
        """
        1 YIELDS ON; 1 PUT x 1; 1 COMMIT => +YIELD commit-validated
        2 PUT y 2; 2 COMMIT => +OK
        3 WAITS => [:2 :1]
        1 PING => -ERR only RESUME is valid while a statement is paused
        1 RESUME => +OK
        3 WAITS => []
        """);
  }

  @Test
  void youngestTransactionIsDeadlockVictimEvenIfItWaitedFirst() {
    assertReplies(
        EngineKind.LOCKING,
        """
        1 PUT x 1; 2 PUT y 2
        2 GET x => -ABORTED deadlock
        1 GET y => nil
        """);
  }

  @Test
  void waitersAreGrantedInArrivalOrder() {
    assertReplies(
        EngineKind.LOCKING,
        """
        1 APPEND x 1; 3 APPEND x 3; 2 APPEND x 2; 4 GET x => 132
        2 COMMIT; 3 COMMIT; 1 COMMIT
        """);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SERIALIZABLE"})
  void snapshotSurvivesAutomaticGarbageCollectionUntilAgeLimit(EngineKind engine) {
    assertReplies(
        engine,
        """
        2 PUT x old; 2 COMMIT; 1 GET y
        repeat 1000: 2 PUT x $i; 2 COMMIT; 2 DELETE x; 2 COMMIT
        1 GET x => old
        repeat 99000: 2 PUT x $i; 2 COMMIT
        1 GET x => -ABORTED snapshot too old
        """);
  }

  private static void assertReplies(EngineKind engine, String scriptText) {
    ScriptRun run =
        new ScriptRun(
            TestDatabases.createDatabase(engine, Set.of(), 0),
            engine.getStrongestLevel(),
            Script.parseText(scriptText));
    assertThat(run.findMismatches(false)).isEmpty();
  }
}
