package isofarm.cli.command;

import isofarm.api.campaign.GroupEdit;
import isofarm.cli.ExitCodes;
import isofarm.cli.campaign.LocalReport;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm group}. Each subcommand prints the id of the resulting group. */
@Command(description = "Merge, split, annotate or mute groups.")
public final class GroupCommand {
  @Command(
      name = "merge",
      description = "Move a group's present and future cases into another group.")
  int mergeGroups(
      @Parameters(paramLabel = "GROUP") String groupId,
      @Parameters(paramLabel = "INTO") String targetId,
      @Mixin Location location)
      throws IOException, InterruptedException {
    return location.editGroup(groupId, new GroupEdit.Merge(targetId));
  }

  @Command(name = "split", description = "Move some of a group's cases into a new group.")
  int splitGroup(
      @Parameters(index = "0", paramLabel = "GROUP") String groupId,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "CASE") List<String> caseIds,
      @Mixin Location location)
      throws IOException, InterruptedException {
    return location.editGroup(groupId, new GroupEdit.Split(caseIds));
  }

  @Command(name = "annotate", description = "Replace a group's note.")
  int annotateGroup(
      @Parameters(paramLabel = "GROUP") String groupId,
      @Parameters(paramLabel = "NOTE") String note,
      @Mixin Location location)
      throws IOException, InterruptedException {
    return location.editGroup(groupId, new GroupEdit.Annotate(note));
  }

  @Command(name = "mute", description = "Exclude a group from exit codes; reports still list it.")
  int muteGroup(@Parameters(paramLabel = "GROUP") String groupId, @Mixin Location location)
      throws IOException, InterruptedException {
    return location.editGroup(groupId, new GroupEdit.Mute(true));
  }

  @Command(name = "unmute", description = "Include a muted group in exit codes again.")
  int unmuteGroup(@Parameters(paramLabel = "GROUP") String groupId, @Mixin Location location)
      throws IOException, InterruptedException {
    return location.editGroup(groupId, new GroupEdit.Mute(false));
  }

  /** The options that say where the groups are stored. */
  static final class Location {
    @Option(
        names = "--out",
        paramLabel = "DIR",
        description =
            "Edit the groups in the output directory of an ended `run`, and rewrite its report.")
    private @Nullable Path outputDirectory;

    @Mixin private ClusterOptions cluster = new ClusterOptions();

    int editGroup(String groupId, GroupEdit edit) throws IOException, InterruptedException {
      System.out.println(
          outputDirectory == null
              ? cluster.openClient(Role.TRIAGE).editGroup(groupId, edit)
              : new LocalReport(outputDirectory).editGroup(groupId, edit));
      return ExitCodes.NO_ANOMALY;
    }
  }
}
