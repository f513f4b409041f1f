package isofarm.yardstick.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class BugSwitchTest {
  private static final int CONTROL_SESSION = 0;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvFileSource(resources = "/bug-schedules.csv", delimiter = '|')
  void changesReplyOnlyWhenBugIsOn(
      String bugName, String steps, String correctReply, String faultyReply) throws Exception {
    EngineType engineType = EngineType.parsePrefix(bugName);
    assertThat(runSteps(engineType, List.of(), steps)).startsWith(correctReply);
    assertThat(runSteps(engineType, List.of(bugName), steps)).startsWith(faultyReply);
  }

  private String runSteps(EngineType engineType, List<String> bugNames, String steps)
      throws Exception {
    var options =
        new ServerOptions(engineType, Files.createTempDirectory(directory, "data"), 0, 1, bugNames);
    Engine engine = Server.openEngine(options);
    var sessions = new HashMap<Integer, Session>();
    sessions.put(CONTROL_SESSION, new Session(engine, options, CONTROL_SESSION));
    String reply = "";
    for (String step : steps.split("; ", -1)) {
      String[] words = step.split(" ", -1);
      int sessionId = Integer.parseInt(words[0]);
      if (sessions.putIfAbsent(sessionId, new Session(engine, options, sessionId)) == null) {
        sessions.get(sessionId).handleRequest("BEGIN", engineType.getIsolation());
      }
      reply = sessions.get(sessionId).handleRequest(Arrays.copyOfRange(words, 1, words.length));
    }
    return reply.replace("\r\n", " ");
  }
}
