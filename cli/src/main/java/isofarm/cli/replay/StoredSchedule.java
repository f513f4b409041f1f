package isofarm.cli.replay;

import isofarm.base.InputFiles;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The content of a case file or a finding file.
 *
 * @param replays the case's replay series; null for a finding
 */
public record StoredSchedule(Finding finding, @Nullable ReplayCounts replays) {
  /** Reads either kind of file. */
  public static StoredSchedule readFile(Path file) {
    return InputFiles.readFile(file, () -> decodeContent(Files.readAllBytes(file)));
  }

  private static StoredSchedule decodeContent(byte[] content) {
    if (FindingFormat.hasFindingMagic(content)) {
      return new StoredSchedule(FindingFormat.decodeFinding(content), null);
    }
    Case storedCase = CaseFormat.decodeCase(content);
    return new StoredSchedule(
        new Finding(storedCase.origin(), storedCase.counterexample()), storedCase.replays());
  }
}
