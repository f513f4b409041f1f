package isofarm.report;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Protocol;
import isofarm.history.finding.Case;
import isofarm.history.format.CaseFormat;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.report.export.ExportFormat;
import isofarm.report.text.CaseText;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreemptionReportTest {
  private static final List<SourceFrame> STACK =
      List.of(
          new SourceFrame("pthread_mutex_lock", "", 0, true),
          new SourceFrame("SpinLock::lock", "src/lock.h", 9, false),
          new SourceFrame("commit_batch", "src/store.cc", 212, false));

  private static Case createCase(Protocol protocol, boolean isBackground) {
    List<Step> steps =
        new ArrayList<>(Cases.parseSteps(Cases.WRITE_SKEW.replace("1 COMMIT", "1 COMMIT ~3")));
    steps.add(
        7, new Step(0, new Action.Preempt(1, "server+1", 1, isBackground, STACK), Reply.OK, 0));
    steps.add(new Step(0, new Action.ResumeThread(1), Reply.OK, 0));
    return Cases.createCase("a", steps, protocol, "build-1");
  }

  @Test
  void timelineNamesTheCallerOfALockAndTheConflictingStatement() {
    assertThat(CaseText.describeCase(createCase(Protocol.RESP, false)))
        .containsSubsequence(
            "T1 COMMIT (is suspended)",
            " 8 | ** the thread of session 1 is suspended in commit_batch (store.cc:212) while"
                + " session 2 commits\n",
            "T2 COMMIT",
            "10 | ** the thread of session 1 resumes\n",
            "T1 COMMIT (step 7 ends) -> OK",
            "Stack at step 8:\n    pthread_mutex_lock\n    SpinLock::lock (lock.h:9)\n");
  }

  @Test
  void statementThatWaitsForABackgroundThreadIsBlocked() {
    assertThat(CaseText.describeCase(createCase(Protocol.RESP, true)))
        .containsSubsequence(
            "T1 COMMIT (blocks)",
            "a background thread is suspended in commit_batch",
            "the thread of step 8 resumes");
  }

  @Test
  void sqlExportsReferToReplay() {
    Case exported = createCase(Protocol.POSTGRESQL, false);

    assertThat(ExportFormat.SQL.exportCase(exported)).contains("use isofarm replay");
    assertThat(ExportFormat.SPEC.exportCase(exported))
        .contains("RAISE 'isolationtester cannot run the step preempt");
  }

  @Test
  void pythonExportPassesItsCaseToReplay(@TempDir Path directory) throws Exception {
    Case exported = createCase(Protocol.RESP, false);
    Path script =
        Files.writeString(directory.resolve("case.py"), ExportFormat.PYTHON.exportCase(exported));
    Path command =
        Files.writeString(
            directory.resolve("isofarm"),
            "#!/bin/sh\ncp \"$2\" copy.json; echo $1 $3 >words; exit 1\n");
    assertThat(command.toFile().setExecutable(true)).isTrue();

    assertThat(runScript(script, command)).isEqualTo(1);
    assertThat(directory.resolve("words")).hasContent("replay --yes");
    assertThat(CaseFormat.readCase(directory.resolve("copy.json")).counterexample().steps())
        .isEqualTo(exported.counterexample().steps());
    assertThat(runScript(script, directory.resolve("missing"))).isEqualTo(3);
  }

  private static int runScript(Path script, Path command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("python3", script.toString(), "--yes")
            .directory(script.getParent().toFile());
    builder.environment().put("ISOFARM", command.toString());
    return builder.start().waitFor();
  }
}
