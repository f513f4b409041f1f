package isofarm.worker.build;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.ReplicaAccess;
import isofarm.transfer.BundleTransfer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BundleCacheTest {
  @TempDir Path directory;

  @Test
  void downloadRemovesOnlyUnusedBundlesAndBlocksNoCachedOne() throws Exception {
    for (String hash : List.of("held", "released")) {
      Files.writeString(
          Files.createDirectory(directory.resolve(hash)).resolve("server"), "content");
    }
    CountDownLatch downloadStart = new CountDownLatch(1);
    ExecutorService thread = Executors.newSingleThreadExecutor();
    // Without a replica, a download never ends.
    try (BundleTransfer transfer =
        new BundleTransfer(
            () -> {
              downloadStart.countDown();
              return new ReplicaAccess(List.of(), "", null);
            },
            null)) {
      BundleCache cache = new BundleCache(directory, transfer, 1);
      cache.acquireBundle("held");
      cache.acquireBundle("released");
      cache.releaseBundle("released");
      Future<Path> download = thread.submit(() -> cache.acquireBundle("new"));
      downloadStart.await();

      assertThat(cache.acquireBundle("held").resolve("server")).hasContent("content");
      assertThat(directory.resolve("released")).doesNotExist();
      assertThat(download).isNotDone();
    } finally {
      thread.shutdownNow();
    }
  }
}
