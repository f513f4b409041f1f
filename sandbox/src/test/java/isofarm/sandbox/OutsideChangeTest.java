package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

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

/** Power losses after calls outside the data directory. See {@link DiskScript} for the notation. */
@Timeout(300)
class OutsideChangeTest {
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # A truncation by an outside path is undone together with the rename.
          rename a $TMP/c; truncate-path $TMP/c 0                  | a=a b=b
          rename a $TMP/c; create $TMP/c; append $TMP/c x 5        | a=a b=b
          # An unlogged change that prevents the undoing of a rename commits it.
          create $TMP/c; rename a $TMP/c                           | b=b
          rename a $TMP/c; rename $TMP/c $TMP/d; unlink b          | b=b
          rename a $TMP/c; create $TMP/d; exchange $TMP/d $TMP/c   | b=b
          rename a $TMP/c; link $TMP/c $TMP/d                      | b=b
          mkdir $TMP/d; rename a $TMP/d/c; rename $TMP/d $TMP/e    | b=b
          mkdir $TMP/d; rename a $TMP/d/c; chmod $TMP/d 500        | b=b
          mkdir $TMP/d; create $TMP/d/c; rename $TMP/d/c c; chmod $TMP/d 500 | a=a b=b c=
          rename a $TMP/c; create $TMP/d; rename $TMP/d $TMP/e     | a=a b=b
          mkdir d; rename a d/c; chmod d 500                       | a=a b=b
          # A sync commits only the renames before its file's creation, growth or rename.
          create $TMP/s; append $TMP/s x 9; fsync $TMP/s; create $TMP/c; rename $TMP/c c; write $TMP/s y 1 0; fsync $TMP/s | a=a b=b
          create $TMP/s; truncate $TMP/s 9; map $TMP/s 9; rename a $TMP/c; store s y 1 0; msync s 9 0 | a=a b=b
          create $TMP/s; append $TMP/s x 9; rename a $TMP/c; write-sync $TMP/s y 1 0 | a=a b=b
          create $TMP/s; rename a $TMP/c; append $TMP/s x 9; rename b $TMP/d; fsync $TMP/s | b=b
          create $TMP/s; rename a $TMP/c; write-sync $TMP/s x 9 0 | b=b
          rename a $TMP/c; create $TMP/s; fsync $TMP/s | b=b
          rename a $TMP/c; create $TMP/s; truncate $TMP/s 9; map $TMP/s 9; msync s 9 0 | b=b
          create $TMP/s; append $TMP/s x 9; rename a $TMP/c; rename $TMP/s $TMP/t; fsync $TMP/s | b=b
          rename a $TMP/c; create $TMP/s; truncate-path $TMP/s 9; fsync $TMP/s | b=b
          create $TMP/s; append $TMP/s x 9; rename a $TMP/c; link $TMP/s $TMP/t; fsync $TMP/s | b=b
          # A sync on another file system commits no rename.
          rename a $TMP/c; create /dev/shm/s; fsync /dev/shm/s     | a=a b=b
          create $TMP/c; rename $TMP/c c; create /dev/shm/s; map /dev/shm/s 9; msync s 9 0 | a=a b=b
          """)
  void renameIsUndoneWhollyOrNotAtAll(String text, String expectedFiles) throws Exception {
    DiskScript script = new DiskScript(sandbox, program, text);

    assertThat(script.runScript()).isEmpty();
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo(expectedFiles);
  }

  @Test
  void powerLossKeepsTheSharedMemoryDirectoryThatAnotherNodeUses() throws Exception {
    String text = "mkdir /dev/shm/store; mkdir /dev/shm/store/N";
    DiskScript first = new DiskScript(sandbox, program, text.replace("N", "1"));
    DiskScript second = new DiskScript(sandbox, program, text.replace("N", "2"));
    first.runScript();
    second.runScript();
    first.losePower(LossPattern.ALL);

    assertThat(first.runScript()).isEqualTo("mkdir /dev/shm/store: EEXIST");
    assertThat(second.runScript())
        .isEqualTo("mkdir /dev/shm/store: EEXIST; mkdir /dev/shm/store/2: EEXIST");
  }
}
