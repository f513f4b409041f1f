package isofarm.target.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileKindsTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "java.base jdk.net, lib/modules, true",
    "java.base jdk.net, bin/java, true",
    "java.base, lib/server/libjvm.so, true",
    "java.base, lib/database.jar, false",
    "java.base, lib/libengine.so, false",
    "java.base, conf/database.properties, false",
    "java.base, bin/start, false",
    "java.base database, lib/modules, false",
    "java.base database, bin/java, false"
  })
  void onlyThePlatformOfAJavaImageIsARuntime(String modules, String name, boolean expectsRuntime)
      throws IOException {
    Files.createFile(Files.createDirectory(root.resolve("lib")).resolve("modules"));
    Files.writeString(root.resolve("release"), "MODULES=\"" + modules + "\"\n");

    assertThat(FileKinds.findRuntime(root.resolve(name)).isPresent()).isEqualTo(expectsRuntime);
  }

  @Test
  void onlyTheProgramsOfIsofarmsInstallationAreARuntime() throws IOException {
    Path home = root.toRealPath();
    System.setProperty("isofarm.home", home.toString());
    try {
      assertThat(FileKinds.findRuntime(home.resolve("lib/isofarm-standin.jar"))).isPresent();
      assertThat(FileKinds.findRuntime(home.resolve("examples/shim/server"))).isEmpty();
    } finally {
      System.clearProperty("isofarm.home");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/usr/lib/postgresql/15/bin/initdb, postgresql",
    "/usr/share/postgresql/15/postgres.bki, postgresql",
    "/usr/sbin/mariadbd,"
  })
  void programsAndDataOfAPackageHaveItsName(Path file, String expectedName) {
    assertThat(FileKinds.findPackageName(file).orElse(null)).isEqualTo(expectedName);
  }

  @Test
  void countersOfAnotherJvmAreNoFilesOfABuild() {
    assertThat(FileKinds.isVirtual(Path.of("/tmp/hsperfdata_user/4711"))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/etc/database.conf, true",
    "/etc/mysql/my.cnf, true",
    "/etc/hosts, false",
    "/etc/ld.so.cache, false",
    "/etc/java-17-openjdk/jvm-amd64.cfg, false",
    "/etc/os-release, false"
  })
  void configurationOfAProgramBelongsToItsBuild(Path file, boolean expected) {
    assertThat(FileKinds.isProgramConfiguration(file)).isEqualTo(expected);
  }
}
