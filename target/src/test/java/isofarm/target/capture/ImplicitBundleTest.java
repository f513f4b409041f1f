package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InconclusiveException;
import isofarm.config.CampaignFile;
import isofarm.config.TargetSpec;
import isofarm.target.Instance;
import isofarm.target.InstanceLimit;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.bundle.BundlePacker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The server answers BUILD with the version of its module {@code engine}. */
class ImplicitBundleTest {
  private static final String SERVER =
      """
      import engine, os, socket, sys, threading
      def serve(connection):
          stream = connection.makefile('rb')
          for line in stream:
              words = [(stream.readline(), stream.readline().strip())[1] for _ in range(int(line[1:]))]
              if words[0] == b'COMMIT' and hasattr(engine, 'on_commit'): engine.on_commit()
              label = os.environ.get('LABEL', engine.VERSION)
              reply = {b'BUILD': f'${len(label)}\\r\\n{label}', b'PING': '+PONG', b'FEATURES': '*0'}
              connection.sendall(reply.get(words[0], '+OK').encode() + b'\\r\\n')
      listener = socket.create_server(('127.0.0.1', int(sys.argv[1])))
      while True:
          threading.Thread(target=serve, args=(listener.accept()[0],)).start()
      """;

  @TempDir Path root;
  private Path project;
  private Map<String, String> environment = Map.of();

  @BeforeEach
  void writeProject() throws IOException {
    project = root.toRealPath().resolve("project");
    writeFile("lib/server.py", SERVER);
    writeFile("lib/engine.py", "VERSION = 'v1'\n");
    writeFile("start.sh", "exec python3 lib/server.py $1\n");
  }

  @ParameterizedTest
  @CsvSource({
    "start.sh, true",
    "lib/engine.py, true",
    "lib/loaded_later.py, true",
    "lib/package/__init__.py, true",
    "other/sourced.sh, true",
    "lib/engines/late.py, true",
    "tokenizer.conf, true",
    "python/Downloads/private.zip, false",
    "options, true",
    "python/storage/table.py, true",
    "python/data/table.db, false",
    "notes.txt, false",
    "lib/notes.txt, false",
    "nightly.yaml, false",
    "logs/server.log, false",
    "tls/server.key, false",
    ".git/HEAD, false",
    "out/exports/case.py, false"
  })
  void hashChangesOnlyWithTheFilesOfTheBuild(String fileName, boolean expectsChange)
      throws Exception {
    environment = Map.of("PYTHONPATH", project.resolve("python").toString(), "LABEL", "constant");
    writeFile(
        "start.sh",
        "echo start >> logs/server.log; cat options tokenizer.conf tls/server.key .git/HEAD; . other/sourced.sh\n");
    writeFile("other/sourced.sh", "exec python3 lib/server.py $1\n");
    for (String name :
        List.of("options", "tokenizer.conf", "tls/server.key", "logs/server.log", "python/x.py")) {
      writeFile(name, "");
    }
    String first = hashContent(storeBuild("sh", "start.sh"));

    Path file = project.resolve(fileName);
    writeFile(fileName, (Files.exists(file) ? Files.readString(file) : "") + "# changed\n");

    assertThat(!hashContent(storeBuild("sh", "start.sh")).equals(first)).isEqualTo(expectsChange);
  }

  /** The server's source has the word "line". The search lists {@code work} after {@code lib}. */
  @ParameterizedTest
  @ValueSource(strings = {"lib/line", "lib/line.py", "lib/unnamed.py"})
  void unopenedFileThatIsDeletedDuringTheRecordingIsLeftOut(String fileName) throws Exception {
    writeFile("work/notes.txt", "");
    String expected = hashContent(storeBuild("sh", "start.sh"));
    writeFile(fileName, "");
    Path content = Files.createTempDirectory(root, "content");

    ImplicitBundle.writeContent(
        createSpec("sh", "start.sh"),
        content,
        path -> {
          if (path.endsWith("work/notes.txt")) {
            FileUtils.deleteQuietly(project.resolve(fileName).toFile());
          }
          return false;
        });

    assertThat(hashContent(content)).isEqualTo(expected);
  }

  @Test
  void hashIsEqualInAnotherCheckout() throws Exception {
    String first = hashContent(storeBuild("sh", "start.sh"));

    project = Files.move(project, project.resolveSibling("moved"));

    assertThat(hashContent(storeBuild("sh", "start.sh"))).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sh start.sh",
        "python3 PROJECT/lib/server.py",
        "python3 ../project/current/server.py",
        "serve",
        "venv/bin/python3 lib/server.py"
      })
  void storedBuildRunsItsOwnFilesAfterARebuild(String commandLine) throws Exception {
    Files.createSymbolicLink(project.resolve("current"), Path.of("lib"));
    writeFile("bin/serve", "#!/bin/sh\nexec python3 ${0%/*}/../lib/server.py $1\n");
    project.resolve("bin/serve").toFile().setExecutable(true);
    Files.createSymbolicLink(
        Files.createDirectories(project.resolve("venv/bin")).resolve("python3"),
        Path.of("/usr/bin/python3"));
    environment = Map.of("PATH", project.resolve("bin") + ":" + System.getenv("PATH"));
    String[] command = commandLine.replace("PROJECT", project.toString()).split(" ");
    Path content = storeBuild(command);

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    assertThat(queryBuild(createSpec(command))).isEqualTo("version 2");
    assertThat(queryBuild(restoreBuild(content, command))).isEqualTo("v1");
  }

  /** The environment stands for the inherited one, which each night points to its own build. */
  @Test
  void storedBuildRunsItsOwnProgramAfterThePathHasChanged() throws Exception {
    Path content = null;
    for (String night : List.of("first", "second")) {
      writeFile(night + "/serve", "#!/bin/sh\nLABEL=" + night + " exec python3 lib/server.py $1\n");
      project.resolve(night + "/serve").toFile().setExecutable(true);
      environment = Map.of("PATH", project.resolve(night) + ":" + System.getenv("PATH"));
      content = content == null ? storeBuild("serve") : content;
    }
    FileUtils.deleteDirectory(project.resolve("first").toFile());

    assertThat(queryBuild(restoreBuild(content, "serve"))).isEqualTo("first");
  }

  @Test
  void buildInPlaceRunsTheSubmittersProgramWhateverTheWorkersPath() throws Exception {
    Path content = null;
    for (String name : List.of("branch", "installed")) {
      writeFile(name + "/serve", "#!/bin/sh\nLABEL=" + name + " exec python3 lib/server.py $1\n");
      project.resolve(name + "/serve").toFile().setExecutable(true);
      environment = Map.of("PATH", project.resolve(name) + ":" + System.getenv("PATH"));
      content = content == null ? storeBuild("serve") : content;
    }

    assertThat(queryBuild(TestedBuild.prependRecordedPath(createSpec("serve"), content)))
        .isEqualTo("branch");
  }

  @Test
  void copyOfTheTestedBuildHasUnrecordedDataButNoOtherCodeOrListedFile() throws Exception {
    writeFile("start.sh", "cat conf.d/* && exec python3 lib/server.py $1\n");
    writeFile("conf.d/first", "");
    Path content = storeBuild("sh", "start.sh");
    for (String name : List.of("collations/a.tbl", "lib/a.tbl", "lib/added.py", "conf.d/added")) {
      writeFile(name, "");
    }
    TargetSpec copy = restoreBuild(content, "sh", "start.sh");

    TestedBuild.linkUnrecordedData(createSpec("sh", "start.sh"), copy, content);

    assertThat(List.of("collations/a.tbl", "lib/a.tbl", "lib/added.py", "conf.d/added"))
        .filteredOn(name -> Files.exists(Path.of(copy.directory(), name)))
        .containsExactly("collations/a.tbl", "lib/a.tbl");
  }

  @Test
  void copyOfTheTestedBuildHasUnusedEntriesThatAListedDirectoryHadAtSubmission() throws Exception {
    writeFile("start.sh", "cat parts/*/used parts/*.conf && exec python3 lib/server.py $1\n");
    for (String name : List.of("first/used", "first.conf", "collations/a.tbl", "a.tbl")) {
      writeFile("parts/" + name, "");
    }
    Path content = storeBuild("sh", "start.sh");
    writeFile("parts/added/used", "");
    writeFile("parts/added.conf", "");
    TargetSpec copy = restoreBuild(content, "sh", "start.sh");

    TestedBuild.linkUnrecordedData(createSpec("sh", "start.sh"), copy, content);

    assertThat(List.of("collations/a.tbl", "a.tbl", "added", "added.conf"))
        .filteredOn(name -> Files.exists(Path.of(copy.directory(), "parts", name)))
        .containsExactly("collations/a.tbl", "a.tbl");
  }

  @Test
  void fileThatIsAddedToAListedDirectoryIsDetected() throws Exception {
    writeFile("start.sh", "cat conf.d/* && exec python3 lib/server.py $1\n");
    writeFile("conf.d/first", "");
    Path content = storeBuild("sh", "start.sh");

    writeFile("conf.d/server.log", "");
    assertThat(ChangeDetector.forOriginal(createSpec("sh", "start.sh"), content).hasChangedFiles())
        .isFalse();

    writeFile("conf.d/second", "");

    assertThat(ChangeDetector.forOriginal(createSpec("sh", "start.sh"), content).hasChangedFiles())
        .isTrue();
  }

  @Test
  void absolutePathInAScriptPinsItsFiles() throws Exception {
    writeFile("start.sh", "exec python3 " + project + "/lib/server.py $1\n");
    Path content = storeBuild("sh", "start.sh");
    assertThat(queryBuild(restoreBuild(content, "sh", "start.sh"))).isEqualTo("v1");

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    assertThat(hashContent(storeBuild("sh", "start.sh"))).isNotEqualTo(hashContent(content));
    assertThatThrownBy(() -> restoreBuild(content, "sh", "start.sh"))
        .hasMessageContainingAll("lib/engine.py", "target.bundle");
  }

  @Test
  void absolutePathThatNowLeadsToOtherFilesIsRefusedAlthoughTheOldOnesRemain() throws Exception {
    Path link = Files.createSymbolicLink(project.resolve("current"), Path.of("lib"));
    writeFile("start.sh", "exec python3 " + link + "/server.py $1\n");
    Path content = storeBuild("sh", "start.sh");
    ChangeDetector detector = ChangeDetector.forOriginal(createSpec("sh", "start.sh"), content);

    writeFile("new/server.py", SERVER);
    writeFile("new/engine.py", "VERSION = 'v2'\n");
    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("new"));

    assertThatThrownBy(() -> restoreBuild(content, "sh", "start.sh"))
        .hasMessageContainingAll("/new/", "target.bundle");
    assertThat(detector.hasChangedFiles()).isTrue();
  }

  @Test
  void unusedFileWithAPasswordMayChange() throws Exception {
    writeFile("lib/tests/test_login.py", "password = 'test1234'");
    Path content = storeBuild("sh", "start.sh");

    writeFile("lib/tests/test_login.py", "password = 'test5678'");

    assertThat(queryBuild(restoreBuild(content, "sh", "start.sh"))).isEqualTo("v1");
    assertThat(hashContent(storeBuild("sh", "start.sh"))).isNotEqualTo(hashContent(content));
  }

  @Test
  void hiddenDirectoriesDoNotMakeAProjectTooLargeToSearch() throws Exception {
    for (int index = 0; index <= 20_000; index++) {
      writeFile("lib/.git/" + index, "");
    }
    String first = hashContent(storeBuild("sh", "start.sh"));

    writeFile("lib/storage/validation.py", "");

    assertThat(hashContent(storeBuild("sh", "start.sh"))).isNotEqualTo(first);
  }

  @Test
  void hashChangesWithADataFileThatIsFirstReadAfterTheStart() throws Exception {
    writeFile("lib/engine.py", "VERSION = 'v1'\ndef commit(): return open('rules').read()\n");
    writeFile("rules", "old");
    String first = hashContent(storeBuild("sh", "start.sh"));

    writeFile("rules", "new");

    assertThat(hashContent(storeBuild("sh", "start.sh"))).isNotEqualTo(first);
  }

  @Test
  void fileThatOnlyACommitReadsIsCopied() throws Exception {
    writeFile("lib/engine.py", "VERSION = 'v1'\ndef on_commit(): open('ru' + 'les').read()\n");
    writeFile("rules", "old rules");

    assertThat(readStoredTexts(storeBuild("sh", "start.sh"))).contains("old rules");
  }

  @Test
  void unopenedFileIsCopiedOnlyIfItIsCodeThatTheBuildNames() throws Exception {
    writeFile("lib/engine.py", "VERSION = 'v1'\ndef recover(): import wal.reader; open('keys')\n");
    writeFile("lib/wal/__init__.py", "# package");
    writeFile("lib/wal/reader.py", "import checksum");
    writeFile("lib/checksum.py", "# checksum");
    writeFile("lib/deploy.py", "LICENSE = 'hunter22'");
    writeFile("publish.sh", "curl -u admin:hunter22");
    writeFile("keys", "hunter22");

    assertThat(readStoredTexts(storeBuild("sh", "start.sh")))
        .contains("# package", "import checksum", "# checksum")
        .noneMatch(text -> text.contains("hunter22"));
  }

  @Test
  void dataFileThatOnlyItsOwnerMayReadIsNotCopied() throws Exception {
    writeFile("start.sh", "cat license && exec python3 lib/server.py $1\n");
    writeFile("license", "hunter22");
    Files.setPosixFilePermissions(
        project.resolve("start.sh"), PosixFilePermissions.fromString("rw-r--r--"));
    Files.setPosixFilePermissions(
        project.resolve("license"), PosixFilePermissions.fromString("rw-------"));

    assertThat(readStoredTexts(storeBuild("sh", "start.sh"))).doesNotContain("hunter22");
  }

  @Test
  void declarationOfAPasswordColumnIsNoSecret() throws Exception {
    writeFile("start.sh", "cat catalog && exec python3 lib/server.py $1\n");
    writeFile("catalog", " rolpassword = text ,\n");
    Path content = storeBuild("sh", "start.sh");

    writeFile("catalog", "changed");

    assertThat(queryBuild(restoreBuild(content, "sh", "start.sh"))).isEqualTo("v1");
  }

  @Test
  void absolutePathPinsTheCodeThatIsLoadedLater() throws Exception {
    writeFile("start.sh", "exec python3 " + project + "/lib/server.py $1\n");
    writeFile("lib/loaded_later.py", "");
    Path content = storeBuild("sh", "start.sh");

    writeFile("lib/loaded_later.py", "# changed");

    assertThatThrownBy(() -> restoreBuild(content, "sh", "start.sh"))
        .hasMessageContaining("loaded_later.py");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "tokenizer.py"})
  void programIsCopiedWhateverItsName(String name) throws Exception {
    writeFile(name, "#!/bin/sh\nLABEL=old exec python3 lib/server.py $1\n");
    project.resolve(name).toFile().setExecutable(true);
    Path content = storeBuild("./" + name);

    writeFile(name, "#!/bin/sh\nLABEL=new exec python3 lib/server.py $1\n");

    assertThat(queryBuild(restoreBuild(content, "./" + name))).isEqualTo("old");
  }

  @Test
  void explicitBundleThatReadsAChangedOriginalIsRefused() throws Exception {
    writeFile("start.sh", "exec python3 " + project + "/lib/server.py $1\n");
    InstanceLimit limit = new InstanceLimit(1);
    Path copy = root.resolve("copy");
    FileUtils.copyDirectory(project.toFile(), copy.toFile());
    TargetSpec unpacked = createSpec("sh", "start.sh").withUnpackedBundle(copy);
    EscapeCheck.checkBundle(unpacked, project, limit);

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    assertThatThrownBy(() -> EscapeCheck.checkBundle(unpacked, project, limit))
        .hasMessageContaining("lib/engine.py");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testedBundleIsRefusedOnlyIfItReadsAChangedOriginal(boolean isPathAbsolute) throws Exception {
    writeFile(
        "start.sh", "exec python3 " + (isPathAbsolute ? project : ".") + "/lib/server.py $1\n");
    TargetSpec unpacked = unpackProject();
    BundleWatcher first = watchProject(unpacked);
    assertThat(first.hasChangedFiles()).isFalse();

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    awaitChange(first);
    if (isPathAbsolute) {
      assertThatThrownBy(() -> watchProject(unpacked)).hasMessageContaining("lib/engine.py");
    } else {
      assertThat(watchProject(unpacked).hasChangedFiles()).isFalse();
    }
  }

  @Test
  void originalThatATestedBundleReadsStaysWatchedAfterAnotherFileHasChanged() throws Exception {
    writeFile("start.sh", "exec python3 " + project + "/lib/server.py $1\n");
    writeFile("notes.txt", "old");
    TargetSpec unpacked = unpackProject();
    writeFile("notes.txt", "new");
    BundleWatcher watcher = watchProject(unpacked);
    assertThat(watcher.hasChangedFiles()).isFalse();

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    awaitChange(watcher);
  }

  @Test
  void logThatTheCommandNamesButDoesNotOpenKeepsATestedBundleValid() throws Exception {
    writeFile("conflicts.log", "first\n");
    writeFile("start.sh", "exec python3 lib/server.py $1 --log=" + project + "/conflicts.log\n");
    TargetSpec unpacked = unpackProject();
    writeFile("conflicts.log", "first\nsecond\n");
    BundleWatcher watcher = watchProject(unpacked);

    writeFile("conflicts.log", "first\nsecond\nthird\n");

    assertThat(watcher.hasChangedFiles()).isFalse();
    // A stored build must not get a newer build's version of a file that it may read later.
    assertThatThrownBy(() -> EscapeCheck.checkBundle(unpacked, project, new InstanceLimit(1)))
        .hasMessageContaining("conflicts.log");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testedBundleThatReadsChangedOrDeletedDataIsRefused(boolean isDeleted) throws Exception {
    writeFile("a.tbl", "old");
    writeFile("start.sh", "cat " + project + "/a.tbl; exec python3 lib/server.py $1\n");
    TargetSpec unpacked = unpackProject();

    writeFile("a.tbl", "new");
    if (isDeleted) {
      Files.delete(project.resolve("a.tbl"));
    }

    assertThatThrownBy(() -> watchProject(unpacked)).hasMessageContaining("a.tbl");
  }

  @Test
  void deletedOriginalBehindADirectoryLinkIsNoFurtherChange() throws Exception {
    Files.createDirectory(project.resolve("tables"));
    writeFile("tables/a.tbl", "old");
    writeFile(
        "start.sh",
        "cat %s/link/a.tbl || cat link/a.tbl; exec python3 lib/server.py $1\n".formatted(project));
    TargetSpec unpacked = unpackProject();
    Files.createSymbolicLink(Path.of(unpacked.directory(), "link"), Path.of("tables"));
    Files.delete(project.resolve("tables/a.tbl"));

    assertThat(watchProject(unpacked).hasChangedFiles()).isFalse();
  }

  @Test
  @ExpectedToFail(value = "retargeted-bundle-link", withExceptions = AssertionError.class)
  void testedBundleThatReadsThroughARetargetedLinkIsRefused() throws Exception {
    Files.createDirectory(project.resolve("v1"));
    writeFile("v1/a.tbl", "old");
    writeFile("start.sh", "cat " + project + "/current/a.tbl; exec python3 lib/server.py $1\n");
    TargetSpec unpacked = unpackProject();
    Files.createSymbolicLink(Path.of(unpacked.directory(), "current"), Path.of("v1"));

    Files.createDirectory(project.resolve("v2"));
    writeFile("v2/a.tbl", "new");
    Files.createSymbolicLink(project.resolve("current"), Path.of("v2"));

    assertThatThrownBy(() -> watchProject(unpacked)).hasMessageContaining("a.tbl");
  }

  /** Without the original, the target either reads its own copy or does not start. */
  @ParameterizedTest
  @ValueSource(strings = {"cat a.tbl", "exit 1"})
  void deletedOriginalStaysWatched(String fallback) throws Exception {
    writeFile("a.tbl", "old");
    writeFile(
        "start.sh",
        "cat %s/a.tbl || %s; exec python3 lib/server.py $1\n".formatted(project, fallback));
    TargetSpec unpacked = unpackProject();
    Files.delete(project.resolve("a.tbl"));
    BundleWatcher watcher = watchProject(unpacked);
    assertThat(watcher.hasChangedFiles()).isFalse();

    writeFile("a.tbl", "new");

    awaitChange(watcher);
  }

  @Test
  @ExpectedToFail(value = "unrecorded-input", withExceptions = AssertionError.class)
  void bundleThatRunsAChangedProgramOutsideItIsRefused() throws Exception {
    Path outside = Files.move(project.resolve("lib"), root.resolve("outside"));
    writeFile("start.sh", "exec python3 " + outside + "/server.py $1\n");
    TargetSpec unpacked = unpackProject();

    Files.writeString(outside.resolve("engine.py"), "VERSION = 'version 2'\n");

    assertThatThrownBy(() -> watchProject(unpacked)).isInstanceOf(InconclusiveException.class);
  }

  @Test
  @ExpectedToFail(value = "unrecorded-input", withExceptions = InconclusiveException.class)
  void storedBuildRunsAlthoughItsAbsolutePathWasOverwritten() throws Exception {
    writeFile("start.sh", "exec python3 " + project + "/lib/server.py $1\n");
    Path content = storeBuild("sh", "start.sh");

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    assertThat(queryBuild(restoreBuild(content, "sh", "start.sh"))).isEqualTo("v1");
  }

  @Test
  @ExpectedToFail(value = "unrecorded-input", withExceptions = AssertionError.class)
  void copyOfTheTestedBuildGetsNoOtherVersionOfUnrecordedData() throws Exception {
    writeFile("a.tbl", "old");
    Path content = storeBuild("sh", "start.sh");
    writeFile("a.tbl", "new");
    TargetSpec copy = restoreBuild(content, "sh", "start.sh");

    TestedBuild.linkUnrecordedData(createSpec("sh", "start.sh"), copy, content);

    assertThat(Path.of(copy.directory(), "a.tbl")).hasContent("old");
  }

  private TargetSpec unpackProject() throws IOException {
    Path copy = root.resolve("copy");
    FileUtils.copyDirectory(project.toFile(), copy.toFile());
    return createSpec("sh", "start.sh").withUnpackedBundle(copy);
  }

  private BundleWatcher watchProject(TargetSpec unpacked) throws Exception {
    return BundleWatcher.watchBundle(unpacked, project, new InstanceLimit(1));
  }

  private static void awaitChange(BundleWatcher watcher) throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!watcher.hasChangedFiles()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(10);
    }
  }

  @Test
  void secretsAreReadInPlaceAndNotStored() throws Exception {
    List<String> readNames = List.of(".env", "password.txt", "server.conf", "tls/server.pem");
    for (String name : readNames) {
      writeFile(name, "password = hunter22\n");
    }
    Map<String, String> otherFormats =
        Map.of(
            ".kube/config", "data: hunter22",
            "redis.conf", "requirepass hunter22",
            "users.xml", "<password>hunter22</password>");
    for (Map.Entry<String, String> file : otherFormats.entrySet()) {
      writeFile(file.getKey(), file.getValue());
    }
    writeFile("unread.txt", "hunter22");
    writeFile("lib/deployment.py", "DB_PASSWORD = 'hunter22'");
    writeFile(
        "start.sh",
        "cat .kube/config redis.conf users.xml "
            + String.join(" ", readNames)
            + " && exec python3 lib/server.py $1\n");

    Path content = storeBuild("sh", "start.sh");

    try (Stream<Path> files = Files.list(content)) {
      assertThat(files).allSatisfy(file -> assertThat(file).content().doesNotContain("hunter22"));
    }
    writeFile("tls/server.pem", "renewed");
    assertThat(queryBuild(restoreBuild(content, "sh", "start.sh"))).isEqualTo("v1");
  }

  @Test
  void buildWhoseCopyDoesNotStartIsNotStored() throws Exception {
    writeFile("marker", "");
    writeFile("start.sh", "test -e marker && exec python3 lib/server.py $1\n");

    assertThatThrownBy(() -> storeBuild("sh", "start.sh"))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageContaining("a copy of its files did not start");
  }

  @Test
  void programThatOnlyWorkersHaveIsNotStored() {
    assertThatThrownBy(() -> storeBuild("./missing"))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageContaining("did not start on this machine");
  }

  @Test
  void onlyAChangeOfAUsedFileIsDetected() throws Exception {
    writeFile("lib/tool.py", "");
    ChangeDetector detector =
        ChangeDetector.forOriginal(createSpec("sh", "start.sh"), storeBuild("sh", "start.sh"));
    writeFile("lib/tool.py", "# changed");
    writeFile("lib/engine.py", "VERSION = 'v1'\n");
    assertThat(detector.hasChangedFiles()).isFalse();

    writeFile("lib/engine.py", "VERSION = 'version 2'\n");

    assertThat(detector.hasChangedFiles()).isTrue();
  }

  @Test
  void changeOfLaterCodeIsDetectedAlthoughItKeepsTheSizeAndTheModificationTime() throws Exception {
    writeFile("lib/engine.py", "VERSION = 'v1'\ndef recover(): import recovery\n");
    writeFile("lib/recovery.py", "# old");
    ChangeDetector detector =
        ChangeDetector.forOriginal(createSpec("sh", "start.sh"), storeBuild("sh", "start.sh"));
    assertThat(detector.hasChangedFiles()).isFalse();
    Path file = project.resolve("lib/recovery.py");
    FileTime modified = Files.getLastModifiedTime(file);

    writeFile("lib/recovery.py", "# new");
    Files.setLastModifiedTime(file, modified);

    assertThat(detector.hasChangedFiles()).isTrue();
  }

  @Test
  void openCopyNoticesTheReplacementOfALinkedFile() throws Exception {
    writeFile("lib/engine.py", "VERSION = 'v1'\ndef commit(): return open('rules').read()\n");
    writeFile("rules", "old");
    Path content = storeBuild("sh", "start.sh");
    ChangeDetector detector = ChangeDetector.forCopy(createSpec("sh", "start.sh"), content);
    assertThat(Path.of(restoreBuild(content, "sh", "start.sh").directory(), "rules"))
        .isSymbolicLink();
    assertThat(detector.hasChangedFiles()).isFalse();

    writeFile("rules", "new");

    assertThat(detector.hasChangedFiles()).isTrue();
    assertThat(Path.of(restoreBuild(content, "sh", "start.sh").directory(), "rules"))
        .doesNotExist();
    assertThat(ChangeDetector.forCopy(createSpec("sh", "start.sh"), content).hasChangedFiles())
        .isFalse();
  }

  @Test
  void copyNoticesOnlyTheChangeOfAPinnedFile() throws Exception {
    writeFile("start.sh", "cat .env && exec python3 lib/server.py $1\n");
    writeFile(".env", "PASSWORD=hunter22");
    ChangeDetector detector =
        ChangeDetector.forCopy(createSpec("sh", "start.sh"), storeBuild("sh", "start.sh"));
    writeFile("lib/engine.py", "VERSION = 'v2'\n");
    assertThat(detector.hasChangedFiles()).isFalse();

    writeFile(".env", "PASSWORD=hunter23");

    assertThat(detector.hasChangedFiles()).isTrue();
  }

  @Test
  void manifestLacksThePlainHashOfASecretFile() throws Exception {
    writeFile("start.sh", "cat .env && exec python3 lib/server.py $1\n");
    writeFile(".env", "PASSWORD=hunter22");

    assertThat(readStoredTexts(storeBuild("sh", "start.sh")))
        .noneMatch(text -> text.contains(DigestUtils.sha256Hex("PASSWORD=hunter22")));
  }

  @Test
  @ExpectedToFail(value = "pinned-secret-hash", withExceptions = AssertionError.class)
  void storedBuildDoesNotConfirmAGuessOfASecretFile() throws Exception {
    writeFile("start.sh", "cat .env && exec python3 lib/server.py $1\n");
    writeFile(".env", "PASSWORD=hunter22");
    List<String> texts = readStoredTexts(storeBuild("sh", "start.sh"));

    String guess = BuildManifest.hashSecretFile(project.resolve(".env"), ".env");

    assertThat(texts).noneMatch(text -> text.contains(guess));
  }

  @Test
  void fileThatALaterValueOfASettingNamesByAnAbsolutePathIsPinned() throws Exception {
    writeFile("first.conf", "");
    writeFile("second.conf", "old");
    writeFile(
        "nightly.yaml",
        """
        isolation: serializable
        target:
          command: [sh, start.sh, "{port}", "{setting:file}"]
          settings: {file: [PROJECT/first.conf, PROJECT/second.conf]}
        """
            .replace("PROJECT", project.toString()));
    TargetSpec spec = CampaignFile.readCampaign(project.resolve("nightly.yaml")).target();

    assertThat(
            ImplicitBundle.writeContent(
                spec, Files.createTempDirectory(root, "content"), path -> false))
        .contains(project.resolve("second.conf"));
  }

  private void writeFile(String name, String text) throws IOException {
    Path file = project.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }

  private TargetSpec createSpec(String... command) {
    return TargetSpec.forCommand(Stream.concat(Stream.of(command), Stream.of("{port}")).toList())
        .withUnpackedBundle(project)
        .withEnvironment(environment);
  }

  private Path storeBuild(String... command) throws Exception {
    Path content = Files.createTempDirectory(root, "content");
    ImplicitBundle.writeContent(createSpec(command), content, path -> false);
    return content;
  }

  private static List<String> readStoredTexts(Path content) throws IOException {
    List<String> texts = new ArrayList<>();
    for (File file : content.toFile().listFiles()) {
      texts.add(FileUtils.readFileToString(file, UTF_8));
    }
    return texts;
  }

  private TargetSpec restoreBuild(Path content, String... command) throws Exception {
    return RestoredBuild.restoreBuild(
        createSpec(command),
        content,
        Files.createTempDirectory(root, "copy"),
        new InstanceLimit(1));
  }

  private String hashContent(Path content) throws IOException {
    Path archive = root.resolve("bundle.tar.zst");
    BundlePacker.packDirectory(content, archive, path -> false);
    return BundlePacker.hashArchive(archive);
  }

  private static String queryBuild(TargetSpec spec) throws InterruptedException {
    try (Target target = Targets.openTemporaryTarget(spec);
        Instance instance = target.startInstance()) {
      return instance.getInfo().build();
    }
  }

  @Test
  void storedBuildGetsOnlyTheUnrecordedDataOfItsSubmission() throws Exception {
    for (String name :
        List.of("tables/old.tbl", "tables/changed.tbl", "lib/old.tbl", "staged/a.tbl", "id_rsa")) {
      writeFile(name, "old");
    }
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    writeFile("tables/changed.tbl", "new");
    writeFile("added.tbl", "old");
    Files.move(project.resolve("staged"), project.resolve("swapped"));

    Path copy = restoreWithData(content, digests);
    writeFile("tables/old.tbl", "new");

    assertThat(
            List.of(
                "tables/old.tbl",
                "tables/changed.tbl",
                "lib/old.tbl",
                "swapped/a.tbl",
                "added.tbl",
                "id_rsa"))
        .filteredOn(name -> Files.exists(copy.resolve(name)))
        .containsExactly("tables/old.tbl", "lib/old.tbl");
    assertThat(copy.resolve("tables/old.tbl")).hasContent("old");
  }

  /** So does a campaign of format 5. */
  @Test
  void storedBuildWithoutDigestsGetsNoUnrecordedData() throws Exception {
    writeFile("tables/a.tbl", "");

    assertThat(restoreWithData(storeBuild("sh", "start.sh"), "").resolve("tables")).doesNotExist();
  }

  @Test
  void storedBuildGetsNoDataOfARenamedDirectoryWithEqualRecordedFiles() throws Exception {
    writeFile("start.sh", "cat tables/base && exec python3 lib/server.py $1\n");
    writeFile("tables/base", "equal");
    writeFile("staged/base", "equal");
    writeFile("staged/a.tbl", "new");
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    Files.move(project.resolve("tables"), project.resolve("replaced"));
    Files.move(project.resolve("staged"), project.resolve("tables"));

    assertThat(restoreWithData(content, digests).resolve("tables/a.tbl")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-r--r--", "rw-------"})
  void storedBuildGetsNoDataOfARenamedWorkingDirectory(String permissions) throws Exception {
    writeFile("a.tbl", "old");
    Path staged = root.resolve("staged");
    FileUtils.copyDirectory(project.toFile(), staged.toFile());
    Files.writeString(staged.resolve("a.tbl"), "new");
    for (Path directory : List.of(project, staged)) {
      Files.setPosixFilePermissions(
          directory.resolve("a.tbl"), PosixFilePermissions.fromString(permissions));
    }
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    Files.move(project, root.resolve("replaced"));
    Files.move(staged, project);

    assertThat(restoreWithData(content, digests).resolve("a.tbl")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-r--r--", "rw-------"})
  void storedBuildGetsUnrecordedDataBelowDirectoriesThatGainedAnEntry(String permissions)
      throws Exception {
    writeFile("lib/tables/a.tbl", "old");
    Files.setPosixFilePermissions(
        project.resolve("lib/tables/a.tbl"), PosixFilePermissions.fromString(permissions));
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    writeFile("lib/build.log", "");
    writeFile("build.log", "");

    assertThat(restoreWithData(content, digests).resolve("lib/tables/a.tbl")).hasContent("old");
  }

  @Test
  void storedBuildGetsUnrecordedDataThatWasRewrittenWithEqualContent() throws Exception {
    writeFile("tables/a.tbl", "equal");
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    writeFile("tables/a.tbl", "equal");

    assertThat(restoreWithData(content, digests).resolve("tables/a.tbl")).hasContent("equal");
  }

  @Test
  void storedBuildGetsUnrecordedDataBehindManyAddedFiles() throws Exception {
    writeFile("tables/a.tbl", "old");
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    for (int index = 0; index < 3_000; index++) {
      writeFile("logs/" + index + ".log", "");
    }

    assertThat(restoreWithData(content, digests).resolve("tables/a.tbl")).hasContent("old");
  }

  /** Only its digest is stored, since the file may be unrelated to the target. */
  @Test
  @ExpectedToFail(value = "stored-build-lacks-late-file", withExceptions = AssertionError.class)
  void storedBuildGetsUnrecordedDataThatWasOverwritten() throws Exception {
    writeFile("tables/a.tbl", "old");
    Path content = storeBuild("sh", "start.sh");
    String digests = computeDigests(content);
    writeFile("tables/a.tbl", "new");

    assertThat(restoreWithData(content, digests).resolve("tables/a.tbl")).exists();
  }

  @ParameterizedTest
  @CsvSource({"a.conf, password=hunter22", ".notes, hunter22", "server.key, hunter22"})
  void unrecordedFileThatLooksSecretHasNoDigest(String name, String text) throws Exception {
    Path content = storeBuild("sh", "start.sh");
    String expected = computeDigests(content);
    writeFile(name, text);

    assertThat(computeDigests(content)).isEqualTo(expected);
  }

  @Test
  void digestOfAPrivateFileDoesNotConfirmAGuess() throws Exception {
    writeFile("notes", "hunter22");
    Path content = storeBuild("sh", "start.sh");
    String guess = computeDigests(content);
    Files.setPosixFilePermissions(
        project.resolve("notes"), PosixFilePermissions.fromString("rw-------"));

    assertThat(computeDigests(content)).hasSameSizeAs(guess).isNotEqualTo(guess);
  }

  private String computeDigests(Path content) throws IOException {
    return UnrecordedData.computeDigests(createSpec("sh", "start.sh"), content, path -> false);
  }

  /** Returns the working directory of the stored build. */
  private Path restoreWithData(Path content, String digests) throws Exception {
    TargetSpec copy = restoreBuild(content, "sh", "start.sh");
    UnrecordedData.copyUnchangedFiles(createSpec("sh", "start.sh"), copy, content, digests);
    return Path.of(copy.directory());
  }
}
