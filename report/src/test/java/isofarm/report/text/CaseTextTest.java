package isofarm.report.text;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.report.Cases;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaseTextTest {
  @Test
  void caseShowsSessionsBlockingProofAndCommand() {
    assertThat(renderSchedule(Cases.LOST_UPDATE))
        .contains(
            "Case a: lost-update",
            "confirmed, reproduced in 20 of 20 replays; 2 transactions, 4 operations, 1-minimal")
        .contains(
            """
              Step | Session 1           | Session 2
              -----+---------------------+----------------------------
                 1 | T1 BEGIN            |
                 2 |                     | T2 BEGIN
                 3 | T1 GET x -> nil [1] |
                 4 |                     | T2 GET x -> nil [2]
                 5 | T1 PUT x 1 [2]      |
                 6 |                     | T2 PUT x 2 (blocks) [1]
                 7 | T1 COMMIT           |
                   |                     | T2 PUT (step 6 wakes) -> OK
                 8 |                     | T2 COMMIT
            """)
        .containsSubsequence("[1] T1 precedes T2", "T1 read x = nil", "[2] T2 precedes T1")
        .endsWith("Replay: isofarm replay a.json\n");
  }

  @Test
  void timelineAndProofSpellAKeyAlike() {
    assertThat(renderSchedule(Cases.LOST_UPDATE.replace(" x", " \u00c3\u00a9")))
        .contains("GET \\xc3\\xa9", "read \\xc3\\xa9");
  }

  @Test
  void uncitedTransactionsOfLongCaseAreFolded() {
    String filler =
        IntStream.range(0, 255)
            .mapToObj(index -> "3 BEGIN serializable\n3 PUT z " + index + "\n3 COMMIT\n")
            .collect(Collectors.joining());
    String text =
        renderSchedule(Cases.WRITE_SKEW.replace("1 PUT", filler + "3 MAINTAIN gc\n1 PUT"));

    assertThat(text)
        .contains(
            "... | 765 steps of 255 other transactions in session 3 (255 PUT, 255 COMMIT)",
            "MAINTAIN gc",
            " 771 | T1 PUT y 1")
        .doesNotContain("PUT z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n3 COMMIT", ""})
  void foldedTransactionThatIsOpenDuringCitedStepsHasAColumn(String ending) {
    String text =
        renderSchedule(
            "4 BEGIN serializable\n4 PUT w 1\n4 COMMIT\n3 BEGIN serializable\n"
                + "3 GET z -> nil\n".repeat(60)
                + Cases.WRITE_SKEW.strip()
                + ending);

    assertThat(text)
        .contains("Session 3", "T2 BEGIN", ending.isEmpty() ? "T2 GET z -> nil" : "T2 COMMIT")
        .contains("3 steps of 1 other transaction in session 4", "in session 3 (")
        .doesNotContain("Session 4");
  }

  @Test
  void cycleStartsAtEarliestTransactionAndListsAreQuoted() {
    String text =
        renderSchedule(
            """
            1 BEGIN serializable
            1 GET x -> nil
            2 BEGIN serializable
            2 APPEND x 1,
            2 APPEND y 2,
            2 COMMIT
            1 GET y -> 2,
            1 COMMIT
            """);
    assertThat(text)
        .containsSubsequence(
            "T1 GET x -> nil [1]",
            "T1 GET y -> \"2,\" [2]",
            "[1] T1 precedes T2",
            "[2] T2 precedes T1",
            "So T1 precedes itself");
  }

  @Test
  void violationWithoutCycleMarksItsSteps() {
    String text =
        renderSchedule(
            """
            1 BEGIN serializable
            1 PUT x 1
            2 BEGIN serializable
            2 GET x -> 1
            1 ROLLBACK
            2 COMMIT
            """);
    assertThat(text)
        .containsSubsequence(
            "T1 PUT x 1 [1]",
            "T2 GET x -> 1 [2]",
            "[1] T1 wrote x",
            "[2] T2 read x",
            "aborted-read");
  }

  @Test
  void uncitedTransactionOfShortCaseIsShown() {
    String text =
        renderSchedule("3 BEGIN serializable\n3 PUT z 9 -> -ABORTED conflict\n" + Cases.WRITE_SKEW);
    assertThat(text).contains("T1 PUT z 9 -> ABORTED conflict", "T2 GET x -> nil");
  }

  @Test
  void controlCharactersAreEscapedAndLongValuesAbbreviated() {
    String text =
        renderSchedule(
            Cases.WRITE_SKEW
                .replace(" x", " x\u001b[2J\u009b\u202e")
                .replace("PUT y 1", "PUT y " + "v".repeat(60_000) + "end"));

    assertThat(text).contains("GET x\\x1b[2J\\x9b\\u202e", "vend(60003B)").hasSizeLessThan(3000);
    assertThat(text.chars())
        .allMatch(character -> character == '\n' || (character >= ' ' && character <= '~'));
  }

  @Test
  void sqlStatementsFollowTable() {
    String text =
        renderSchedule(Cases.WRITE_SKEW.replace("1 PUT y 1", "1 PUT y 1 :: UPDATE t SET v = '1'"));
    assertThat(text).contains("  Step  Session  SQL\n     5        1  UPDATE t SET v = '1'\n");
  }

  private static String renderSchedule(String schedule) {
    return CaseText.renderCase(Cases.createCase("a", schedule), "isofarm replay a.json");
  }

  @Test
  void stepsOfAProofWithoutValidOrderCiteTheSentenceOfTheirTransaction() {
    String schedule =
        """
        1 BEGIN serializable
        2 BEGIN serializable
        2 GET x -> nil
        2 PUT x 1
        2 COMMIT
        1 APPEND x 3,
        1 COMMIT
        1 BEGIN serializable
        1 GET x -> 3,
        1 COMMIT
        """;

    assertThat(CaseText.describeCase(Cases.createCase("a", schedule)))
        .contains("no-valid-order", "T2 PUT x 1 [2]", "[2] T2 read", "[3] T3 read")
        .doesNotContain("[4]");
  }
}
