package isofarm.benchmarks.fault;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** A worker process with a traffic log. */
final class RecordedWorker {
  private final FarmProcess process;
  private final Path trafficLog;
  private long readOffset;

  RecordedWorker(
      Path directory, String name, Path configDirectory, Path recordDirectory, int slotCount) {
    trafficLog = recordDirectory.resolve(name + ".jsonl");
    process =
        new FarmProcess(
            directory.resolve(name + ".log"),
            "",
            "worker",
            "--config",
            configDirectory,
            "--data",
            directory.resolve(name),
            "--slots",
            slotCount,
            "--traffic-log",
            trafficLog);
  }

  FarmProcess getProcess() {
    return process;
  }

  /** Makes {@link #isInActivity} ignore what has been logged so far. */
  void skipLog() {
    readOffset = trafficLog.toFile().length();
  }

  boolean isInActivity(WorkerActivity activity) throws IOException {
    if (trafficLog.toFile().length() == readOffset) {
      return false;
    }
    try (InputStream input = Files.newInputStream(trafficLog)) {
      input.skipNBytes(readOffset);
      return activity.isUnfinished(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    }
  }
}
