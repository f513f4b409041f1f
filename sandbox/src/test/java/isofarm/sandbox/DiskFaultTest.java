package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.LossPattern;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Held and failing calls. See {@link DiskScript} for the notation. */
@Timeout(120)
class DiskFaultTest {
  @TempDir static Path directory;
  private static Path program;

  private Sandbox sandbox;

  @BeforeAll
  static void compileProgram() throws Exception {
    program = Programs.compileProgram(directory, "operations");
  }

  @BeforeEach
  void createSandbox() {
    sandbox = Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory)));
  }

  @AfterEach
  void closeSandbox() {
    sandbox.close();
  }

  private DiskScript createScript(String text, DiskFault.Kind kind, int passCount)
      throws Exception {
    DiskScript script = new DiskScript(sandbox, program, text);
    script.disk.setFault(new DiskFault(kind, passCount, 1, script.effects::add));
    return script;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WRITE_ERROR     | write a x 4 0; write a y 2 0            | write a x 4 0: EIO          | a=y2,a4094
          SHORT_WRITE     | append a x 10                           | append a x 10: 5            | a=a4096,x5
          SHORT_WRITE     | writev a x 10 0                         | writev a x 10 0: 5          | a=x5,a4091
          SHORT_WRITE     | append-flag a x 10; print end           | end                         | a=a4096,x10
          NO_SPACE        | write a x 4 0; append a y 1             | append a y 1: ENOSPC        | a=x4,a4092
          NO_SPACE        | write a x 10 4090                       | write a x 10 4090: 6        | a=a4090,x6
          NO_SPACE        | create c                                | create c: ENOSPC            | a=a
          NO_SPACE        | fallocate a 0 5000 0                    | fallocate a 0 5000 0: ENOSPC | a=a
          SYNC_ERROR      | write a x 4 0; fsync a; fsync a         | fsync a: EIO                | a=x4,a4092
          SYNC_ERROR      | open a 1000; write a x 4 0              | write a x 4 0: EIO          | a=x4,a4092
          SYNC_ERROR      | open a 1000; put a x 4; put a y 1       | put a x 4: EIO              | a=y1,x3,a4092
          WRITEBACK_ERROR | write a x 4 0; fsync a; fsync a         | fsync a: EIO                | a=a
          WRITEBACK_ERROR | append a x 4; fsync a; syncfs           | fsync a: EIO                | a=a4096,_4
          WRITEBACK_ERROR | append a x 4; fsync a; append a y 1     | fsync a: EIO                | a=a4096,x4,y1
          WRITEBACK_ERROR | append a x 4096; fsync a; append a y 1; fsync a | fsync a: EIO        | a=a4096,_4096,y1
          WRITEBACK_ERROR | open ./a 0; write a x 4 0; fsync a; fdatasync ./a; fsync ./a | fsync a: EIO; fdatasync ./a: EIO | a=a
          WRITEBACK_ERROR | write a x 4 0; fsync a; open a 0; fdatasync a | fsync a: EIO      | a=a
          WRITEBACK_ERROR | map a 4096; store a x 4 0; msync a 1 0  | msync a 1 0: EIO            | a=a
          WRITEBACK_ERROR | map a 4096; store a x 4 0; msync a 1 0; msync a 1 0 | msync a 1 0: EIO | a=a
          WRITEBACK_ERROR | write a x 8192 0; map a 4096; msync a 1 0; syncfs | msync a 1 0: EIO | a=x8192
          WRITEBACK_ERROR | write a x 4 0; fsync a; drop-cache b; print-byte a; drop-cache a; print-byte a | fsync a: EIO; x; a | a=a
          WRITEBACK_ERROR | truncate a 9; write a x 4 0; truncate a 20; fsync a; drop-cache a; print-byte a | fsync a: EIO; a | a=a9,_11
          """)
  void failedCallHasItsResultAndLeavesItsFileForTheNextStart(
      DiskFault.Kind kind, String text, String expectedOutput, String expectedFile)
      throws Exception {
    DiskScript script = createScript(text, kind, 0);

    assertThat(script.runScript()).isEqualTo(expectedOutput);
    assertThat(script.disk.hasFailedCall()).isTrue();
    script.disk.recoverFiles();
    assertThat(script.describeFiles()).isEqualTo(expectedFile + " b=b");
    assertThat(script.disk.hasFailedCall()).isFalse();
  }

  @Test
  void discardedWriteStaysReadableUntilTheRestartAndIsReported() throws Exception {
    DiskScript script =
        createScript("fsync b; write a x 4 0; fsync a", DiskFault.Kind.WRITEBACK_ERROR, 1);
    script.runScript();

    assertThat(script.describeFiles()).isEqualTo("a=x4,a4092 b=b");
    assertThat(script.effects)
        .containsExactly(
            "failed the fsync of a with EIO", "discarded the write of 4 bytes at offset 0 of a");
  }

  @Test
  void laterWriteOfADiscardedPageMakesItDurableAtTheNextSync() throws Exception {
    DiskScript script =
        createScript(
            "write a x 4 0; fsync a; write a y 1 4095; fsync a", DiskFault.Kind.WRITEBACK_ERROR, 0);
    script.runScript();

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x4,a4091,y1 b=b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store a x 4 0; msync a 1 0",
        "store a x 1 0; syncfs",
        "store a x 4 0; drop-pages a 4096; msync a 1 0",
        "store a x 4 0; unmap a 4096; syncfs",
        "store-in-child a x 4 0; msync a 1 0",
        "map a 4096; store a x 4 0; msync a 1 0"
      })
  void storeOfEqualBytesMakesADiscardedPageDirty(String text) throws Exception {
    DiskScript script =
        createScript(
            "map a 4096; store a x 4 0; msync a 1 0; " + text, DiskFault.Kind.WRITEBACK_ERROR, 0);

    assertThat(script.runScript()).isEqualTo("msync a 1 0: EIO");
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x4,a4092 b=b");
  }

  @Test
  void storeAfterMprotectMakesADiscardedPageDirty() throws Exception {
    String text = "unprotect a 4096; store a x 4 0; protect a 4096; msync a 1 0";
    DiskScript script =
        createScript("map a 4096; " + text + "; " + text, DiskFault.Kind.WRITEBACK_ERROR, 0);

    assertThat(script.runScript()).isEqualTo("msync a 1 0: EIO");
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x4,a4092 b=b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "write a x 4 0; fsync a; open a 4000; print-byte a",
        "write a x 4 0; fsync a; set-flags a 4000; print-byte a",
        "open ./a 4000; write a x 4 0; fsync a; print-byte ./a"
      })
  void directReadDoesNotShowADiscardedPage(String text) throws Exception {
    DiskScript probe = new DiskScript(sandbox, program, "open a 4000");
    assumeTrue(probe.runScript().isEmpty(), "tmpfs has O_DIRECT since Linux 6.6");

    assertThat(createScript(text, DiskFault.Kind.WRITEBACK_ERROR, 0).runScript())
        .isEqualTo("fsync a: EIO; a");
  }

  @ParameterizedTest
  @CsvSource({"HOLD_WRITE, 'a=x1,a4095 b=b'", "HOLD_SYNC, 'a=y1,a4095 b=b'"})
  void heldCallWaitsInVirtualTimeUntilTheFaultEnds(DiskFault.Kind kind, String expectedFiles)
      throws Exception {
    DiskScript script =
        createScript("write a x 1 0; fsync a; write a y 1 0; fsync a; print end", kind, 1);

    assertThat(script.runScript()).isEmpty();
    assertThat(sandbox.isIdle()).isTrue();
    assertThat(script.describeFiles()).isEqualTo(expectedFiles);
    script.disk.setFault(null);
    assertThat(script.runScript()).isEqualTo("end");
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=y1,a4095 b=b");
  }
}
