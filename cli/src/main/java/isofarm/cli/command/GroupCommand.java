package isofarm.cli.command;

import isofarm.api.campaign.GroupEdit;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      @Mixin StateLocation location)
      throws IOException, InterruptedException {
    return editGroup(location, groupId, new GroupEdit.Merge(targetId));
  }

  @Command(name = "split", description = "Move some of a group's cases into a new group.")
  int splitGroup(
      @Parameters(index = "0", paramLabel = "GROUP") String groupId,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "CASE") List<String> caseIds,
      @Mixin StateLocation location)
      throws IOException, InterruptedException {
    return editGroup(location, groupId, new GroupEdit.Split(caseIds));
  }

  @Command(name = "annotate", description = "Replace a group's note.")
  int annotateGroup(
      @Parameters(paramLabel = "GROUP") String groupId,
      @Parameters(paramLabel = "NOTE") String note,
      @Mixin StateLocation location)
      throws IOException, InterruptedException {
    return editGroup(location, groupId, new GroupEdit.Annotate(note));
  }

  @Command(
      name = "mute",
      description =
          "Exclude a group's failures from exit codes, as long as the present build has them too.")
  int muteGroup(@Parameters(paramLabel = "GROUP") String groupId, @Mixin StateLocation location)
      throws IOException, InterruptedException {
    return editGroup(location, groupId, new GroupEdit.Mute(true));
  }

  @Command(name = "unmute", description = "Include a muted group in exit codes again.")
  int unmuteGroup(@Parameters(paramLabel = "GROUP") String groupId, @Mixin StateLocation location)
      throws IOException, InterruptedException {
    return editGroup(location, groupId, new GroupEdit.Mute(false));
  }

  private static int editGroup(StateLocation location, String groupId, GroupEdit edit)
      throws IOException, InterruptedException {
    return location.applyChange(client -> client.editGroup(groupId, edit));
  }
}
