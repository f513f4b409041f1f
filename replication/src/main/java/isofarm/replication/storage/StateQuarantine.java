package isofarm.replication.storage;

import isofarm.base.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a diverged state into a data directory of its own, which only an operator deletes. */
public final class StateQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(StateQuarantine.class);

  private StateQuarantine() {}

  /**
   * Leaves {@code directory} damaged and without a log. Its Raft server must be closed. After a
   * failure, the call can be repeated with the same {@code name}.
   */
  public static void quarantineState(DataDirectory directory, String name) throws IOException {
    directory.markDamaged();
    Path target = directory.getQuarantineDirectory().resolve(name);
    Path blobDirectory =
        DurableFiles.createDirectories(target.resolve(directory.getBlobDirectory().getFileName()));
    for (Path blob : DurableFiles.listDirectory(directory.getBlobDirectory())) {
      Path link = blobDirectory.resolve(blob.getFileName());
      if (Files.isRegularFile(blob) && Files.notExists(link)) {
        Files.createLink(link, blob);
      }
    }
    DurableFiles.syncPath(blobDirectory);
    Path raftRoot = directory.getRaftRoot();
    if (Files.exists(raftRoot)) {
      DurableFiles.renameFile(raftRoot, target.resolve(raftRoot.getFileName()));
    }
    LOG.error("the state in {} can have acknowledged commands that the group lacks", target);
  }
}
