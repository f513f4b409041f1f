package isofarm.worker.triage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.EnumNames;
import isofarm.base.Json;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Finding;
import isofarm.history.format.FindingFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records every decision of triage, with its schedule, in the directory that {@code
 * ISOFARM_TRIAGE_LOG} names. The yardstick uses it to tell where a bug was lost. It is off by
 * default because a flood writes a hundred files a second for each core; see
 * journal/worker-triage.md.
 */
final class TriageLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(TriageLog.class);
  private static final @Nullable String DIRECTORY = System.getenv("ISOFARM_TRIAGE_LOG");
  private static final long PROCESS_ID = ProcessHandle.current().pid();

  private static long fileCount;

  private TriageLog() {}

  static void recordStage(QueuedSighting queued, @Nullable Stage nextStage, long nanos) {
    if (DIRECTORY != null) {
      ObjectNode line =
          Json.MAPPER
              .createObjectNode()
              .put("outcome", nextStage == null ? "ended" : EnumNames.formatName(nextStage))
              .put("millis", nanos / 1e6);
      boolean hasNewSlice = queued.stage == Stage.SLICING && nextStage == Stage.CONTROL;
      appendLine(Path.of(DIRECTORY), queued, line, hasNewSlice ? "slice" : null);
    }
  }

  static void recordCause(QueuedSighting queued, Cause cause) {
    if (DIRECTORY != null) {
      ObjectNode line =
          Json.MAPPER.createObjectNode().put("outcome", "reduced").put("cause", cause.key());
      appendLine(Path.of(DIRECTORY), queued, line.put("variant", cause.variant()), "reduced");
    }
  }

  /** Also saves the sighting's schedule, if {@code fileField} names the field for its file name. */
  private static synchronized void appendLine(
      Path directory, QueuedSighting queued, ObjectNode line, @Nullable String fileField) {
    line.put("sighting", queued.sequenceNumber)
        .put("fingerprint_key", queued.sighting.fingerprint().key())
        .put("stage", EnumNames.formatName(queued.stage))
        .put("introduced", queued.match.isIntroduced())
        .put("unmatched", queued.isUnmatched)
        .put("priority", queued.priority)
        .put("step_count", queued.schedule.steps().size());
    try {
      Files.createDirectories(directory);
      if (fileField != null) {
        String name = PROCESS_ID + "-" + fileCount++ + ".finding";
        Finding finding = new Finding(queued.run.origin(), queued.schedule);
        Files.write(directory.resolve(name), FindingFormat.encodeFinding(finding));
        line.put(fileField, name);
      }
      Files.writeString(directory.resolve(PROCESS_ID + ".jsonl"), line + "\n", CREATE, APPEND);
    } catch (IOException e) {
      LOGGER.warn("cannot write to ISOFARM_TRIAGE_LOG={}: {}", directory, e.toString());
    }
  }
}
