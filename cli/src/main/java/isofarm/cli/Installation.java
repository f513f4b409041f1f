package isofarm.cli;

import static java.util.Objects.requireNonNullElse;

import com.github.luben.zstd.util.ZstdVersion;
import java.nio.file.Files;
import java.nio.file.Path;

/** The location of the running product, which the launcher scripts pass in. */
public final class Installation {
  private Installation() {}

  public static Path getLauncher() {
    return Path.of(System.getProperty("isofarm.home"), "bin", "isofarm");
  }

  /** Returns the command with which the user started isofarm, for printing commands to copy. */
  public static String getProgramName() {
    return requireNonNullElse(System.getenv("ISOFARM_PROGRAM"), "isofarm");
  }

  /** A JVM silently ignores an archive that was created in another directory or by another JDK. */
  public static void warnOfUnusableClassArchives() {
    Path home = Path.of(System.getProperty("isofarm.home"));
    if (Files.exists(home.resolve("lib/cli.jsa"))
        && !System.getProperty("java.vm.info", "").contains("sharing")) {
      System.err.println(
          "note: the class archives do not fit this directory or JDK, so each process starts more slowly; run "
              + home.resolve("bin/isofarm-create-class-archives"));
    }
  }

  /** Keeps JNA and zstd-jni from unpacking their libraries in a directory that may be noexec. */
  static void selectNativeLibrary() {
    System.setProperty(
        "jna.boot.library.path",
        System.getProperty("isofarm.home", "")
            + "/lib/jna/com/sun/jna/linux-"
            + System.getProperty("os.arch").replace("amd64", "x86-64"));
    Path library =
        Path.of(
            System.getProperty("isofarm.home", ""),
            "lib/zstd/linux",
            System.getProperty("os.arch"),
            "libzstd-jni-" + ZstdVersion.VERSION + ".so");
    if (Files.exists(library)) {
      System.setProperty("ZstdNativePath", library.toAbsolutePath().toString());
    }
  }
}
