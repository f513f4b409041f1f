package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.HistoryFiles;
import isofarm.history.jepsen.JepsenWriter;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.StepTabulator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileVerdictTest {
  private static CheckResult checkText(String text, ConsistencyModel model) throws IOException {
    return Checker.checkHistory(
        HistoryFiles.readHistory(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8))),
        model,
        1);
  }

  private static CheckResult checkLines(String... lines) throws IOException {
    return checkText(String.join("\n", lines), ConsistencyModel.STRICT_SERIALIZABLE);
  }

  private static String formatOperation(String function, String value) {
    return Stream.of("invoke", "ok")
        .map(type -> "{:process 0 :type :%s :f :%s :value %s}".formatted(type, function, value))
        .collect(Collectors.joining("\n"));
  }

  private static String formatTransaction(int session, String operation, String commitFields) {
    return Stream.of(
            "'request':['BEGIN','serializable'],'reply':'+OK'",
            operation,
            "'request':['COMMIT'],'reply':'+OK'" + commitFields)
        .map(fields -> ("{'session':" + session + "," + fields + "}").replace('\'', '"'))
        .collect(Collectors.joining("\n"));
  }

  @Test
  void completionsAloneHaveNoRealTimeOrder() throws IOException {
    String text =
        "{:process 0 :type :ok :value [[:append :x 1]]} {:process 1 :type :ok :value [[:r :x []]]}";

    assertThat(checkLines(text).isConclusive()).isFalse();
    assertThat(checkText(text, ConsistencyModel.SERIALIZABLE).isConclusive()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"[:x 1], 1", "1, 1", "[:x nil], nil", "[[:cas :x 0 nil]], nil", "{:x nil}, nil"})
  void skippedWriteMayExplainARead(String skippedValue, String result) throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w :x 0]]"),
            formatOperation("write", skippedValue),
            formatOperation("txn", "[[:r :x " + result + "]]"));

    assertThat(verdict.anomalies()).isEmpty();
    assertThat(verdict.isConclusive()).isFalse();
  }

  @Test
  void skippedWriteExcusesNoOtherKey() throws IOException {
    assertThat(
            checkLines(
                    formatOperation("txn", "[[:w :y 0]]"),
                    formatOperation("write", "[:x 1]"),
                    formatOperation("txn", "[[:r :y nil]]"))
                .anomalies())
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "{:a 1 :b #{2 3}}, {:b #{3 2} :a 1}, true",
    "1.50, 1.5, true",
    "-5, -5N, true",
    "{:a 1 :b 2}, {:a 2 :b 1}, false",
    "{:a [1 2]}, {:a [2 1]}, false"
  })
  void comparesValuesAndNotTheirSpellings(String written, String read, boolean isEqual)
      throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w :x " + written + "]]"),
            formatOperation("txn", "[[:r :x " + read + "]]"));

    assertThat(verdict.anomalies().isEmpty()).isEqualTo(isEqual);
  }

  @Test
  void racedCommitEndsLateAndAClearedKeyIsRefused() throws IOException {
    String write = "'request':['PUT','x','1'],'reply':'+OK'";
    String reader = formatTransaction(2, "'request':['GET','x'],'reply':null", "");

    assertThat(checkLines(formatTransaction(1, write, ",'raced':true"), reader).anomalies())
        .isEmpty();
    assertThat(
            checkLines(
                    "{\"format\":2,\"content\":\"history\"}",
                    formatTransaction(1, write, ",'raced':true"),
                    reader)
                .anomalies())
        .isNotEmpty();
    assertThatThrownBy(
            () -> checkLines(formatTransaction(1, write, ""), "{\"action\":\"clear\"}", reader))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("before the clear");
  }

  @ParameterizedTest
  @EnumSource(SimulatedRun.Workload.class)
  void exportAddsNoAnomalyAndNamesWhatItOmits(SimulatedRun.Workload workload) throws IOException {
    for (int seed = 0; seed < 3000; seed++) {
      List<Step> steps = new SimulatedRun(seed, workload).steps;
      ConsistencyModel model = ConsistencyModel.values()[seed % ConsistencyModel.values().length];
      CheckResult original = Checker.checkHistory(StepTabulator.tabulateSteps(steps), model, 1);
      StringBuilder text = new StringBuilder();
      boolean isComplete = JepsenWriter.writeEdn(steps, text).isEmpty();

      if (original.anomalies().isEmpty() ? original.omissions().isEmpty() : isComplete) {
        assertThat(checkText(text.toString(), model).anomalies().isEmpty())
            .as("seed %d under %s:%n%s", seed, model, text)
            .isEqualTo(original.anomalies().isEmpty());
      }
    }
  }

  @Test
  void exportKeepsTheLevelThatAllowsAPhantom() throws IOException {
    StringBuilder text = new StringBuilder();

    assertThat(
            JepsenWriter.writeEdn(
                Notation.parseSteps("1:level:repeatable-read 1:r:x 2:w:x:1 2:c 1:r:x:1 1:c"), text))
        .isEmpty();
    assertThat(checkText(text.toString(), ConsistencyModel.REPEATABLE_READ).anomalies()).isEmpty();
  }

  @Test
  void skippedWriteMayExplainAReadOfACompositeKey() throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w [1 2] 5]]"),
            formatOperation("delete", "[1 2]"),
            formatOperation("txn", "[[:r [1 2] nil]]"));

    assertThat(verdict.anomalies()).isEmpty();
    assertThat(verdict.isConclusive()).isFalse();
  }

  @Test
  void integerWithASignEqualsThePlainOne() throws IOException {
    assertThat(
            checkLines(
                    formatOperation("txn", "[[:w :x +7]]"), formatOperation("txn", "[[:r :x 7]]"))
                .anomalies())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"truncate, true", "drop-table, true", "delete_all, true", "reconnect, false"})
  void skippedRemovalOfAllKeysMayExplainARead(String function, boolean removesKeys)
      throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w :x 1]]"),
            formatOperation(function, "nil"),
            formatOperation("txn", "[[:r :x nil]]"));

    assertThat(verdict.anomalies().isEmpty()).isEqualTo(removesKeys);
    assertThat(verdict.isConclusive()).isEqualTo(!removesKeys);
  }

  @Test
  void skippedRemovalBeforeOrAfterAllTransactionsHasNoEffect() throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("truncate", "nil"),
            formatOperation("txn", "[[:w :x 1]]"),
            formatOperation("txn", "[[:r :x 1]]"),
            formatOperation("truncate", "nil"));

    assertThat(verdict.anomalies()).isEmpty();
    assertThat(verdict.isConclusive()).isTrue();
  }

  @Test
  void namespacedMapEqualsItsExpansion() throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w :x #:a{:b 1}]]"),
            formatOperation("txn", "[[:r :x {:a/b 1}]]"));

    assertThat(verdict.anomalies()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "#:a {:b :c :d/e 2 :_/f 3}, {:f 3 :a/b :c :d/e 2}, true",
    "#:a{b c 1 2 true 3 \"s\" 4}, {a/b c 1 2 true 3 \"s\" 4}, true",
    "#:a{:b {:c 1} [:d] #:e{:f 1} :g 2}, {:a/b {:c 1} [:d] {:e/f 1} :a/g 2}, true",
    "#:a{#_ :x :b #_ [:y] :c :d #tag :e}, {:a/b :c :a/d :e}, true",
    "#:a{:b 1}, {:b 1}, false",
    "#:a{:b 1}, #:c{:b 1}, false"
  })
  void namespaceQualifiesOnlyTheKeysOfItsMap(String written, String read, boolean isEqual)
      throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("txn", "[[:w :x " + written + "]]"),
            formatOperation("txn", "[[:r :x " + read + "]]"));

    assertThat(verdict.anomalies().isEmpty()).isEqualTo(isEqual);
  }

  @ParameterizedTest
  @CsvSource({
    "ok, [[:append :x 1]], [[:r :x nil]]",
    "ok, [[:append :x 1]], [[:append :x 2]]",
    "ok, [[:w :x 1]], [[:w :y 1]]",
    "ok, [[:r :x nil]], [[:r :y nil]]",
    "ok, [[:w :x 1] [:w :y 1]], [[:w :x 1]]",
    "ok, [[:w :x 1]], [[:w :x 1] [:w :y 1]]",
    "info, [[:w :x 1]], [[:w :x 2]]",
    "fail, [[:w :x 1] [:r :y nil]], [[:w :y 1]]"
  })
  void refusesACompletionThatContradictsItsInvocation(
      String type, String invoked, String completed) {
    assertThatThrownBy(
            () ->
                checkLines(
                    "{:process 0 :type :invoke :value " + invoked + "}",
                    "{:process 0 :type :" + type + " :value " + completed + "}"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("line 2")
        .hasMessageContaining("invocation on line 1");
  }

  @ParameterizedTest
  @CsvSource({
    "ok, [], [[:w :x 1]]",
    "ok, [[:w :x 1] [:r :x]], [[:w :x 1] [:r :x 1]]",
    "info, [[:r :y nil] [:w :x 1]], [[:w :x 1]]",
    "info, [[:w :x 1]], nil"
  })
  void acceptsACompletionThatOnlyAddsOrOmitsDetail(String type, String invoked, String completed)
      throws IOException {
    CheckResult verdict =
        checkLines(
            "{:process 0 :type :invoke :value " + invoked + "}",
            "{:process 0 :type :" + type + " :value " + completed + "}",
            "{:process 1 :type :invoke :value [[:r :x nil]]}",
            "{:process 1 :type :ok :value [[:r :x 1]]}");

    assertThat(verdict.anomalies()).isEmpty();
    assertThat(verdict.isConclusive()).isTrue();
  }

  @Test
  void unusedCommitVersionPreventsAPass() throws IOException {
    CheckResult verdict =
        checkText(
            """
            {:process 0 :type :ok :value [[:w :x 1] [:w :y 1]] :version 20}
            {:process 1 :type :ok :value [[:w :x 2]] :version 10}
            {:process 2 :type :ok :value [[:r :x 2] [:r :y 1]] :version 30}
            """,
            ConsistencyModel.SERIALIZABLE);

    assertThat(verdict.omissions()).singleElement().asString().contains("line 1", ":version");
  }

  @ParameterizedTest
  @CsvSource({
    "[[:r :x 7] [:r :y 8]], ''",
    "[[:r :x 7] [:r :y 7]], ''",
    "[[:r :z 1] [:r :y 7]], read-skew",
    "[[:r :y 8] [:r :x nil]], garbage-read"
  })
  void initialStatePrecedesEveryTransaction(String reads, String expected) throws IOException {
    CheckResult verdict =
        checkText(
            String.join(
                "\n",
                formatOperation("init", "{:x 7 :y 7}"),
                formatOperation("txn", "[[:w :y 8] [:w :z 1]]"),
                formatOperation("txn", reads)),
            ConsistencyModel.SERIALIZABLE);

    assertThat(verdict.omissions()).isEmpty();
    assertThat(verdict.anomalies().stream().map(Anomaly::anomaly).collect(Collectors.joining()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "{:x 7}, [[:w :x nil]], [[:r :x nil]]",
    "{:x 7}, [[:w :x 7]], [[:r :x 7]]",
    "{:x [7]}, [[:append :x 8]], [[:r :x [7 8]]]",
    "{\"4\" 7}, [[:w 5 8]], [[:r 4 7]]"
  })
  void initialStateThatCannotBeUsedGivesNoVerdict(String state, String first, String second)
      throws IOException {
    CheckResult verdict =
        checkLines(
            formatOperation("init", state),
            formatOperation("txn", first),
            formatOperation("txn", second));

    assertThat(verdict.anomalies()).isEmpty();
    assertThat(verdict.omissions()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:process 0 :type :ok :value [[:r :x 1]]}",
        "{'process':0,'type':'ok','value':[['r','x',1]]}",
        "0 :ok :txn [[:r :x 1]]",
        """
        {'session':1,'request':['BEGIN','serializable'],'reply':'+OK'}
        # {
        {'session':1,'request':['GET','x'],'reply':'1'}
        {'session':1,'request':['COMMIT'],'reply':'+OK'}
        """
      })
  void skipsCommentLinesInEachFormat(String history) throws IOException {
    CheckResult verdict =
        checkLines("####", "# One \"format\": read {", history.replace('\'', '"'), "#", "# End.");

    assertThat(verdict.signatureCounts()).containsOnlyKeys("garbage-read");
  }

  @ParameterizedTest
  @EnumSource(names = {"STRONG_SESSION_SERIALIZABLE", "STRICT_SERIALIZABLE"})
  void readBeforeAnUnknownAppendIsInvalidWithEitherOutcome(ConsistencyModel model)
      throws IOException {
    String text =
        """
        {:process 0 :type :invoke :value [[:r :x nil]]}
        {:process 0 :type :ok :value [[:r :x [7]]]}
        {:process 0 :type :invoke :value [[:append :x 7]]}
        {:process 0 :type :info :value [[:append :x 7]]}
        """;

    assertThat(checkText(text, model).anomalies())
        .singleElement()
        .matches(anomaly -> !anomaly.isConfirmable());
    CheckResult unordered = checkText(text, ConsistencyModel.SERIALIZABLE);
    assertThat(unordered.anomalies()).isEmpty();
    assertThat(unordered.satisfiedModels()).doesNotContain(model);
  }
}
