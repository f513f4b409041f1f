package isofarm.benchmarks.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.standin.StandinCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A target with one bug.
 *
 * @param set {@code development} or {@code reserved}
 * @param isDeep whether the bug needs more than 2 transactions or 4 operations
 */
record Subject(String name, String set, boolean isDeep, Campaign campaign) {
  /** Returns every bug of the stand-in, started with {@code extraArguments}. */
  static List<Subject> listStandinBugs(List<String> extraArguments) throws IOException {
    Process listing = new ProcessBuilder(StandinCommand.build("--list-bugs")).start();
    return new String(listing.getInputStream().readAllBytes(), UTF_8)
        .lines()
        .map(line -> parseBug(List.of(line.split("\t")), extraArguments))
        .toList();
  }

  static Campaign createStandinCampaign(
      String engine, IsolationLevel isolation, ConsistencyModel model, List<String> arguments) {
    List<String> command = new ArrayList<>(StandinCommand.build("--engine", engine));
    command.addAll(arguments);
    return Campaign.forTarget(engine, TargetSpec.forCommand(command), isolation, model);
  }

  private static Subject parseBug(List<String> fields, List<String> extraArguments) {
    List<String> arguments = new ArrayList<>(List.of("--bug", fields.get(0)));
    arguments.addAll(extraArguments);
    return new Subject(
        fields.get(0),
        fields.get(4),
        Integer.parseInt(fields.get(5)) > 4 || Integer.parseInt(fields.get(6)) > 2,
        createStandinCampaign(
            fields.get(1),
            IsolationLevel.parseName(fields.get(2)),
            ConsistencyModel.parseName(fields.get(3)),
            arguments));
  }
}
