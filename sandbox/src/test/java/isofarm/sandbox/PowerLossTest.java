package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import isofarm.sandbox.disk.DiskFault;
import isofarm.sandbox.disk.LossPattern;
import isofarm.sandbox.guest.Output;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The states that a power loss leaves. See {@link DiskScript} for the notation. */
@Timeout(300)
class PowerLossTest {
  private static final int SEED_COUNT = 64;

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

  private DiskScript runScript(String text) throws Exception {
    DiskScript script = new DiskScript(sandbox, program, text);
    assertThat(script.runScript()).as(text).isEmpty();
    return script;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Data, its syncs, and the flags that imply one.
          write a x 10 0; fsync b                                  | a=a b=b
          write a x 10 0; fdatasync a; writev a y 10 5             | a=x10,a4086 b=b
          write a x 10 0; append b y 5; syncfs                     | a=x10,a4086 b=b4096,y5
          copy a b 10 4096                                         | a=a b=b
          open a 1400; write a x 10 0                              | a=a4096,x10 b=b
          append a x 8192; open a 1000; write a y 10 0             | a=y10,a4086 b=b
          append a x 4096; open a 101000; write a y 10 8192        | a=a4096,_4096,y10 b=b
          write a x 10 0; write-back a 7                           | a=a b=b
          write a x 10 0; write-back a 7; fdatasync b              | a=x10,a4086 b=b
          write a x 10 0; write-back a 2; fdatasync b              | a=a b=b
          write a x 10 0; chmod a 400                              | a=a b=b
          # Mappings.
          map a 4096; store a x 10 0                               | a=a b=b
          map a 4096; store a x 10 0; fsync a; store a y 1 0       | a=x10,a4086 b=b
          map a 4096; store a x 10 0; write a y 1 0                | a=a b=b
          truncate a 8192; map a 8192; store a x 8192 0; msync a 4096 4096 | a=a4096,x4096 b=b
          truncate a 9000000; map a 9000000; msync a 1 0; store a x 1 8999999 | a=a4096,_8995904 b=b
          map-read a 4096; unprotect a 4096; store a x 10 0        | a=a b=b
          map-read a 4096; unprotect a 4096; store a x 10 0; msync a 10 0 | a=x10,a4086 b=b
          write a x 1 20000; map a 20000; store a y 1 4096; msync a 1 4096; store a z 1 4097; msync a 1 4096 | a=a4096,y1,z1,_4094 b=b
          write a x 1 20000; map a 20000; msync a 1 8192           | a=a4096,_8192 b=b
          open a 1000; write a x 1 9000; write a y 1 4096          | a=a4096,y1,_4903,x1 b=b
          append a x 1; fsync a; write a y 1 9000; open a 1000; write a z 1 5000 | a=a4096,x1,_903,z1,_3191 b=b
          rename b c; map a 4096; store a x 1 0; fsync a           | a=x1,a4095 c=b
          create-unnamed c; truncate c 9; map c 9; store c x 5 0; msync c 9 0; link-descriptor c c; fsync . | a=a b=b c=x5,_4
          create-unnamed c; truncate c 9; map c 9; store c x 5 0; syncfs; link-descriptor c c; fsync . | a=a b=b c=x5,_4
          create-unnamed c; truncate c 9; map c 9; store c x 5 0; link-descriptor c c; fsync . | a=a b=b c=_9
          create-unnamed c; append c x 5; link-descriptor c c; fdatasync c | a=a b=b c=x5
          # Files from another directory.
          create $TMP/c; append $TMP/c x 5; rename $TMP/c c; fsync . | a=a b=b c=
          create $TMP/c; append $TMP/c x 5; rename $TMP/c c; fsync c | a=a b=b c=x5
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; rename $TMP/c a | a=a b=b
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; append $TMP/c y 5; rename $TMP/c a; fsync . | a=x5 b=b
          create $TMP/c; append $TMP/c x 5; syncfs; rename $TMP/c a; fsync . | a=x5 b=b
          open $TMP/c 1040; append $TMP/c x 5; rename $TMP/c a; fsync . | a=x5 b=b
          create $TMP/c; append $TMP/c x 5; map $TMP/c 5; msync c 5 0; rename $TMP/c a; fsync . | a=x5 b=b
          mkdir $TMP/d; create $TMP/d/c; append $TMP/d/c x 5; rename $TMP/d d; fsync . | a=a b=b d/ d/c=
          create $TMP/c; truncate $TMP/c 5000; write $TMP/c x 5 4200; rename $TMP/c c; fsync . | a=a b=b c=_5000
          create $TMP/c; fallocate $TMP/c 0 10 0; write $TMP/c x 15 0; rename $TMP/c c; fsync . | a=a b=b c=_10
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; truncate $TMP/c 9; write $TMP/c y 2 6; rename $TMP/c c; fsync . | a=a b=b c=x5,_4
          create $TMP/c; truncate $TMP/c 9; write $TMP/c x 5 0; rename $TMP/c c; fdatasync c | a=a b=b c=x5,_4
          create $TMP/c; truncate $TMP/c 9; map $TMP/c 9; store c x 5 0; rename $TMP/c c; fsync . | a=a b=b c=_9
          create $TMP/c; truncate $TMP/c 9; map $TMP/c 9; store c x 5 0; msync c 9 0; rename $TMP/c c; store c y 1 0; fsync . | a=a b=b c=x5,_4
          create $TMP/c; truncate $TMP/c 9; map $TMP/c 9; store c x 5 0; rename $TMP/c c; store c y 1 0; msync c 9 0 | a=a b=b c=y1,x4,_4
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; write $TMP/c y 9 2; rename $TMP/c c; fsync . | a=a b=b c=x5
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; write $TMP/c y 1 0; fsync $TMP/c; rename $TMP/c c; fsync . | a=a b=b c=y1,x4
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; write $TMP/c y 1 0; rename $TMP/c c; fdatasync c | a=a b=b c=y1,x4
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; rename $TMP/c c; fsync $TMP | a=a b=b c=x5
          # Files that move to another directory.
          unlink b; rename a $TMP/c                                | a=a b=b
          rename a $TMP/c; unlink $TMP/c                           | a=a b=b
          rename a $TMP/c; rename $TMP/c d                         | a=a b=b
          rename a $TMP/c; fsync .                                 | b=b
          rename a $TMP/c; fsync $TMP                              | b=b
          rename a $TMP/c; fsync $TMP/c                            | b=b
          # Files with a further name in another directory.
          create $TMP/c; append $TMP/c x 5; link $TMP/c c; fsync . | a=a b=b c=
          create $TMP/c; append $TMP/c x 5; link $TMP/c c; unlink $TMP/c; fsync . | a=a b=b c=
          create $TMP/c; append $TMP/c x 5; link $TMP/c c; fdatasync c | a=a b=b c=x5
          create $TMP/c; append $TMP/c x 5; link $TMP/c c; unlink $TMP/c; fsync $TMP/c | a=a b=b c=x5
          create $TMP/c; append $TMP/c x 5; fsync $TMP/c; link $TMP/c c | a=a b=b
          create $TMP/c; link $TMP/c c; fsync .; append $TMP/c x 5 | a=a b=b c=
          create $TMP/c; append $TMP/c x 5; link $TMP/c c; map $TMP/c 5; msync c 5 0 | a=a b=b c=x5
          create $TMP/c; append $TMP/c x 5; map $TMP/c 5; link $TMP/c c; fsync .; write c y 1 0; msync c 5 0 | a=a b=b c=y1,x4
          link a $TMP/c; write $TMP/c x 10 0                       | a=a b=b
          link a $TMP/c; write a x 10 0; fsync $TMP/c              | a=x10,a4086 b=b
          link a $TMP/c; map $TMP/c 10; write a x 10 0; msync a 10 0 | a=x10,a4086 b=b
          # Sizes.
          truncate a 10; append a x 5                              | a=a b=b
          create a; append a x 5                                   | a=a b=b
          truncate-path a 10; fdatasync a                          | a=a10 b=b
          write a x 20 0; truncate a 10; truncate a 30; mkdir d; fsync . | a=x10,_20 b=b d/
          fallocate a 0 8192 0                                     | a=a b=b
          fallocate a 3 100 10                                     | a=a b=b
          write a x 200 0; fallocate a 3 100 10; fsync b; mkdir d; fsync d | a=x10,_100,x90,a3896 b=b d/
          append a x 8192; fsync a; write a y 12288 0; fallocate a 3 4096 4096; mkdir d; fsync d | a=a4096,_4096,x4096 b=b d/
          # Directory operations.
          unlink a; create c; mkdir d; symlink b s; link b l       | a=a b=b
          rename a b                                               | a=a b=b
          exchange a b                                             | a=a b=b
          mkdir d; fsync d; rmdir d                                | a=a b=b d/
          mkdir d; rename a d/a; rename d e; write e/a x 1 0       | a=a b=b
          symlink $DATA s; fsync .; unlink s/a                     | a=a b=b s@
          unlink /proc/self/cwd/a; fsync b; mkdir /proc/self/cwd/d | a=a b=b
          mkdir d; mkdir d/e; symlink d/e s; fsync .; create s/../c | a=a b=b d/ d/e/ s@
          unlink b; touch a; fsync a                               | a=a
          open a 0; unlink a; write a x 10 0; fdatasync a          | a=x10,a4086 b=b
          create c; append c x 5; rename c a; fsync .              | a= b=b
          # A sync commits the journal up to the inode's last change.
          unlink b; create c; fdatasync c; unlink a                | a=a c=
          rename b c; append a x 5; fdatasync a                    | a=a4096,x5 c=b
          rename b c; write a x 5 0; fdatasync a                   | a=x5,a4091 b=b
          rename b c; write a x 5 0; fsync a                       | a=x5,a4091 c=b
          write a x 5 0; rename b c; write a y 5 0; fsync a        | a=y5,a4091 b=b
          rename a c; fsync c                                      | b=b c=a
          rename a c; fdatasync c                                  | a=a b=b
          fallocate a 0 8192 0; fsync a; unlink b; write a x 5 4096; fdatasync a | a=a4096,x5,_4091
          mkdir d; fsync .; unlink a; fsync d                      | a=a b=b d/
          """)
  void completeLossLeavesOnlyWhatIsGuaranteed(String text, String expectedFiles) throws Exception {
    assertThat(runScript(text).losePower(LossPattern.ALL)).isEqualTo(expectedFiles);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          append a x 5                   | a=a b=b; a=a4096,_5 b=b; a=a4096,x5 b=b
          write a x 2 511                | a=a b=b; a=a511,x1,a3584 b=b; a=a512,x1,a3583 b=b; a=a511,x2,a3583 b=b
          write a x 1 0; write a y 1 1   | a=a b=b; a=x1,a4095 b=b; a=x1,y1,a4094 b=b
          write a x 1 0; write a y 1 512 | a=a b=b; a=x1,a4095 b=b; a=a512,y1,a3583 b=b; a=x1,a511,y1,a3583 b=b
          unlink a; unlink b; mkdir d    | a=a b=b; b=b; ; d/
          unlink b; write a x 1 0        | a=a b=b; a=a; a=x1,a4095 b=b; a=x1,a4095
          unlink b; append a x 1         | a=a b=b; a=a; a=a4096,_1; a=a4096,x1
          map a 4096; store a x 1 0      | a=a b=b; a=x1,a4095 b=b
          """)
  void partialLossesLeaveExactlyTheStatesOfTheFileSystem(String text, String expectedStates)
      throws Exception {
    Set<String> states = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      states.add(runScript(text).losePower(new LossPattern(seed, Set.of())));
    }

    assertThat(states).containsExactlyInAnyOrder(expectedStates.split("; ?", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          chmod a 400                           | rw-r-----
          chmod a 400; fdatasync a              | rw-r-----
          chmod a 400; fsync a                  | r--------
          chmod a 400; mkdir d; fsync d         | r--------
          fchmod a 600; chmod a 400; rename a c | rw-r-----
          """)
  void modeChangeIsDurableWithItsJournalEntry(String text, String expectedPermissions)
      throws Exception {
    DiskScript script = runScript("fchmod a 640; syncfs; " + text);
    script.losePower(LossPattern.ALL);

    assertThat(script.readPermissions("a")).isEqualTo(expectedPermissions);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          set-attribute a new                   | old
          set-attribute a new; fdatasync a      | old
          set-attribute a new; fsync a          | new
          remove-attribute a; chmod a 0         | old
          remove-attribute a; fsync a; set-attribute a new | print-attribute a: ENODATA
          """)
  void extendedAttributeIsDurableWithItsJournalEntry(String text, String expectedValue)
      throws Exception {
    DiskScript script =
        new DiskScript(sandbox, program, "print-attribute a; set-attribute a old; syncfs; " + text);
    assumeTrue(
        script.runScript().endsWith("a: ENODATA"), "tmpfs has user attributes since Linux 6.6");
    script.losePower(LossPattern.ALL);

    assertThat(script.runScript()).isEqualTo(expectedValue);
  }

  @Test
  void onlyAPowerLossChangesTheBootId() throws Exception {
    DiskScript script =
        new DiskScript(sandbox, program, "print-file /proc/sys/kernel/random/boot_id");
    String firstId = script.runScript();

    assertThat(script.runScript()).isEqualTo(firstId);
    script.losePower(LossPattern.ALL);
    assertThat(script.runScript()).hasSize(36).isNotEqualTo(firstId);
  }

  @Test
  void powerLossRestartsTheUptime() throws Exception {
    DiskScript script =
        new DiskScript(
            sandbox,
            program,
            "sleep 5; print-clocks; print-file /proc/uptime; print-file /proc/stat");

    assertThat(script.runScript())
        .startsWith("1000 1900001000; 1000.00 ")
        .contains("btime 1900000000");
    script.losePower(LossPattern.ALL);
    assertThat(script.runScript()).startsWith("30 1900001060; 30.00 ").contains("btime 1900001030");
  }

  @Test
  void powerLossRestartsTheMonotonicClockOfAClusterNode() throws Exception {
    DiskScript script = new DiskScript(sandbox, program, "sleep 5; print-clocks");
    runScript("create peer");
    long initialSeconds = Long.parseLong(script.runScript().split(" ", -1)[0]);

    script.losePower(LossPattern.ALL);

    assertThat(Long.parseLong(script.runScript().split(" ", -1)[0])).isLessThan(initialSeconds);
  }

  @Test
  void olderClocksOfAClusterNodeGoOnAfterAPowerLoss() throws Exception {
    sandbox.useOlderBehavior();
    DiskScript script = new DiskScript(sandbox, program, "sleep 5; print-clocks");
    runScript("create peer");
    String clocks = script.runScript();

    script.losePower(LossPattern.ALL);

    assertThat(script.runScript()).isEqualTo(clocks);
  }

  @Test
  @ExpectedToFail(value = "sandbox-cluster-boot-time", withExceptions = AssertionError.class)
  void clusterNodeBootsAfterItsLastWrite() throws Exception {
    DiskScript script = new DiskScript(sandbox, program, "sleep 5; print-clocks");
    runScript("create peer");
    long writeSeconds = Long.parseLong(script.runScript().split(" ", -1)[1]);

    script.losePower(LossPattern.ALL);

    String[] clocks = script.runScript().split(" ", -1);
    assertThat(Long.parseLong(clocks[1]) - Long.parseLong(clocks[0])).isGreaterThan(writeSeconds);
  }

  @Test
  void powerLossRemovesTheSharedMemoryOfItsNode() throws Exception {
    String text = "create-segment N; create-semaphore N; mkdir /dev/shm/N; create /dev/shm/N/file";
    DiskScript first = runScript(text.replace("N", "1"));
    DiskScript second = runScript(text.replace("N", "2"));
    first.losePower(LossPattern.ALL);

    assertThat(first.runScript()).isEmpty();
    assertThat(second.runScript())
        .isEqualTo(
            "create-segment 2: EEXIST; create-semaphore 2: EEXIST; mkdir /dev/shm/2: EEXIST");
  }

  @Test
  void powerLossKeepsBirthAndModificationTimes() throws Exception {
    DiskScript script =
        new DiskScript(
            sandbox,
            program,
            "print-times c; create c; print-times c; sleep 5; create d; sleep 5; syncfs; append c x 1; print-times d; print-times c");
    List<String> lines = List.of(script.runScript().split("; ", -1));
    script.losePower(LossPattern.ALL);

    String birthTime = lines.get(1).split(" ", -1)[0];
    assertThat(lines.get(2)).isGreaterThan(lines.get(3));
    assertThat(lines.get(3)).startsWith(birthTime).doesNotEndWith(birthTime);
    assertThat(script.runScript()).startsWith(lines.get(3));
  }

  /** libmdbx skips the syncs of a file on a tmpfs. */
  @Test
  void onlySharedMemoryIsOnATmpfs() throws Exception {
    DiskScript script =
        new DiskScript(
            sandbox,
            program,
            "print-type a; print-type $TMP; print-type /dev/shm; print-file /etc/../proc/self/mounts");

    assertThat(script.runScript()).startsWith("ef53; ef53; 1021994;").contains(" /tmp ext4 ");
  }

  @Test
  void fileFromAnotherDirectoryLosesItsUnsyncedOverwrite() throws Exception {
    DiskScript script =
        runScript(
            "create $TMP/c; append $TMP/c x 5; fsync $TMP/c; write $TMP/c y 1 0; rename $TMP/c a; fsync .");

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x5 b=b");
  }

  @Test
  void fileFromAnotherDirectoryLosesItsUnsyncedStoreToSyncedBytes() throws Exception {
    DiskScript script =
        runScript(
            "create $TMP/c; append $TMP/c x 5; fsync $TMP/c; map $TMP/c 5; store c y 1 0; rename $TMP/c a; fsync .");

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x5 b=b");
  }

  @ParameterizedTest
  @CsvSource({
    "store c y 1 0; fsync $TMP/c, 'y1,x4'",
    "store c y 1 0; msync c 5 0, 'y1,x4'",
    "store c y 1 0; syncfs, 'y1,x4'",
    "store c y 1 0; msync c 5 0; store c z 1 0, 'y1,x4'",
    "store c y 1 0; syncfs; store c z 1 0, 'y1,x4'",
    "store c y 1 0; write $TMP/c z 1 1, x5",
    "store c y 1 0; rename $TMP/c $TMP/d; fsync $TMP/d; rename $TMP/d $TMP/c, 'y1,x4'"
  })
  void fileFromAnotherDirectoryKeepsItsSyncedStores(String operations, String content)
      throws Exception {
    DiskScript script =
        runScript(
            "create $TMP/c; append $TMP/c x 5; fsync $TMP/c; map $TMP/c 5; %s; rename $TMP/c a; fsync ."
                .formatted(operations));

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=" + content + " b=b");
  }

  @Test
  @ExpectedToFail(value = "sandbox-outside-stores", withExceptions = AssertionError.class)
  void fileThatWasRenamedOutsideLosesItsUnsyncedStore() throws Exception {
    DiskScript script =
        runScript(
            "create $TMP/c; append $TMP/c x 5; map $TMP/c 5; rename $TMP/c $TMP/d; fsync $TMP/d; store c y 1 0; rename $TMP/d a; fsync .");

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x5 b=b");
  }

  @Test
  void fileFromAnotherDirectoryLosesALargeUnsyncedOverwrite() throws Exception {
    String write = "write $TMP/c %1$s 1000000 0; write $TMP/c %1$s 1000000 1000000";
    DiskScript script =
        runScript(
            "create $TMP/c; %s; fsync $TMP/c; %s; rename $TMP/c a; fsync ."
                .formatted(write.formatted("x"), write.formatted("y")));

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=x2000000 b=b");
  }

  @Test
  void eachRebootOfANodeInAClusterHasAnotherBootTime() throws Exception {
    runScript("fsync a");
    DiskScript script = new DiskScript(sandbox, program, "print-file /proc/stat");
    Set<String> outputs = new TreeSet<>();
    for (int count = 0; count < 4; count++) {
      outputs.add(script.runScript());
      script.losePower(LossPattern.ALL);
    }

    assertThat(outputs).hasSize(4);
  }

  @Test
  void selectedChangeIsLostWithThoseThatDependOnIt() throws Exception {
    DiskScript script = runScript("write a x 1 0; rename b c; append c y 5; write a z 1 600");

    assertThat(script.losePower(new LossPattern(0, Set.of(3)))).isEqualTo("a=x1,a599,z1,a3495 b=b");
    assertThat(script.effects)
        .containsExactly(
            "lost the renaming of b to c", "lost the write of 5 bytes at offset 4096 of c");
  }

  @Test
  void directWriteNeedsAFlushOfTheDevice() throws Exception {
    DiskScript probe = new DiskScript(sandbox, program, "open a 4000");
    assumeTrue(probe.runScript().isEmpty(), "tmpfs has O_DIRECT since Linux 6.6");

    assertThat(
            runScript("open a 4000; write a x 4096 0; fdatasync b; write a y 4096 0")
                .losePower(LossPattern.ALL))
        .isEqualTo("a=x4096 b=b");
  }

  @Test
  void unsyncedChangesSurviveAKillButNotALaterPowerLoss() throws Exception {
    DiskScript script = runScript("map a 4096; store a x 1 0; unlink b");
    script.disk.recoverFiles();

    assertThat(script.describeFiles()).isEqualTo("a=x1,a4095");
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo("a=a b=b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          open a 1000; write a x 1 0 | false | false | a=x1,a4095 b=b
          open a 1000; write a x 1 0 | true  | false | a=x1,a4095 b=b
          open a 1000; write a x 1 0 | false | true  | a=a b=b
          write a x 1 0; fdatasync a | false | false | a=a b=b
          """)
  void onlyAPowerLossSeparatesASynchronousWriteFromItsSync(
      String text, boolean isHeld, boolean losesPower, String expectedFiles) throws Exception {
    DiskScript script = new DiskScript(sandbox, program, text + "; print end");
    script.node.start();
    if (isHeld) {
      script.disk.setFault(new DiskFault(DiskFault.Kind.HOLD_SYNC, 0, 1, effect -> {}));
    } else {
      script.node.killAfterOutputs(1, Set.of(Output.SYNC));
    }
    assertThat(script.runScript()).isEmpty();
    script.node.kill();
    if (!losesPower) {
      script.disk.recoverFiles();
    }

    assertThat(script.losePower(LossPattern.ALL)).isEqualTo(expectedFiles);
  }

  /** MariaDB takes a log on the device of /dev/shm for persistent memory, and never syncs it. */
  @Test
  void dataIsNotOnTheDeviceOfSharedMemory() throws Exception {
    String script =
        "touch /dev/shm/file file; stat -c %d /dev/shm /dev/shm/file - . file </dev/shm/file";

    List<String> devices =
        Programs.runCommand(sandbox, "sh", "-c", script).output().lines().toList();

    assertThat(devices.subList(0, 3)).containsOnly(devices.get(0));
    assertThat(devices.subList(3, 5)).containsOnly(devices.get(3)).doesNotContain(devices.get(0));
  }

  @Test
  void largeDeletedFileIsNotKeptInMemory() throws Exception {
    String writes = "; append a x 1048576".repeat(65);

    assertThat(runScript("unlink b" + writes + "; fsync a; unlink a").losePower(LossPattern.ALL))
        .isEmpty();
  }

  @Test
  void guestDoesNotSeeTheLinkThatRetainsADeletedFile() throws Exception {
    DiskScript script =
        new DiskScript(
            sandbox, program, "link a c; unlink c; print-links a; unlink a; print-links a");

    assertThat(script.runScript()).isEqualTo("1; 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SYNC     | 2 | a=x1,a4095 c=b | during the fdatasync of c
          RENAME   | 1 | a=x1,a4095 b=b | after the renaming of b to c
          DELETION | 1 | a=x1,a4095 c=y1,b4095 | after the deletion of a
          """)
  void deferredKillFallsAtTheCountedCall(
      Output output, int count, String expectedFiles, String point) throws Exception {
    DiskScript script =
        new DiskScript(
            sandbox,
            program,
            "write a x 1 0; fsync a; rename b c; write c y 1 0; fdatasync c; fsync .; unlink a; print end");
    script.node.start();
    script.node.killAfterOutputs(count, Set.of(output));
    // Only the latest change is lost.
    script.disk.schedulePowerLoss(new LossPattern(0, Set.of(1)), script.effects::add);

    assertThat(script.runScript()).isEmpty();
    assertThat(script.losePower(LossPattern.ALL)).isEqualTo(expectedFiles);
    assertThat(script.effects).startsWith("occurred " + point);
  }

  @Test
  void randomOperationsAreUndoneToTheLastSyncOfTheFileSystem() throws Exception {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      String prefix = drawOperations(random) + "; syncfs";
      String text = prefix + "; " + drawOperations(random);
      DiskScript synced = new DiskScript(sandbox, program, prefix);
      DiskScript interrupted = new DiskScript(sandbox, program, text);
      synced.runScript();
      interrupted.runScript();

      assertThat(interrupted.losePower(LossPattern.ALL)).as(text).isEqualTo(synced.describeFiles());
    }
  }

  @Test
  void syncedFileSurvivesAnyLossAfterRandomOperations() throws Exception {
    for (int seed = 1; seed <= 40; seed++) {
      String text =
          drawOperations(new Random(seed)).replaceAll("(rename|exchange|unlink) [^;]*", "fsync b")
              + "; fdatasync a; unlink b; create b; append b x 700";
      DiskScript script = new DiskScript(sandbox, program, text);
      script.runScript();
      String expectedFile = script.describeFiles().split(" ", -1)[0];

      assertThat(script.losePower(new LossPattern(seed, Set.of())))
          .as(text)
          .startsWith(expectedFile + " ");
    }
  }

  private static String drawOperations(Random random) {
    List<String> operations = new ArrayList<>();
    for (int index = 0; index < 14; index++) {
      char name = (char) ('a' + random.nextInt(3));
      char otherName = (char) ('a' + random.nextInt(3));
      int length = 1 + random.nextInt(6000);
      int offset = random.nextInt(9000);
      operations.add(
          switch (random.nextInt(11)) {
            case 0 -> "create " + name;
            case 1 -> "truncate " + name + " " + offset;
            case 2 ->
                "fallocate %s %s %s %s".formatted(name, 3 * random.nextInt(2), length, offset);
            case 3 -> "rename " + name + " " + otherName;
            case 4 -> "exchange " + name + " " + otherName;
            case 5 -> "unlink " + name;
            case 6 -> "link " + name + " " + otherName;
            case 7 -> "append %s %s %s".formatted(name, (char) ('k' + index), length);
            default -> "write %s %s %s %s".formatted(name, (char) ('k' + index), length, offset);
          });
    }
    return String.join("; ", operations);
  }
}
