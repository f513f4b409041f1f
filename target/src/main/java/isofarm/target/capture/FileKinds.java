package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.io.FilenameUtils;

/** Tells code, secrets and the platform apart. Each argument is a real path. */
final class FileKinds {
  private static final long MAX_SCANNED_BYTES = 1 << 20;

  /** A shorter value, such as "test", occurs in files by chance. */
  private static final int MIN_SECRET_LENGTH = 8;

  private static final Pattern CODE_NAME =
      Pattern.compile(
          ".*\\.(beam|class|dll|egg|jar|[cm]?js|lua|node|php|p[lm]|py|rb|sh|ts|wasm|whl|zip)");
  private static final Pattern LIBRARY_NAME = Pattern.compile(".*\\.so(\\.\\d+)*");
  private static final Pattern INTERPRETER_NAME =
      Pattern.compile(
          "([bd]?ash|busybox|dotnet|env|java|lua|node(js)?|perl|php|pypy|python|ruby|setsid|z?sh)[\\d.]*");
  private static final Pattern C_RUNTIME_NAME =
      Pattern.compile(
          "(ld-|lib(c|dl|gcc_s|m|nsl|nss_\\w+|pthread|resolv|rt|stdc\\+\\+|util)[.-]).*");
  private static final Pattern PYTHON_LIBRARY =
      Pattern.compile(".*/lib(64)?/(python3[\\d.]*/(?!(site|dist)-packages/).*|libpython3[^/]*)");
  private static final Pattern VIRTUAL_PATH = Pattern.compile("/(proc|sys)/.*|/dev/(?!shm/).*");
  private static final Pattern SYSTEM_PATH =
      Pattern.compile("/(s?bin|etc|lib\\w*|run|usr(?!/(local|src)/)|var/cache)/.*");

  private static final Pattern SECRET_NAME =
      Pattern.compile(
          "(?i).*(credential|passw(or)?d|secret|token).*|id_\\w+|.*\\.(crt|jks|key|keystore|keytab|p12|pem|pfx)");
  private static final Pattern SECRET_TEXT =
      Pattern.compile(
          "(?im)PRIVATE KEY-----|://[^/:\\s]++:[^/@\\s]++@"
              + "|^[^#\\n]{0,200}?(pass(word|wd|phrase)|secret|token|(access|api|private|secret)[-_]?key)[\"']?[ \\t]*[=:][ \\t]*[\"']?[^\\s\"'$]{4}");

  private FileKinds() {}

  static boolean isCode(Path file) {
    return Files.isExecutable(file) || isLibrary(file) || matchesName(CODE_NAME, file);
  }

  static boolean isLibrary(Path file) {
    return matchesName(LIBRARY_NAME, file);
  }

  static boolean isInterpreter(Path file) {
    return matchesName(INTERPRETER_NAME, file);
  }

  /** Returns whether the kernel provides {@code path}, which need not be real. */
  static boolean isVirtual(Path path) {
    return VIRTUAL_PATH.matcher(path.toString()).matches();
  }

  /** Returns whether the operating system's packages provide {@code path}. */
  static boolean isInSystemDirectory(Path path) {
    return SYSTEM_PATH.matcher(path + "/").matches();
  }

  /**
   * Returns {@code file} or its installation, if it belongs to an interpreter, to the C runtime or
   * to isofarm. Those are never a part of a build.
   */
  static Optional<Path> findRuntime(Path file) throws IOException {
    String home = System.getProperty("isofarm.home");
    if (home != null && file.startsWith(Path.of(home).toRealPath())) {
      return Optional.of(Path.of(home).toRealPath());
    }
    for (Path parent = file.getParent(); parent != null; parent = parent.getParent()) {
      if (Files.isRegularFile(parent.resolve("lib/modules"))) {
        return Optional.of(parent); // A Java runtime.
      }
    }
    boolean isRuntime =
        isInterpreter(file)
            || matchesName(C_RUNTIME_NAME, file)
            || PYTHON_LIBRARY.matcher(file.toString()).matches();
    return isRuntime ? Optional.of(file) : Optional.empty();
  }

  /** Returns whether {@code file} is a key or a password file, which can be renewed. */
  static boolean isCredential(Path file) {
    return matchesName(SECRET_NAME, file) && !isCode(file);
  }

  /**
   * Returns whether {@code file} is a part of the build that must not leave this machine.
   *
   * @param secrets the values of the campaign's credentials
   */
  static boolean mayHoldSecret(Path file, Set<String> secrets) throws IOException {
    String name = String.valueOf(file.getFileName());
    String text =
        Files.size(file) <= MAX_SCANNED_BYTES ? new String(Files.readAllBytes(file), UTF_8) : "";
    if (secrets.stream()
        .anyMatch(each -> each.length() >= MIN_SECRET_LENGTH && text.contains(each))) {
      return true;
    }
    // Programs have assignments to variables such as "token" that are no secrets.
    if (isCode(file) && !FilenameUtils.isExtension(name, "sh")) {
      return matchesName(SECRET_NAME, file) && !FilenameUtils.isExtension(name, "class", "jar");
    }
    return name.startsWith(".")
        || matchesName(SECRET_NAME, file)
        || SECRET_TEXT.matcher(text).find();
  }

  private static boolean matchesName(Pattern pattern, Path file) {
    return pattern.matcher(String.valueOf(file.getFileName())).matches();
  }
}
