package isofarm.target.crash;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.proof.TargetFailure.Crash;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The logs are real output of the programs in crashes/programs. */
class CrashScannerTest {
  private static final Crash EXIT = new Crash("the target exited");

  private final CrashScanner scanner =
      new CrashScanner(text -> text.replace("examplepassword", "{secret:PASSWORD}"));

  private static String readLog(String name) throws IOException {
    try (InputStream stream =
        CrashScannerTest.class.getResourceAsStream("/crashes/" + name + ".txt")) {
      return new String(stream.readAllBytes(), UTF_8);
    }
  }

  /** Chunks end anywhere in a line. */
  private void printText(String text) {
    for (int start = 0; start < text.length(); start += 37) {
      byte[] chunk = text.substring(start, Math.min(text.length(), start + 37)).getBytes(UTF_8);
      scanner.acceptOutput(chunk, chunk.length);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          c-asan-overflow-8 c-asan-overflow-500 | AddressSanitizer: heap-buffer-overflow in copy_value, called from main
          c-asan-freed-8 | AddressSanitizer: heap-use-after-free in read_page, called from main
          c-asan-null-8 | AddressSanitizer: SEGV in read_page, called from main
          cpp-asan-freed-500 | AddressSanitizer: heap-use-after-free in storage::Index::AppendKey, called from main
          c-tsan-race-0 | ThreadSanitizer: data race between count_commit and flush_log
          c-ubsan-addition-1 c-ubsan-addition-70000 | UBSan: signed integer overflow: ? + ? cannot be represented in type ? in add_timestamp, called from main
          cpp-ubsan-array-5 | UBSan: index ? out of bounds for type 'long int [?]' in storage::Index::GetSeparator, called from main
          go-race-1 go-race-100 | Go's race detector: data race between main.Txn.get and main.Txn.modify
          """)
  void sanitizerReportIsOneFailureWithoutAnExit(String logNames, String description)
      throws IOException {
    for (String name : logNames.split(" ", -1)) {
      printText("serving\nan unfinished line" + readLog(name) + "serving\n".repeat(10_000));
    }

    assertThat(scanner.getSanitizerReports())
        .containsExactly(new Crash("the target printed a report of " + description));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          c-assertion-5 | 134 | assertion `pin_count < 2` failed in pin_page
          c-freed-twice-8 | 134 | free(): double free detected in tcache ?
          c-handled-null-8 | 139 | SIGSEGV in read_page, called from main
          cpp-assertion-5 | 134 | assertion `size <= 1 && "node is full"` failed in storage::Index::SplitNode
          cpp-exception-5 cpp-exception-70000 | 134 | std::out_of_range: vector::_M_range_check: __n (which is ?) >= this->size() (which is ?)
          cpp-handled-exception-5 | 134 | std::out_of_range: vector::_M_range_check: __n (which is ?) >= this->size() (which is ?) in storage::Index::FindKey, called from main
          go-index-2 go-index-500 go-rethrown-2 | 2 | index out of range [?] with length ? in main.Txn.modify, called from main.main
          go-nil-2 | 2 | invalid memory address or nil pointer dereference in main.Txn.get, called from main.main
          go-commit-2 | 2 | assertion failed in main.assertTrue in main.Txn.commit, called from main.main
          go-discard-2 | 2 | assertion failed in main.assertTrue in main.Txn.discard, called from main.main
          go-value-2 go-value-500 | 2 | key ? has version ? at ? in main.main
          go-unlock-2 | 2 | sync: unlock of unlocked mutex in main.main
          rust-index-2 rust-index-500 rust-poisoned-2 | 101 | index out of bounds: the len is ? but the index is ? in store::Log::read_entry, called from store::main
          rust-unwrap-2 | 101 | called `Option::unwrap()` on a `None` value in store::Log::read_last, called from store::main
          rust-assertion-2 | 101 | assertion `left == right` failed: log of ? entries in store::Log::truncate, called from store::main
          rust-short-index-2 | 101 | index out of bounds: the len is ? but the index is ? in store.rs
          jvm-index-2 jvm-index-500 | 1 | IndexOutOfBoundsException: Index ? out of bounds for length ? in Store.readRow, called from Store.main
          jvm-wrapped-2 | 1 | IndexOutOfBoundsException: Index ? out of bounds for length ? in Store.readRow, called from Store.commit
          jvm-assertion-2 | 1 | AssertionError in Store.main
          jvm-native-8 | 134 | SIGSEGV in Unsafe_PutLong
          """)
  void reportExplainsAnExit(String logNames, int exitCode, String description) throws IOException {
    for (String name : logNames.split(" ", -1)) {
      scanner.discardExitReport();
      printText("serving\n" + readLog(name));

      assertThat(scanner.explainCrash(EXIT, exitCode))
          .isEqualTo(new Crash("the target exited: " + description));
      assertThat(scanner.getSanitizerReports()).isEmpty();
    }
  }

  @Test
  void haltOfASanitizerIsTheFailureOfItsReport() throws IOException {
    printText(readLog("c-asan-freed-8"));

    assertThat(scanner.getSanitizerReports()).containsExactly(scanner.explainCrash(EXIT, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "jvm-index-2, 0, 139",
    "jvm-index-2, 100, 1",
    "rust-index-2, 0, 137",
    "go-race-1, 0, 2",
    "c-ubsan-addition-1, 0, 139"
  })
  void survivedReportExplainsNoLaterExit(String logName, int laterLineCount, int exitCode)
      throws IOException {
    printText(readLog(logName) + "serving\n".repeat(laterLineCount));

    assertThat(scanner.explainCrash(EXIT, exitCode)).isEqualTo(EXIT);
  }

  @Test
  void panicSurvivesALongListOfGoroutines() throws IOException {
    printText(
        readLog("go-nil-2")
            + "\ngoroutine 9 [select]:\nmain.serve()\n\tstore.go:1 +0x1\n".repeat(5000));

    assertThat(scanner.explainCrash(EXIT, 2).findSummary())
        .contains("invalid memory address or nil pointer dereference in main.Txn.get");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http: panic serving 127.0.0.1:1: runtime error: index out of range",
        "2027/01/01 00:00:00 server.go:12: runtime error: recovered",
        "2027/01/01T00:00:00: runtime error: recovered",
        "scripts/rule.star:3:7: runtime error: division by zero",
        "fatal error: cannot open the log",
        "ThreadSanitizer: reported 0 warnings",
        "WARNING: ThreadSanitizer: memory layout is incompatible, possibly due to high-entropy ASLR.",
        "==7==WARNING: ThreadSanitizer: unexpected memory mapping 0x7f00-0x7f10",
        "==7==WARNING: MemorySanitizer: memory layout is incompatible, possibly due to high-entropy ASLR.",
        "org.example.Server: listening"
      })
  void ordinaryLineIsNoReport(String line) {
    printText(line + "\n\nserving\n");

    assertThat(scanner.explainCrash(EXIT, 1)).isEqualTo(EXIT);
    assertThat(scanner.getSanitizerReports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredPanicExplainsAnExitUnlessTheTargetWentOn(boolean hasLaterOutput) {
    printText(
        """
        panic: key not found

        goroutine 7 [running]:
        runtime/debug.Stack()
        \t/usr/lib/go/src/runtime/debug/stack.go:24 +0x65
        main.serve.func1()
        \t/src/main.go:12 +0x3e
        panic({0x49a1c0, 0x4cf6d8})
        \t/usr/lib/go/src/runtime/panic.go:884 +0x212
        main.lookUp(...)
        \t/src/main.go:20
        created by main.main
        \t/src/main.go:30 +0x25
        """
            + (hasLaterOutput ? "2027/01/01 00:00:09 cannot write the log\n" : ""));

    assertThat(scanner.explainCrash(EXIT, 1).equals(EXIT)).isEqualTo(hasLaterOutput);
  }

  @Test
  void uninitializedValueIsAReport() {
    printText("==7==WARNING: MemorySanitizer: use-of-uninitialized-value\nSUMMARY: end\n");

    assertThat(scanner.getSanitizerReports()).hasSize(1);
  }

  @Test
  void secretInAReportIsMasked() throws IOException {
    printText(readLog("go-commit-2").replace("assertion failed", "bad login examplepassword"));

    assertThat(scanner.explainCrash(EXIT, 2).cause()).contains("bad login ? in");
    assertThat(scanner.listReportTexts()).singleElement().asString().doesNotContain("examplepass");
  }

  @Test
  void truncationOfALongLineLeavesNoPartOfASecret() throws IOException {
    String log = readLog("go-commit-2");
    for (int length : new int[] {4 << 10, 16 << 10}) {
      String message = "x".repeat(length - "panic: examplepass".length()) + "examplepassword";
      printText(log.replace("assertion failed", message));

      assertThat(scanner.explainCrash(EXIT, 2).cause()).contains("in main.Txn.commit");
      assertThat(scanner.listReportTexts()).singleElement().asString().doesNotContain("example");
    }
  }

  @Test
  void panicWithARenamedKeyIsTheSameCrash() throws IOException {
    printText(readLog("go-commit-2").replace("assertion failed", "no entry for as0p:ys3"));
    Crash withGeneratedKey = scanner.explainCrash(EXIT, 2);
    printText(readLog("go-commit-2").replace("assertion failed", "no entry for k0"));

    assertThat(scanner.explainCrash(EXIT, 2)).isEqualTo(withGeneratedKey);
  }

  @Test
  void environmentKeepsTheUsersOptionsButNotTheirLogFile() {
    Map<String, String> environment =
        new HashMap<>(Map.of("GORACE", "log_path=race", "RUST_BACKTRACE", "full"));

    CrashScanner.addToEnvironment(environment);

    assertThat(environment)
        .isEqualTo(
            Map.of(
                "GORACE", "log_path=race log_path=stderr",
                "RUST_BACKTRACE", "full",
                "UBSAN_OPTIONS", "print_stacktrace=1"));
  }
}
