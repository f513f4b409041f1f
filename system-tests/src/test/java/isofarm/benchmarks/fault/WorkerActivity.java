package isofarm.benchmarks.fault;

import java.time.Duration;
import java.util.regex.Pattern;

/** What a worker is doing when it is killed, as its traffic log shows. */
enum WorkerActivity {
  FUZZING(100, "\"type\":\"fuzz\",\"task_id\":(\\d+)", "\"task_id\":%s,\"result\""),
  UPLOADING(
      0,
      "\"call\":(\\d+),\"route\":\"POST /v1/campaigns/\\w+/findings\"",
      "\"call\":%s,\"endpoint\""),
  REDUCING(20, "\"type\":\"reduce\",\"task_id\":(\\d+)", "\"task_id\":%s,\"result\""),
  PUBLISHING(500, "\"type\":\"publish\",\"task_id\":(\\d+)", "\"task_id\":%s,\"result\""),
  /** Shrinking, after the shrink has sent a checkpoint. */
  CHECKPOINTING(1500, "/checkpoints\",\"body\":\\{\"task_id\":(\\d+)", "\"task_id\":%s,\"result\""),
  CONFIRMING(500, "\"type\":\"confirm\",\"task_id\":(\\d+)", "\"task_id\":%s,\"result\"");

  private final Duration maxKillDelay;
  private final Pattern start;
  private final String endFormat;

  WorkerActivity(int maxKillDelayMillis, String start, String endFormat) {
    this.maxKillDelay = Duration.ofMillis(maxKillDelayMillis);
    this.start = Pattern.compile(start);
    this.endFormat = endFormat;
  }

  /** Returns the bound on the random time from the start of this activity to the signal. */
  Duration getMaxKillDelay() {
    return maxKillDelay;
  }

  /** Returns whether this activity starts in {@code logText} and does not end in it. */
  boolean isUnfinished(String logText) {
    return start
        .matcher(logText)
        .results()
        .anyMatch(match -> !logText.contains(endFormat.replace("%s", match.group(1))));
  }
}
