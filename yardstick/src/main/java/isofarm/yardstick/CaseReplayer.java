package isofarm.yardstick;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Replays a case without drift on servers that it starts. If isofarm started them, it would prove
 * each absence, which takes 40 starts.
 */
record CaseReplayer(
    Isofarm isofarm,
    CampaignOptions options,
    String engine,
    Path caseFile,
    boolean isCrash,
    Path directory)
    implements Attribution.Replayer {
  /** Takes the majority of three, because an engine's timer can change a single replay. */
  @Override
  public boolean reproducesWith(List<String> bugNames) throws IOException, InterruptedException {
    Build build = Build.combineBugs(engine, bugNames);
    boolean isFirstHit = replayOnce(build);
    return replayOnce(build) == isFirstHit ? isFirstHit : replayOnce(build);
  }

  private boolean replayOnce(Build build) throws IOException, InterruptedException {
    Path dataDirectory = Files.createTempDirectory(directory, "replay");
    List<String> command =
        options.buildServerCommand(build, /* abortProbability= */ 0).stream()
            .map(
                word -> word.replace("{port}", "0").replace("{data_dir}", dataDirectory.toString()))
            .toList();
    Process server =
        new ProcessBuilder(command).redirectError(Path.of(dataDirectory + ".log").toFile()).start();
    try (var output = server.inputReader()) {
      int port = Integer.parseInt(output.readLine());
      boolean isHit = isofarm.reproducesCase(caseFile, port, Path.of(dataDirectory + ".json"));
      return isCrash ? !server.isAlive() : isHit;
    } finally {
      server.destroyForcibly().waitFor();
    }
  }
}
