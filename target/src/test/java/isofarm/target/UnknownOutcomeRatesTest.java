package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Verb;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownOutcomeRatesTest {
  private static final List<Verb> TRANSACTION =
      List.of(Verb.BEGIN, Verb.GET, Verb.GET, Verb.GET, Verb.PUT, Verb.DELETE, Verb.COMMIT);

  @ParameterizedTest
  @CsvSource({"0, 126, false", "7, 126, true", "2, 126, true", "1, 1000, false", "40, 126, false"})
  void rateIsUndecidedBetweenSuspicionAndSignificance(
      int closedCount, int deleteCount, boolean isUndecided) {
    UnknownOutcomeRates rates = new UnknownOutcomeRates();
    for (int index = 0; index < 3000; index++) {
      rates.countStatement(Verb.GET);
      if (index < deleteCount) {
        rates.countStatement(Verb.DELETE);
      }
      if (index < closedCount) {
        rates.countOutcome(Verb.DELETE, true);
      }
    }
    assertThat(rates.isUndecided()).isEqualTo(isUndecided);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0005, 0, true",
    "0.005, 0.001, true",
    "0.02, 0.02, true",
    "0.01, 0.01, false",
    "0.002, 0.001, false",
    "0.0001, 0, false"
  })
  void closeRateIsComparedWithTheCapAndWithOtherVerbs(
      double deleteRate, double otherRate, boolean isExcessive) {
    UnknownOutcomeRates rates = new UnknownOutcomeRates();
    SplittableRandom random = new SplittableRandom(1);
    boolean wasExcessive = false;
    for (int index = 0; index < 3_000_000 && !wasExcessive; index++) {
      Verb verb = TRANSACTION.get(index % TRANSACTION.size());
      rates.countStatement(verb);
      if (random.nextDouble() < (verb == Verb.DELETE ? deleteRate : otherRate)) {
        rates.countOutcome(verb, true);
        wasExcessive = rates.isExcessive(verb, true);
      }
    }
    assertThat(wasExcessive).isEqualTo(isExcessive);
  }
}
