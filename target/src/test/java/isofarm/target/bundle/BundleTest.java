package isofarm.target.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Random;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleTest {
  @TempDir Path directory;

  private Path createBuild() throws IOException {
    Path build = Files.createDirectories(directory.resolve("build/lib")).getParent();
    assertThat(
            Files.writeString(build.resolve("server"), "#!/bin/sh\n").toFile().setExecutable(true))
        .isTrue();
    Files.writeString(build.resolve("lib/libdb.so.1"), "library");
    Files.createSymbolicLink(build.resolve("lib/libdb.so"), build.resolve("lib/libdb.so.1"));
    return build;
  }

  private Path packBuild(Path build, String name) throws IOException {
    BundlePacker.packDirectory(build, directory.resolve(name), path -> false);
    return directory.resolve(name);
  }

  private Path writeTar(TarArchiveEntry... entries) throws IOException {
    Path archive = directory.resolve("bundle.tar");
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(Files.newOutputStream(archive))) {
      for (TarArchiveEntry entry : entries) {
        tar.putArchiveEntry(entry);
        tar.closeArchiveEntry();
      }
    }
    return archive;
  }

  @Test
  void keepsContentsModesAndLinks() throws IOException {
    Path copy = directory.resolve("copy");
    BundleUnpacker.unpackArchive(packBuild(createBuild(), "a.tar.zst"), copy);
    assertThat(copy.resolve("server")).isExecutable();
    assertThat(copy.resolve("lib/libdb.so")).isSymbolicLink().hasContent("library");
    assertThat(copy.resolve("lib/libdb.so").toRealPath()).startsWith(copy);
  }

  @Test
  void ignoresModificationTimes() throws IOException {
    Path build = createBuild();
    Path first = packBuild(build, "a.tar.zst");
    Files.setLastModifiedTime(build.resolve("server"), FileTime.fromMillis(1));
    assertThat(packBuild(build, "b.tar.zst")).hasSameBinaryContentAs(first);
  }

  @Test
  void refusesEntryOutsideDirectory() throws IOException {
    Path archive = writeTar(new TarArchiveEntry("../escaped"));
    assertThatThrownBy(() -> BundleUnpacker.unpackArchive(archive, directory.resolve("copy")))
        .hasMessageContaining("../escaped lies outside");
    assertThat(directory.resolve("escaped")).doesNotExist();
  }

  @Test
  void writesNothingThroughLink() throws IOException {
    TarArchiveEntry link = new TarArchiveEntry("parent", TarConstants.LF_SYMLINK);
    link.setLinkName("..");
    Path archive = writeTar(link, new TarArchiveEntry("parent/escaped"));
    assertThatThrownBy(() -> BundleUnpacker.unpackArchive(archive, directory.resolve("copy")))
        .isInstanceOf(IOException.class);
    assertThat(directory.resolve("escaped")).doesNotExist();
  }

  private static TarArchiveEntry createLink(String name, byte type, String linkTarget) {
    TarArchiveEntry link = new TarArchiveEntry(name, type);
    link.setLinkName(linkTarget);
    return link;
  }

  @Test
  void acceptsRepeatedEntriesAndHardLinksToSymbolicLinks() throws IOException {
    Path copy = directory.resolve("copy");
    BundleUnpacker.unpackArchive(
        writeTar(
            new TarArchiveEntry("file"),
            createLink("file", TarConstants.LF_LINK, "file"),
            createLink("hard", TarConstants.LF_LINK, "file"),
            createLink("hard", TarConstants.LF_LINK, "file"),
            new TarArchiveEntry("symbolic"),
            createLink("symbolic", TarConstants.LF_SYMLINK, "file"),
            createLink("hard-to-symbolic", TarConstants.LF_LINK, "symbolic"),
            createLink("replaced", TarConstants.LF_SYMLINK, "file"),
            new TarArchiveEntry("replaced")),
        copy);

    assertThat(Files.isSameFile(copy.resolve("hard"), copy.resolve("file"))).isTrue();
    assertThat(Files.readSymbolicLink(copy.resolve("symbolic"))).hasToString("file");
    assertThat(Files.readSymbolicLink(copy.resolve("hard-to-symbolic"))).hasToString("file");
    assertThat(Files.isRegularFile(copy.resolve("replaced"), LinkOption.NOFOLLOW_LINKS)).isTrue();
  }

  @Test
  void refusesLinkThatReplacesTheDirectory() throws IOException {
    Path archive = writeTar(createLink(".", TarConstants.LF_SYMLINK, "."));

    assertThatThrownBy(() -> BundleUnpacker.unpackArchive(archive, directory.resolve("copy")))
        .hasMessageContaining("name of the bundle itself");
  }

  @Test
  void refusesArchiveAboveByteLimit() throws IOException {
    Path archive = packBuild(createBuild(), "a.tar.zst");
    assertThatThrownBy(() -> BundleUnpacker.unpackArchive(archive, directory.resolve("copy"), 12))
        .hasMessageContaining("limit of 12 bytes");
  }

  @Test
  void insertionChangesOnlyTheNearbyFrames() throws IOException {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    Path build = createBuild();
    Files.write(build.resolve("payload"), content);
    byte[] first = Files.readAllBytes(packBuild(build, "a.tar.zst"));
    Files.writeString(build.resolve("added"), "shifts every later byte");
    byte[] second = Files.readAllBytes(packBuild(build, "b.tar.zst"));

    int suffixLength = 7 << 20;
    assertThat(Arrays.copyOfRange(second, second.length - suffixLength, second.length))
        .isEqualTo(Arrays.copyOfRange(first, first.length - suffixLength, first.length));
    BundleUnpacker.unpackArchive(directory.resolve("b.tar.zst"), directory.resolve("copy"));
    assertThat(directory.resolve("copy/payload")).hasSameBinaryContentAs(build.resolve("payload"));
  }
}
