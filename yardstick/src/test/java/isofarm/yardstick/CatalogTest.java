package isofarm.yardstick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CatalogTest {
  @Test
  void reservesAThirdOfTheCauses() {
    List<String> reserved = listCauses(Part.RESERVED);
    List<String> development = listCauses(Part.DEVELOPMENT);
    assertThat(reserved).doesNotContainAnyElementsOf(development);
    assertThat((double) development.size() / reserved.size()).isBetween(1.8, 2.2);
  }

  @ParameterizedTest
  @EnumSource
  void combinesOnlyDistinctCausesOfOnePart(Part part) {
    List<Catalog.Bug> bugs = Catalog.listBugs(part);
    assertThat(Catalog.listBuilds(part))
        .anyMatch(build -> build.bugNames().size() >= 3)
        .allSatisfy(
            build ->
                assertThat(
                        bugs.stream()
                            .filter(bug -> build.bugNames().contains(bug.name()))
                            .map(Catalog.Bug::cause)
                            .distinct())
                    .hasSameSizeAs(build.bugNames()));
  }

  @ParameterizedTest
  @EnumSource
  void combinesBugsOfEveryEngineWithoutMaskingMutants(Part part) {
    List<Build> combined =
        Catalog.listBuilds(part).stream().filter(build -> build.bugNames().size() > 1).toList();
    assertThat(combined)
        .extracting(Build::engine)
        .containsOnly("lsm", "sharded", "locking", "threaded", "h2", "je");
    assertThat(combined)
        .flatExtracting(Build::bugNames)
        .doesNotContain("h2-mvstore.tx.TransactionMap-372-drop-0", "je-txn.Txn-1704-return-0");
  }

  @Test
  void refusesBugsOfDifferentEngines() {
    assertThat(Catalog.findBuild("lsm-phantom-insert+lsm-merge-error").bugNames()).hasSize(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Catalog.findBuild("lsm-phantom-insert+sharded-clock-skew"));
  }

  private static List<String> listCauses(Part part) {
    return Catalog.listBugs(part).stream().map(Catalog.Bug::cause).distinct().toList();
  }
}
