package isofarm.history.finding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CauseTest {
  @ParameterizedTest
  @CsvSource({
    "intermediate-state+preemption:commit, race:",
    "introduced/intermediate-state+preemption:server+0x1f+background-work, race:",
    "wrong-read+race:commit-and-read, race:",
    "intermediate-state+chance, race:",
    "intermediate-state+fault:kill+preemption:commit, race:+fault:kill",
    "wrong-version+fault:hold-sync+fault:kill, race:+fault:kill",
    "wrong-version+fault:hold-sync,",
    "crash+preemption:commit, race:crash",
    "error-reply:1f+race:commit-and-read, race:error-reply:1f",
    "intermediate-state+pause-point:commit,",
    "lost-update+chance,",
    "crash+fault:kill,"
  })
  void raceKindOmitsTheLocationAndKeepsTheFaults(String key, String expectedKind) {
    assertThat(new Cause(key, "", "", "").findRaceKind().orElse(null)).isEqualTo(expectedKind);
  }
}
