package isofarm.search;

import static isofarm.history.run.EvidenceRules.findCampaignDeficit;
import static isofarm.history.run.EvidenceRules.findRunDeficit;
import static isofarm.search.SearchFixtures.FULL_TARGET;
import static isofarm.search.SearchFixtures.createCampaign;
import static isofarm.search.SearchFixtures.createGenerator;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EvidenceTest {
  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");
  private static final MapTarget.Defect NO_DEFECT = (verb, hasWritten, reply) -> reply;

  private static RunStatistics executeRun(long seed, int operationCount, MapTarget.Defect defect) {
    RunGenerator generator =
        createGenerator(createCampaign("portfolio", 0, operationCount), FULL_TARGET, seed);
    new MapTarget().executeRun(generator.getSource(), defect);
    return generator.summarizeCounts();
  }

  @Test
  void workingTargetHasEvidenceAtEveryRunLength() {
    for (int seed = 1; seed <= 200; seed++) {
      assertThat(findRunDeficit(executeRun(seed, 10 * seed, NO_DEFECT)))
          .as("seed %d", seed)
          .isEmpty();
    }
    assertThat(findCampaignDeficit(executeRun(1, 500, NO_DEFECT))).isEmpty();
  }

  @Test
  void commitsOfReadersAloneAreNoEvidence() {
    RunStatistics statistics =
        executeRun(
            1,
            4_000,
            (verb, hasWritten, reply) -> verb == Verb.COMMIT && hasWritten ? ABORTED : reply);

    assertThat(findRunDeficit(statistics).orElseThrow())
        .startsWith("0 of")
        .contains("were committed");
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "GETFORUPDATE", "SCAN", "PUT", "APPEND", "DELETE"})
  void verbThatAlwaysAbortsIsNamed(Verb abortedVerb) {
    RunStatistics statistics =
        executeRun(1, 8_000, (verb, hasWritten, reply) -> verb == abortedVerb ? ABORTED : reply);

    assertThat(findRunDeficit(statistics).orElseThrow())
        .contains(" " + abortedVerb + " statements");
  }

  @Test
  void scansThatSeeNoCommitAreNoEvidence() {
    RunStatistics statistics =
        executeRun(
            1,
            4_000,
            (verb, hasWritten, reply) -> verb == Verb.SCAN ? new Reply.Rows(List.of()) : reply);

    assertThat(findRunDeficit(statistics).orElseThrow())
        .contains("SCAN statements read a committed write");
  }

  @Test
  void campaignNeedsMoreThanAFewCommits() {
    assertThat(findCampaignDeficit(executeRun(1, 10, NO_DEFECT)).orElseThrow())
        .contains("must each reach");
  }
}
