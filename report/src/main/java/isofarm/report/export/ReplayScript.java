package isofarm.report.export;

import isofarm.history.finding.Case;
import isofarm.history.format.CaseFormat;
import isofarm.report.table.Resources;
import java.util.Base64;
import java.util.stream.Collectors;

/** Renders a case that no plain client can run as a Python script that calls isofarm replay. */
final class ReplayScript {
  private static final String TEMPLATE = Resources.readText(ReplayScript.class, "call_replay.py");

  private ReplayScript() {}

  static String renderScript(Case exportedCase) {
    String encoded =
        Base64.getMimeEncoder()
            .encodeToString(CaseFormat.encodeCase(exportedCase))
            .lines()
            .collect(Collectors.joining("\n"));
    return TEMPLATE.replace(
        "CASE_FILE_BASE64 = \"\"",
        Comments.describeCase(exportedCase, "#")
            + "CASE_FILE_BASE64 = \"\"\"\n"
            + encoded
            + "\n\"\"\"");
  }
}
