package isofarm.cli.campaign;

import static java.util.stream.Collectors.toSet;

import isofarm.api.CoordinatorClient;
import isofarm.base.InconclusiveException;
import isofarm.cli.TemporaryDirectory;
import isofarm.config.TargetSpec;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.bundle.BundlePacker;
import isofarm.target.bundle.BundleUnpacker;
import isofarm.target.capture.ImplicitBundle;
import isofarm.target.capture.UnrecordedData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * Ships one build to the cluster: {@code target.bundle}, or else an implicit bundle. It omits the
 * given paths, the tokens and keys of clusters, and the state of earlier runs, which holds copies
 * of their bundles.
 */
public final class BundleUpload implements AutoCloseable {
  private final @Nullable TargetSpec target;
  private final TemporaryDirectory scratch;
  private final Path archive;
  private final Set<Path> omittedPaths;
  private @Nullable String hash;
  private String dataDigests = "";

  /**
   * What a submission says about one build.
   *
   * @param hash that of the bundle; null without one
   * @param dataDigests the result of {@link UnrecordedData#computeDigests}
   */
  public record UploadedBuild(@Nullable String hash, String dataDigests) {}

  /** A null {@code target} has no build. */
  public BundleUpload(@Nullable TargetSpec target, Path... omittedPaths) throws IOException {
    this.target = target;
    scratch = new TemporaryDirectory("isofarm-bundle");
    archive = scratch.getPath().resolve("bundle.tar.zst");
    this.omittedPaths = Stream.of(omittedPaths).map(BundleUpload::resolveLinks).collect(toSet());
  }

  /** Packs {@code uploads} in turn, on a new thread. */
  public static Future<?> startPacking(List<BundleUpload> uploads) {
    FutureTask<Boolean> packing =
        new FutureTask<>(
            () -> {
              for (BundleUpload upload : uploads) {
                upload.packBuild();
              }
              return true;
            });
    new DaemonThreadFactory("packing").newThread(packing).start();
    return packing;
  }

  /** Waits for the result of {@link #startPacking}, and throws its exception. */
  public static void awaitPacking(Future<?> packing) throws IOException, InterruptedException {
    try {
      packing.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      } else if (e.getCause() instanceof InterruptedException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** Packs the build. Without {@code bundle}, that starts the target twice. */
  private void packBuild() throws IOException, InterruptedException {
    if (target == null) {
      return;
    }
    String bundle = target.bundle();
    Path content = scratch.getPath().resolve("content");
    if (bundle == null) {
      if (!writeImplicitBundle(target, Files.createDirectory(content))) {
        return;
      }
    } else if (Files.isDirectory(Path.of(bundle))) {
      content = Path.of(bundle);
    } else {
      BundleUnpacker.unpackCampaignBundle(Path.of(bundle), content);
    }
    BundlePacker.packDirectory(
        content, archive, path -> isOmitted(path) || (bundle != null && isCopyOfOmittedFile(path)));
    hash = BundlePacker.hashArchive(archive);
  }

  /** Returns false if the build cannot be stored. Its campaign runs nevertheless. */
  private boolean writeImplicitBundle(TargetSpec target, Path content) throws InterruptedException {
    try {
      List<Path> pinnedFiles = ImplicitBundle.writeContent(target, content, this::isOmitted);
      dataDigests = UnrecordedData.computeDigests(target, content, this::isOmitted);
      if (!pinnedFiles.isEmpty()) {
        System.err.println(
            "note: later campaigns can run this build only while %s%s unchanged; target.bundle stores all of a build"
                .formatted(
                    pinnedFiles.get(pinnedFiles.size() - 1),
                    pinnedFiles.size() == 1
                        ? " is"
                        : " and " + (pinnedFiles.size() - 1) + " more of its files are"));
      }
      return true;
    } catch (InconclusiveException e) {
      reportUnstoredBuild(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      reportUnstoredBuild("its files cannot be copied (" + e + ")");
    }
    return false;
  }

  /** Packs and uploads the build of {@code target}. */
  public static UploadedBuild uploadBundle(
      CoordinatorClient client, @Nullable TargetSpec target, Path... omittedPaths)
      throws IOException, InterruptedException {
    // A start on this machine could be one too many beside the instances of its worker.
    if (target != null
        && target.bundle() == null
        && target.maxInstances() != null
        && client.listCampaigns().stream().anyMatch(each -> !each.state().hasEnded())) {
      reportUnstoredBuild("max_instances permits no further start while a campaign runs");
      return new UploadedBuild(null, "");
    }
    try (BundleUpload upload = new BundleUpload(target, omittedPaths)) {
      upload.packBuild();
      return upload.uploadArchive(client);
    }
  }

  private static void reportUnstoredBuild(String reason) {
    System.err.println(
        "note: without target.bundle, this build cannot be muted or accepted, because " + reason);
  }

  /** Uploads the packed build unless the cluster has it. */
  public UploadedBuild uploadArchive(CoordinatorClient client)
      throws IOException, InterruptedException {
    return new UploadedBuild(
        hash == null ? null : ArchiveSender.sendArchive(client, archive, hash), dataDigests);
  }

  private boolean isOmitted(Path path) {
    return omittedPaths.contains(resolveLinks(path))
        || LocalCluster.isStateDirectory(path)
        || ClusterDirectory.isSecretFile(resolveLinks(path));
  }

  /** An archive of the project holds the campaign file under another path. */
  private boolean isCopyOfOmittedFile(Path path) {
    return Files.isRegularFile(path)
        && omittedPaths.stream()
            .filter(Files::isRegularFile)
            .anyMatch(
                omitted ->
                    omitted.toFile().length() == path.toFile().length()
                        && Uncheck.get(() -> Files.mismatch(omitted, path)) < 0);
  }

  private static Path resolveLinks(Path path) {
    return Uncheck.get(() -> path.toFile().getCanonicalFile().toPath());
  }

  @Override
  public void close() throws IOException {
    scratch.close();
  }
}
