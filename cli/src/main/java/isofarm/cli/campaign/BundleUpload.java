package isofarm.cli.campaign;

import static java.util.stream.Collectors.toSet;

import isofarm.api.CoordinatorClient;
import isofarm.cli.TemporaryDirectory;
import isofarm.config.TargetSpec;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.target.bundle.BundlePacker;
import isofarm.target.bundle.BundleUnpacker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** Ships a campaign's build to the cluster. */
public final class BundleUpload {
  private BundleUpload() {}

  /**
   * Uploads {@code target.bundle} unless the cluster has it, and returns its hash; null if there is
   * no bundle. The bundle omits {@code omittedPaths}, the tokens and keys of clusters, and the
   * state of earlier runs, which holds copies of their bundles.
   */
  public static @Nullable String uploadBundle(
      CoordinatorClient client, @Nullable TargetSpec target, Path... omittedPaths)
      throws IOException, InterruptedException {
    if (target == null || target.bundle() == null) {
      return null;
    }
    try (TemporaryDirectory directory = new TemporaryDirectory("isofarm-bundle")) {
      Path scratch = directory.getPath();
      Path content = Path.of(target.bundle());
      if (!Files.isDirectory(content)) {
        content = scratch.resolve("content");
        BundleUnpacker.unpackCampaignBundle(Path.of(target.bundle()), content);
      }
      Path archive = scratch.resolve("bundle.tar.zst");
      Set<Path> omitted = Stream.of(omittedPaths).map(BundleUpload::resolveLinks).collect(toSet());
      BundlePacker.packDirectory(
          content,
          archive,
          path ->
              omitted.contains(resolveLinks(path))
                  || LocalCluster.isStateDirectory(path)
                  || ClusterDirectory.isSecretFile(resolveLinks(path)));
      String hash = BundlePacker.hashArchive(archive);
      client.uploadBundle(hash, archive);
      return hash;
    }
  }

  private static Path resolveLinks(Path path) {
    return Uncheck.get(() -> path.toFile().getCanonicalFile().toPath());
  }
}
