package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.LossPattern;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares seeded file operations with the real kernel, and their power losses with an oracle. */
@Timeout(300)
class RandomDiskTest {
  private static final int SEED_COUNT = Integer.getInteger("isofarm.diskSeeds", 150);
  private static final int BATCH_SIZE = 50;

  @TempDir static Path directory;
  private static Path program;

  @BeforeAll
  static void compileProgram() throws Exception {
    program = Programs.compileProgram(directory, "operations");
  }

  static IntStream listFirstSeeds() {
    return IntStream.iterate(0, seed -> seed < SEED_COUNT, seed -> seed + BATCH_SIZE);
  }

  private static Sandbox createSandbox() {
    return Sandbox.create(SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory)));
  }

  /** The script repeats each short write, so the fault must not change the result. */
  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void operationsWithShortWritesAgreeWithKernel(int firstSeed, @TempDir Path root)
      throws Exception {
    try (Sandbox sandbox = createSandbox()) {
      for (int seed = firstSeed; seed < firstSeed + BATCH_SIZE; seed++) {
        RandomFileScript operations = new RandomFileScript(seed);
        Path nativeDirectory = Files.createDirectory(root.resolve("seed" + seed));
        DiskScript.createInitialFiles(nativeDirectory);
        List<String> command = new ArrayList<>(List.of(program.toString()));
        command.addAll(List.of(operations.getText().split("; ", -1)));
        Programs.Result expected = Programs.runNatively(nativeDirectory, command);
        assertThat(expected.exitCode()).isZero();
        operations
            .predictFiles(text -> false)
            .forEach(file -> file.checkCurrentContent(nativeDirectory));

        DiskScript script = new DiskScript(sandbox, program, operations.getText());
        script.disk.setFault(
            new DiskFault(DiskFault.Kind.SHORT_WRITE, seed % 3, seed % 7, effect -> {}));

        assertThat(script.runScript())
            .as(operations.getText())
            .isEqualTo(expected.output().strip().replace("\n", "; "));
        assertThat(script.describeFiles())
            .as(operations.getText())
            .isEqualTo(DiskScript.describeFiles(nativeDirectory));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void powerLossKeepsWhatACompletedSyncCovers(int firstSeed) throws Exception {
    try (Sandbox sandbox = createSandbox()) {
      for (int seed = firstSeed; seed < firstSeed + BATCH_SIZE; seed++) {
        RandomFileScript operations = new RandomFileScript(seed);
        for (int lossSeed : List.of(0, seed + 1)) {
          checkLoss(sandbox, operations, lossSeed, 0, 0);
          checkLoss(sandbox, operations, lossSeed, (seed + lossSeed) % 5, 1);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void readThatBypassesTheCacheShowsWhatAPowerLossKeeps(int firstSeed) throws Exception {
    try (Sandbox sandbox = createSandbox()) {
      for (int seed = firstSeed; seed < firstSeed + BATCH_SIZE; seed++) {
        StringBuilder text = new StringBuilder(new RandomFileScript(seed).getText() + "; syncfs");
        for (String handle : RandomFileScript.HANDLES) {
          text.append(seed % 2 == 0 ? "; drop-cache " + handle : "; set-flags " + handle + " 4000");
        }
        DiskScript script = new DiskScript(sandbox, program, text + "; syncfs");
        script.disk.setFault(
            new DiskFault(DiskFault.Kind.WRITEBACK_ERROR, seed % 3, 2, effect -> {}));
        script.runScript();
        String expectedFiles = script.describeFiles();

        assertThat(script.losePower(LossPattern.ALL)).as(text.toString()).isEqualTo(expectedFiles);
      }
    }
  }

  /** After {@code passCount} syncs, {@code failureCount} writebacks fail. */
  private static void checkLoss(
      Sandbox sandbox, RandomFileScript operations, int lossSeed, int passCount, int failureCount)
      throws Exception {
    DiskScript script = new DiskScript(sandbox, program, operations.getText());
    script.disk.setFault(
        new DiskFault(
            DiskFault.Kind.WRITEBACK_ERROR, passCount, failureCount, script.effects::add));
    String output = script.runScript();
    String files = script.losePower(new LossPattern(lossSeed, Set.of()));

    for (FileOracle file : operations.predictFiles(text -> output.contains(text + ": EIO"))) {
      assertThatCode(() -> file.checkDurableContent(script.getHostDirectory()))
          .as("%s\nloss seed %s\n%s\n%s", operations.getText(), lossSeed, script.effects, files)
          .doesNotThrowAnyException();
    }
  }
}
