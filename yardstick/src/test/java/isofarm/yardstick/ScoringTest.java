package isofarm.yardstick;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScoringTest {
  private static final List<String> BUGS = List.of("a", "b", "c");

  @Test
  void attributesCaseToSufficientOrElseNecessaryBugs() throws Exception {
    assertThat(Attribution.attributeCase(BUGS, bugs -> bugs.contains("b"))).containsExactly("b");
    assertThat(Attribution.attributeCase(BUGS, bugs -> bugs.contains("a") || bugs.contains("b")))
        .containsExactly("a", "b");
    assertThat(Attribution.attributeCase(BUGS, bugs -> bugs.contains("a") && bugs.contains("c")))
        .containsExactly("a", "c");
    assertThat(Attribution.attributeCase(BUGS, bugs -> false)).isEmpty();
  }

  @Test
  void summarizesReportAgainstCleanBuild() throws Exception {
    JsonNode report =
        Score.MAPPER.readTree(
            """
        {"verdict": {"exit_code": 1}, "elapsed_seconds": 14, "unfinished_task_count": 2,
         "totals": {"fuzz_seconds": 10, "statement_count": 500},
         "groups": [{"id": "g1", "anomaly": "lost-update", "case_ids": ["y", "x"]}],
         "cases": [{"id": "x", "group": "g1", "label": "flaky", "operation_count": 9,
                    "published_after_seconds": 3, "replays": {"runs": 20, "hits": 10}},
                   {"id": "y", "group": "g1", "label": "confirmed", "operation_count": 4,
                    "published_after_seconds": 8, "replays": {"runs": 20, "hits": 20}}]}
        """);
    var published = Score.Group.readGroup(report, report.at("/groups/0"), List.of("a"));
    var ambiguous = new Score.Group("g2", "read-skew", List.of("b", "c"), "flaky", 5, 9);
    Score score =
        Score.scoreReport(new Build("mix", "lsm", BUGS), report, List.of(published, ambiguous));
    var clean =
        new Score(Build.combineBugs("lsm", List.of()), 0, 4000, 20, 0, 0, 0, 0, 0, 0, List.of());

    assertThat(Score.MAPPER.readValue(Score.MAPPER.writeValueAsString(score), Score.class))
        .isEqualTo(score);
    assertThat(new Summary(List.of(clean, score)).formatTable())
        .contains("| mix | 1/3 | 2.00 | 1/2 | 25% | 1/2 | 1/2 | 75% | 1/1 | 4 | 3.0 | b c |");
  }
}
