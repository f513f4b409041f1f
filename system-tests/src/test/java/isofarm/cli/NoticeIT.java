package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class NoticeIT {
  private static final Path HOME = IsofarmProcess.ROOT.resolve("cli/build/isofarm");
  private static final Pattern HEADING = Pattern.compile("[\\w.-]+: ([^\\s,]+).*");
  private static final Pattern LIBRARY = Pattern.compile("  \\S.*\\S {3,}(\\S+)");

  @Test
  void everyBundledJarIsListedWithALicenceTextThatTheDistributionHas() throws IOException {
    List<Path> unlistedJars = new ArrayList<>(DurableFiles.listDirectory(HOME.resolve("lib")));
    unlistedJars.removeIf(file -> !file.getFileName().toString().matches("(?!isofarm-).*\\.jar"));
    String textLocation = "";
    for (String line : Files.readAllLines(HOME.resolve("NOTICE"))) {
      Matcher heading = HEADING.matcher(line);
      Matcher library = LIBRARY.matcher(line);
      if (heading.matches()) {
        textLocation = heading.group(1);
      } else if (library.matches()) {
        PathMatcher glob =
            FileSystems.getDefault().getPathMatcher("glob:**/" + library.group(1) + ".jar");
        List<Path> jars = unlistedJars.stream().filter(glob::matches).toList();
        assertThat(jars).as(line).isNotEmpty();
        for (Path jar : jars) {
          assertLicenceText(textLocation, jar);
          assertEmbeddedProtobufIsListed(line, jar);
        }
        unlistedJars.removeAll(jars);
      }
    }
    assertThat(unlistedJars).isEmpty();
  }

  private static void assertEmbeddedProtobufIsListed(String libraryLine, Path jar)
      throws IOException {
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      if (zip.stream().anyMatch(entry -> entry.getName().endsWith("/CodedInputStream.class"))) {
        assertThat(HOME.resolve("NOTICE"))
            .content()
            .containsPattern(Pattern.quote(libraryLine) + "(\n {6}.*)+Protocol Buffers");
      }
    }
  }

  private static void assertLicenceText(String location, Path jar) throws IOException {
    if (location.equals("META-INF/")) {
      try (ZipFile zip = new ZipFile(jar.toFile())) {
        assertThat(zip.stream())
            .as(jar.toString())
            .anyMatch(entry -> entry.getName().startsWith("META-INF/LICENSE"));
      }
    } else if (!location.equals("below")) {
      assertThat(HOME.resolve(location)).isNotEmptyFile();
    }
  }
}
