package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.report.CaseSummary;
import isofarm.base.InvalidInputException;
import isofarm.cli.replay.CaseFiles;
import isofarm.cli.replay.ReportCases;
import isofarm.config.TargetSpec;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.format.FindingFormat;
import isofarm.target.bundle.BundleUnpacker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A case or a finding, given as a file or by its id on a cluster. */
final class CaseArgument {
  private static final Pattern ID_FORMAT =
      Pattern.compile("c\\d+-\\p{XDigit}+(" + CaseSummary.MASKED_SUFFIX + ")?");

  @Parameters(
      paramLabel = "CASE",
      description = "A case file, a finding file, or the id of either on the cluster of --config.")
  private String text = "";

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  boolean isId() {
    return ID_FORMAT.matcher(text).matches() && !Files.exists(Path.of(text));
  }

  /** Returns a finding as a case without a replay series. */
  Case loadCase() throws IOException, InterruptedException {
    if (isId()) {
      return cluster.openClient(Role.READ).getRetestCase(text, /* retained= */ false);
    }
    return CaseFiles.readCase(Path.of(text));
  }

  /** Returns the finding that the case was reduced from, if the cluster or its report has it. */
  @Nullable Counterexample loadOriginal() throws IOException, InterruptedException {
    if (isId()) {
      byte[] content =
          cluster.openClient(Role.READ).downloadFinding(CaseSummary.parseFindingId(text));
      return FindingFormat.decodeFinding(content).counterexample();
    }
    Path file = Path.of(text).toAbsolutePath();
    return ReportCases.findOriginal(
        file.resolveSibling(".."),
        String.valueOf(file.getFileName()).replaceFirst("\\.[^.]*$", ""));
  }

  /**
   * Returns the target that was submitted with the id's campaign; in place without {@code bundle}.
   */
  TargetSpec fetchTarget(Path bundleDirectory) throws IOException, InterruptedException {
    CoordinatorClient client = cluster.openClient(Role.READ);
    CampaignDefinition definition = client.getDefinition(text.substring(0, text.indexOf('-')));
    if (definition.bundleHash() == null || definition.campaign().target().bundle() == null) {
      return definition.campaign().target();
    }
    Path archive = bundleDirectory.resolve("bundle.tar.zst");
    openBundleClient().downloadBundle(definition.bundleHash(), archive);
    Path content = archive.resolveSibling("content");
    BundleUnpacker.unpackDownload(archive, definition.bundleHash(), content);
    return definition.campaign().target().withUnpackedBundle(content);
  }

  private CoordinatorClient openBundleClient() throws IOException {
    try {
      return cluster.openClient(Role.TRIAGE);
    } catch (IOException | InvalidInputException e) {
      throw new InvalidInputException(
          "downloading the build needs the triage or admin token; to use your own, pass --campaign",
          e);
    }
  }
}
