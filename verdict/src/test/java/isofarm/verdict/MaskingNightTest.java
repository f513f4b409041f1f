package isofarm.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rejected build fails the schedules of the muted bug A in another way, and is reverted. */
class MaskingNightTest {
  private final ScenarioScript script = new ScenarioScript();

  /** An old bug B has not masked A on the muted build, so b2 has fixed A. */
  @ParameterizedTest
  @CsvSource({"A, 0", "'A,B', 1"})
  void onlyAnAddedFailureCanMaskAMutedBug(String firstFinds, int exitCode) {
    Stream.of(
            "build b1 A B",
            "build b2 B",
            "build b3 A",
            "campaign b1 runs=50 finds=" + firstFinds,
            "mute f1",
            "campaign b2 finds=B runs=50 other-failure=f1@b2")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b3")).startsWith("exit any=" + exitCode);
  }

  /** R stands for the finding that a retest stores, whose fingerprint no run sights. */
  @ParameterizedTest
  @CsvSource({"crash, 0", "other, 3"})
  void findingOfARetestLapsesAtTheRateOfItsCause(String sightedCause, int exitCode) {
    Stream.of(
            "bug A fingerprint=error-reply",
            "bug C fingerprint=C cause=" + sightedCause,
            "bug R fingerprint=retest cause=crash",
            "build b1 A",
            "build b2 C R",
            "campaign b1 finds=A",
            "mute f1",
            "campaign b2 finds=C retest-finds=R runs=50 other-failure=f1@b2,f2@b1,f3@b1")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b1 finds=A other-failure=f2@b1,f3@b1"))
        .startsWith("exit any=" + exitCode);
  }
}
