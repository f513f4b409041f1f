package isofarm.target.capture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Tells a Java runtime from an application that {@code jlink} or {@code jpackage} has put into one.
 * Each argument is a real path.
 */
final class JavaImages {
  private static final Pattern PLATFORM_MODULES =
      Pattern.compile(
          "MODULES=\"((java|javafx|jdk|openj9|com\\.(azul|oracle)|org\\.graalvm)\\.[\\w.]++ ?)++\"");

  /** The files that OpenJDK and OpenJ9 install, relative to the image. */
  private static final Pattern PLATFORM_FILE =
      Pattern.compile(
          String.join(
              "|",
              "release|bin/java|jmods/.*",
              "conf/((management|sdp|security)/.*|(jaxp|logging|net|sound)\\.properties)",
              "lib/(client|default|j9vm|jfr|security|server)/.*",
              "lib/(classlist|ct\\.sym|jrt-fs\\.jar|jspawnhelper|jvm\\.cfg.*|modules|psfont.*|tzdb\\.dat)",
              "lib/lib(attach|awt\\w*|dt_socket|extnet|fontmanager|freetype|instrument|j2\\w+|jaas|java|javajpeg|jawt|jdwp|jimage|jli|jsig|jsound|jsvml|lcms|le|management\\w*|mlib_image|net|nio|prefs|rmi|saproc|sctp|simdsort|sleef|syslookup|verify|zip)\\.so"));

  private JavaImages() {}

  /** Returns the image that contains {@code file}. */
  static Optional<Path> findImage(Path file) {
    for (Path parent = file.getParent(); parent != null; parent = parent.getParent()) {
      if (Files.isRegularFile(parent.resolve("lib/modules"))) {
        return Optional.of(parent);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code lib/modules} of {@code image} may hold more than the platform. */
  static boolean hasApplicationModules(Path image) throws IOException {
    Path release = image.resolve("release");
    return !Files.isRegularFile(release)
        || !PLATFORM_MODULES.matcher(Files.readString(release)).find();
  }

  static boolean isPlatformFile(Path image, Path file) throws IOException {
    return PLATFORM_FILE.matcher(image.relativize(file).toString()).matches()
        && !hasApplicationModules(image);
  }
}
