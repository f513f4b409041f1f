package isofarm.history.jepsen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.history.format.HistoryFiles;
import isofarm.history.proof.Observation;
import isofarm.history.table.History;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class JepsenReaderTest {
  private static final String EDN =
      """
      {:type :invoke, :process 0, :f :txn, :value [[:append 1 5] [:r 1 nil]]}
      {:type :invoke, :process 1, :f :txn, :value [[:w 2 7] [:r 2 nil]]}
      {:type :ok, :process 0, :f :txn, :value [[:append 1 5] [:r 1 [4 5]]]}
      {:type :info, :process 1, :f :txn, :value [[:w 2 7] [:r 2 nil]]}
      """;
  private static final String JSON_LINES =
      """
      {"type":"invoke","process":0,"f":"txn","value":[["append",1,5],["r",1,null]]}
      {"type":"invoke","process":1,"f":"txn","value":[["w",2,7],["r",2,null]]}
      {"type":"ok","process":0,"f":"txn","value":[["append",1,5],["r",1,[4,5]]]}
      {"type":"info","process":1,"f":"txn","value":[["w",2,7],["r",2,null]]}
      """;
  private static final List<String> EXPECTED =
      List.of("T2 COMMITTED: APPEND 1=5, GET 1=4,5,", "T3 UNKNOWN: PUT 2=7");

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        EDN,
        EDN.strip(),
        "\ufeff" + EDN.replace("\n", "\r\n\r\n"),
        "; comment ] \"\n[" + EDN.replace(",", "") + "] ; end",
        "(" + EDN.replace("[4 5]", "(4N, 5)") + ")",
        EDN.replace("{", "#jepsen.history.Op{:index -1, :time 1234567890123456789012, "),
        EDN.replace(":f", "#_{:f 1} :error [\"a\\\"]\" \\] #{1.5} ##Inf #inst \"x\" a/b] :f"),
        EDN.replace(":f :txn, ", "").replace(":process 0", ":process :client"),
        EDN.replace(":info, :process 1, :f :txn, :value [[:w 2 7] [:r 2 nil]]", ":info :process 1"),
        EDN + "{:type :info, :process :nemesis, :f :start, :value {\"n1\" #{\"n2\"}}}",
        JSON_LINES,
        "[" + JSON_LINES.strip().replace("\n", ",\n") + "]",
        JSON_LINES.replace("\"ok\"", "\":ok\"").replace("\"append\"", "\":append\""));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsEquivalentFilesAlike(String text) throws IOException {
    assertThat(describeTransactions(readBytes(text.getBytes(UTF_8)))).isEqualTo(EXPECTED);
    assertThat(describeTransactions(readBytes(compressText(text)))).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsTokensThatSpanBufferBoundaries(String text) throws IOException {
    InputStream bytewise =
        new ByteArrayInputStream(text.replace("\ufeff", "").getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(1, length));
          }
        };
    History history =
        text.contains("\"type\"")
            ? JepsenReader.readJson(bytewise)
            : JepsenReader.readEdn(bytewise);

    assertThat(describeTransactions(history)).isEqualTo(EXPECTED);
  }

  @Test
  void distinguishesValuesThatPrintAlike() throws IOException {
    String values =
        "[:w :k 1] [:w :k \"1\"] [:w :k :a] [:w :k \":a\"] [:w :k 4294967297] [:w :k -1]";

    assertThat(describeTransactions(readText("{:type :ok :value [" + values + "]}")))
        .containsExactly(
            "T0 COMMITTED: PUT :k=1 PUT :k=\"1\" PUT :k=:a PUT :k=\":a\" PUT :k=4294967297 PUT :k=-1");
  }

  @Test
  void treatsInvocationWithoutCompletionAsUnknown() throws IOException {
    String invocation = "{:type :invoke :process 0 :value [[:w 1 %d]]}";

    assertThat(describeTransactions(readText(invocation.formatted(1) + invocation.formatted(2))))
        .containsExactly("T0 UNKNOWN: PUT 1=1", "T1 UNKNOWN: PUT 1=2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {:type :ok :value [[:r 1 [1 2       | expected ']' to close the collection of line 5
          {:type :ok :value [[:r 1 nil]}      | expected ']' to close the collection of line 5
          {:type :ok :error "cut              | the string of line 5 has no closing quote
          ]                                   | found ']' outside any collection
          INFO [main] a log line              | expected an operation map
          {:type :done :value []}             | expected invoke, ok, fail or info as :type
          {:value []}                         | the operation has no :type
          {:type :ok :value}                  | the key :value has no value
          {:type :ok :value 3}                | expected a vector of micro-operations
          {:type :ok :value [[:cas 1 [1 2]]]} | expected each micro-operation
          {:type :ok :value [[:r 1 #{1 2}]]}  | expected each micro-operation
          {:type :ok :value [[:r 1]]}         | a read of an :ok operation has no result
          """)
  void namesTheLineAndCauseOfAnError(String line, String cause) {
    assertThatThrownBy(() -> readText(EDN + line))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("line 5: " + cause);
  }

  @Test
  void readsTheColumnsOfHistoryTxt() throws IOException {
    String text =
        """
        0\t:invoke\t:txn\t[[:append 1 5] [:r 1]]\r
        1 :invoke :txn [[:w 2 7] [:r 2 nil]]

        0\t:ok\t:txn\t[[:append 1 5] [:r 1 [4 5]]]
        1\t:info\t:txn\t[[:w 2 7] [:r 2 nil]]\tERROR: "timeout
          Hint: [retry
        :nemesis\t:info\t:start\tnil
        """;

    assertThat(describeTransactions(readText(text))).isEqualTo(EXPECTED);
    assertThatThrownBy(() -> readText(text + "0\t:done"))
        .hasMessageStartingWith("line 8: expected the columns");
  }

  @Test
  void readsValuesOfHistoryTxtThatSpanLines() throws IOException {
    String text =
        """
        0\t:invoke\t:txn\t[[:append 1 5] [:r 1]]
        1\t:invoke\t:txn\t[[:w 2 7] [:r 2 nil]]
        0\t:ok\t:txn\t[[:append 1 5]
         [:r 1 [4\t5]]]
        1\t:info\t:txn\t[[:w 2 7]
         [:r 2 nil]]\ttimeout [
        :nemesis\t:info\t:kill\t{"n1" #error {
         :cause "x"}}
        """;

    assertThat(describeTransactions(readText(text))).isEqualTo(EXPECTED);
    assertThat(describeTransactions(readText(text.replace('\n', '\r')))).isEqualTo(EXPECTED);
    assertThatThrownBy(() -> readText(text.replace("5]]]", "5]]")))
        .hasMessage("line 5: the value of the previous operation is not closed");
  }

  @Test
  void warnsOfACompletionWhoseInvocationHasAnotherProcess() throws IOException {
    String completion = "{:type :ok :process 1 :value [[:w 1 1]]}";

    assertThat(readText(completion).listWarnings()).isEmpty();
    assertThat(
            readText("{:type :invoke :process 0 :value [[:w 1 1]]}\n" + completion).listWarnings())
        .singleElement()
        .asString()
        .startsWith("line 2: no invocation");
  }

  @Test
  void readsThePolySiFormat() throws IOException {
    String text =
        "r(1,0,0,4)\r\nw(1,5,1,7)\n\nW(1, 6, 0, 4)\nw(2,0,1,7)\nr(2,0,0,4)\nw(1,9,0,-1)\n";

    assertThat(describeTransactions(readText(text)))
        .containsExactly(
            "T4 COMMITTED: GET 1=null PUT 1=6 GET 2=0",
            "T7 COMMITTED: PUT 1=5 PUT 2=0",
            "T-1 ABORTED: PUT 1=9");
    assertThatThrownBy(() -> readText(text + "r(1,2,3)"))
        .hasMessageStartingWith("line 8: expected r(key,");
  }

  @Test
  void namesTheFileToUseInsteadOfTestJepsen() {
    assertThatThrownBy(() -> readText("JEPSEN\0\0\0\1")).hasMessageContaining("history.edn");
  }

  @Test
  void renumbersOperationsWhoseIndexesRepeat() throws IOException {
    History history = readText(EDN.replace("{", "{:index 1, "));

    assertThat(describeTransactions(history)).isEqualTo(EXPECTED);
    assertThat(history.listWarnings()).singleElement().asString().startsWith("line 2: :index");
    assertThat(history.hasRealTimeOrder()).isFalse();
  }

  @Test
  void recordsAnOmissionOnlyForSkippedOperationsWithData() throws IOException {
    assertThat(readText(EDN + "{:type :ok :f :init :value nil}").listOmissions()).isEmpty();
    assertThat(readText(EDN + "{:type :ok :f :cas :value [1 2]}").listOmissions()).hasSize(1);
  }

  @Test
  void refusesConcurrentOperationsOfOneProcess() {
    assertThatThrownBy(() -> readText(EDN.replace(":process 1", ":process 0")))
        .hasMessageStartingWith("line 3: concurrent operations need distinct :process values");
  }

  @Test
  void reportsTheFirstErrorOfALongFile() {
    String text = EDN.repeat(10_000) + "{:type :done}\n" + EDN.repeat(100) + "]";

    assertThatThrownBy(() -> readText(text)).hasMessageStartingWith("line 40001: expected invoke");
  }

  @Test
  void refusesTruncatedGzipAndInputBeyondItsLimits() throws IOException {
    byte[] compressed = compressText(EDN.repeat(10_000));

    assertThatThrownBy(() -> readBytes(Arrays.copyOf(compressed, compressed.length / 2)))
        .hasMessageMatching("line \\d+: the compressed file is truncated");
    assertThatThrownBy(() -> readText("{:error " + "[".repeat(2000)))
        .hasMessageContaining("nested more than 1000 deep");
    assertThatThrownBy(() -> readText("{:error " + "x".repeat(17 << 20)))
        .hasMessageContaining("a token is longer than");
  }

  private static History readText(String text) throws IOException {
    return readBytes(text.getBytes(UTF_8));
  }

  @Test
  void gzipThatIsCutInALaterMemberIsRefused() throws IOException {
    byte[] member = compressText("{:type :ok, :process 0, :f :txn, :value [[:r :x nil]]}\n");
    byte[] members = Arrays.copyOf(member, 2 * member.length);
    System.arraycopy(member, 0, members, member.length, member.length);

    assertThat(readBytes(members).getTransactionCount()).isEqualTo(2);
    for (int length = member.length + 1; length < members.length; length++) {
      byte[] truncated = Arrays.copyOf(members, length);
      assertThatThrownBy(() -> readBytes(truncated), "length %d", length)
          .isInstanceOfAny(
              IOException.class, UncheckedIOException.class, InvalidInputException.class);
    }
  }

  @Test
  void gzipMayHaveZeroPaddingOnlyAfterItsLastMember() throws IOException {
    byte[] member = compressText("{:type :ok, :process 0, :f :txn, :value [[:r :x nil]]}\n");
    for (int paddingBytes : new int[] {1, 2, 512, 200_000}) {
      byte[] padded = Arrays.copyOf(member, 2 * member.length + paddingBytes);
      byte[] interrupted = padded.clone();
      System.arraycopy(member, 0, padded, member.length, member.length);
      System.arraycopy(member, 0, interrupted, member.length + paddingBytes, member.length);

      assertThat(readBytes(padded).getTransactionCount()).isEqualTo(2);
      assertThatThrownBy(() -> readBytes(interrupted)).hasMessageContaining("zero padding");
    }
  }

  @Test
  void readsFromAPipe(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("file"), EDN);
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("cp", "file", "pipe").directory(directory.toFile()).start();
    try {
      assertThat(describeTransactions(HistoryFiles.readHistory(pipe)))
          .isEqualTo(describeTransactions(readText(EDN)));
    } finally {
      writer.destroy();
    }
  }

  private static History readBytes(byte[] bytes) throws IOException {
    return HistoryFiles.readHistory(new ByteArrayInputStream(bytes));
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static List<String> describeTransactions(History history) {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < history.getTransactionCount(); index++) {
      StringBuilder line =
          new StringBuilder(
              "T" + history.getTransactionId(index) + " " + history.getOutcome(index) + ":");
      for (int access = history.getAccessStart(index);
          access < history.getAccessEnd(index);
          access++) {
        Observation observation = history.describeAccess(access);
        line.append(" " + observation.verb() + " " + observation.key() + "=" + observation.value());
      }
      lines.add(line.toString());
    }
    return lines;
  }
}
