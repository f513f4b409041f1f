package isofarm.benchmarks.fault;

import isofarm.base.Json;
import isofarm.benchmarks.fault.check.Verdict;
import isofarm.benchmarks.shrinker.CaseAudit;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.history.proof.Anomaly;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Replays what {@link StateObserver} saved on new stand-in processes, with a plain RESP client. */
final class ScheduleAudit {
  private static final Set<String> BUILD_OPTIONS =
      Set.of("--data-dir", "--engine", "--bug", "--features");

  private ScheduleAudit() {}

  private record Outcome(String rule, boolean holds, Path file) {}

  static void auditSchedules(Path recordDirectory, Verdict verdict) throws IOException {
    Map<String, Case> caseByCampaign = new HashMap<>();
    List<Callable<Outcome>> audits = new ArrayList<>();
    for (Path file : listFiles(recordDirectory, StateObserver.CASE_DIRECTORY)) {
      Case published = CaseFormat.readCase(file);
      caseByCampaign.put(parseCampaignId(file), published);
      CaseAudit audit = new CaseAudit(published);
      List<String> command = buildCommandWithoutNoise(published);
      Counterexample schedule = published.counterexample();
      verdict.checkRule(
          "P2 the verifier accepts a case's proof",
          ProofVerifier.verifyProof(
                  schedule.steps(), published.origin().model(), (Anomaly) schedule.failure())
              .isEmpty(),
          file);
      verdict.checkRule(
          "P2 a confirmed case has a cycle of read and write edges",
          published.label() != Label.CONFIRMED || schedule.failure().isConfirmable(),
          file);
      audits.add(() -> new Outcome("P5 a published case fails", audit.failsOn(command), file));
      audits.add(
          () -> new Outcome("P5 a published case is 1-minimal", audit.isMinimalOn(command), file));
    }
    for (Path file : listFiles(recordDirectory, StateObserver.CHECKPOINT_DIRECTORY)) {
      // A checkpoint has no origin, but every case of its campaign has the same target and model.
      Case sibling = caseByCampaign.get(parseCampaignId(file));
      if (sibling == null) {
        verdict.countEvents("checkpoints not replayed, because their campaign has no case", 1);
      } else {
        Counterexample checkpoint = Json.MAPPER.readValue(file.toFile(), Counterexample.class);
        CaseAudit audit =
            new CaseAudit(
                new Case(
                    sibling.id(),
                    "",
                    sibling.origin(),
                    checkpoint,
                    Label.FLAKY,
                    sibling.replays(),
                    null,
                    0,
                    ""));
        verdict.checkRule(
            "P2 the verifier accepts a checkpoint's proof",
            ProofVerifier.verifyProof(
                    checkpoint.steps(), sibling.origin().model(), (Anomaly) checkpoint.failure())
                .isEmpty(),
            file);
        audits.add(
            () ->
                new Outcome(
                    "P5 a stored checkpoint fails",
                    audit.provesOn(
                            buildCommandWithoutNoise(sibling), (Anomaly) checkpoint.failure())
                        || (sibling.origin().target().command().contains("--background-gc")
                            && audit.provesWithTimer(
                                buildCommandWithoutNoise(sibling), (Anomaly) checkpoint.failure())),
                    file));
      }
    }
    audits.parallelStream()
        .map(ScheduleAudit::runAudit)
        .toList()
        .forEach(outcome -> verdict.checkRule(outcome.rule(), outcome.holds(), outcome.file()));
  }

  /** Noise could hide the anomaly of a removal, and so pass a case that is not 1-minimal. */
  private static List<String> buildCommandWithoutNoise(Case published) {
    List<String> command = new ArrayList<>(published.origin().target().command());
    for (int index = command.size() - 2; index > command.indexOf("{port}"); index--) {
      if (command.get(index).startsWith("--") && !BUILD_OPTIONS.contains(command.get(index))) {
        command.subList(index, index + 2).clear();
      }
    }
    return command;
  }

  private static Outcome runAudit(Callable<Outcome> audit) {
    try {
      return audit.call();
    } catch (Exception e) {
      throw new IllegalStateException("a replay failed", e);
    }
  }

  private static String parseCampaignId(Path file) {
    return file.getFileName().toString().replaceFirst("-.*", "");
  }

  private static List<Path> listFiles(Path root, String directoryName) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(
              path ->
                  Files.isRegularFile(path)
                      && path.resolveSibling(".").normalize().endsWith(directoryName))
          .sorted()
          .toList();
    }
  }
}
