package isofarm.cli.command;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.report.CaseSummary;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.cli.replay.CaseFiles;
import isofarm.cli.replay.ReportCases;
import isofarm.config.TargetSpec;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.format.FindingFormat;
import isofarm.target.InstanceLimit;
import isofarm.target.bundle.BundleUnpacker;
import isofarm.target.capture.ChangeDetector;
import isofarm.target.capture.RestoredBuild;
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

  /** Returns whether the case is on the cluster, in a campaign of the admin token. */
  boolean isTrusted() throws IOException, InterruptedException {
    return isId()
        && cluster.openClient(Role.READ).listCampaigns("admin").stream()
            .anyMatch(campaign -> text.startsWith(campaign.id() + "-"));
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
   * Returns the target that was submitted with the id's campaign. Without {@code bundle}, it runs
   * in place if the files are equal, or if the stored ones are not available.
   */
  TargetSpec fetchTarget(Path bundleDirectory) throws IOException, InterruptedException {
    CoordinatorClient client = cluster.openClient(Role.READ);
    CampaignDefinition definition = client.getDefinition(text.substring(0, text.indexOf('-')));
    TargetSpec spec = definition.campaign().target();
    String hash = definition.bundleHash();
    if (hash == null) {
      return spec;
    } else if (spec.bundle() != null) {
      return spec.withUnpackedBundle(downloadBundle(hash, bundleDirectory));
    }
    try {
      Path content = downloadBundle(hash, bundleDirectory);
      return ChangeDetector.forOriginal(spec, content).hasChangedFiles()
          ? RestoredBuild.restoreBuild(
              spec,
              content,
              Files.createDirectory(bundleDirectory.resolve("copy")),
              new InstanceLimit(1))
          : spec;
    } catch (InvalidInputException | InconclusiveException | ApiException e) {
      System.err.println("note: starting the present files, since " + e.getMessage());
      return spec;
    }
  }

  private Path downloadBundle(String hash, Path bundleDirectory)
      throws IOException, InterruptedException {
    Path archive = bundleDirectory.resolve("bundle.tar.zst");
    openBundleClient().downloadBundle(hash, archive);
    Path content = archive.resolveSibling("content");
    BundleUnpacker.unpackDownload(archive, hash, content);
    return content;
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
