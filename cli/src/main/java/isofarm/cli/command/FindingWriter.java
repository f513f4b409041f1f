package isofarm.cli.command;

import isofarm.base.InconclusiveException;
import isofarm.checker.render.ProofText;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.step.Step;
import isofarm.report.table.CaseFacts;
import isofarm.report.table.ControlCharacters;
import isofarm.search.RunListener;
import isofarm.search.Sighting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Verifies, stores and prints a run's first sighting of each signature. */
final class FindingWriter implements RunListener {
  private final RunOrigin origin;
  private final Path outputDirectory;
  private final Set<String> signatures = new HashSet<>();

  FindingWriter(RunOrigin origin, Path outputDirectory) {
    this.origin = origin;
    this.outputDirectory = outputDirectory;
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
    for (Sighting sighting : sightings) {
      if (signatures.add(sighting.failure().signature())) {
        writeFinding(sighting.cutCounterexample(steps));
      }
    }
  }

  boolean hasFindings() {
    return !signatures.isEmpty();
  }

  private void writeFinding(Counterexample counterexample) {
    Failure failure = counterexample.failure();
    Optional<String> rejection =
        failure instanceof Anomaly anomaly
            ? ProofVerifier.verifyProof(counterexample.steps(), origin.model(), anomaly)
            : Optional.empty();
    if (rejection.isPresent()) {
      throw new InconclusiveException(
          "the verifier rejected a proof of " + failure.anomaly() + ": " + rejection.get());
    }
    Path file = outputDirectory.resolve(signatures.size() + "-" + failure.anomaly() + ".finding");
    try {
      FindingFormat.writeFinding(file, new Finding(origin, counterexample));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    System.out.printf(
        "%s after %,d statements: %s%n",
        CaseFacts.describeFailure(failure), counterexample.steps().size(), file);
    for (String sentence : ProofText.describeProof(failure, id -> "T" + id)) {
      System.out.println("  " + ControlCharacters.escapeLine(sentence));
    }
  }
}
