package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells code, secrets and the platform apart. Each argument is a real path. */
final class FileKinds {
  private static final long MAX_SCANNED_BYTES = 1 << 20;

  /** A shorter value, such as "test", occurs in files by chance. */
  private static final int MIN_SECRET_LENGTH = 8;

  private static final Pattern CODE_NAME =
      Pattern.compile(
          ".*\\.(beam|class|dll|egg|jar|[cm]?js|lua|node|php|p[lm]|py|rb|sh|ts|wasm|whl|zip)");
  private static final Pattern COMPILED_NAME =
      Pattern.compile(".*\\.(beam|class|dll|egg|jar|node|wasm|whl)");
  private static final Pattern LIBRARY_NAME = Pattern.compile(".*\\.so(\\.\\d+)*");
  private static final Pattern INTERPRETER_NAME =
      Pattern.compile(
          "([bd]?ash|busybox|dotnet|env|java|lua|node(js)?|perl|php|pypy|python|ruby|setsid|z?sh)[\\d.]*");
  private static final Pattern C_RUNTIME_NAME =
      Pattern.compile(
          "(ld-|lib(c|dl|gcc_s|m|nsl|nss_\\w+|pthread|resolv|rt|stdc\\+\\+|util)[.-]).*");
  private static final Pattern PYTHON_LIBRARY =
      Pattern.compile(".*/lib(64)?/(python3[\\d.]*/(?!(site|dist)-packages/).*|libpython3[^/]*)");

  /** A starting JVM opens the counters of the user's other JVMs, in {@code hsperfdata_USER}. */
  private static final Pattern VIRTUAL_PATH =
      Pattern.compile("/(proc|sys)/.*|/dev/(?!shm/).*|/tmp/hsperfdata_[^/]*(/\\d+)?");

  /**
   * The files of {@code /etc} that describe the machine, or configure a runtime or its libraries.
   */
  private static final Pattern MACHINE_CONFIGURATION =
      Pattern.compile(
          "/etc/(alternatives|bash|ca-certificates|crypto-policies|debian_version|default/locale|fonts|gai\\.conf|gcrypt|gnutls|group|gshadow|gss|host|inputrc|java|krb5|ld[.-]|ldap|locale|localtime|login\\.defs|machine-id|mime\\.types|netconfig|networks|nsswitch|openldap|pam\\.|passwd|perl|php|pki|profile|protocols|python|resolv|security|selinux|services|shadow|ssl|sudo|terminfo|timezone|[\\w-]+-release).*");

  private static final Pattern SYSTEM_PATH =
      Pattern.compile("/(s?bin|etc|lib\\w*|run|usr(?!/(local|src)/)|var/cache)/.*");

  private static final Pattern PACKAGE_PATH = Pattern.compile("/usr/(?:lib\\w*|share)/([^/]+)/.+");

  private static final Pattern HIDDEN_PATH = Pattern.compile("(^|/)\\.[^./]");
  private static final Pattern KEY_NAME =
      Pattern.compile("id_(dsa|ecdsa|ed25519|rsa)|.*\\.(crt|jks|key|keystore|keytab|p12|pem|pfx)");
  private static final Pattern SECRET_NAME =
      Pattern.compile("(?i)(.*[^a-z])?(credential|passw(or)?d|secret|token)s?([^a-z].*)?");
  private static final Pattern CONFIGURATION_NAME =
      Pattern.compile(".*\\.(cfg|c?nf|conf|ini|json|properties|toml|xml|ya?ml)");

  private static final String KEY_OR_URL = "(?im)PRIVATE KEY-----\\s|://[^/:\\s]++:[^/@\\s{$%]++@|";
  private static final String SECRET_WORD =
      "pass(word|wd|phrase)|secret|(access|api|private|secret)[-_]?key";

  /** An assignment, an XML element or a directive, outside a comment. A type is no value. */
  private static final Pattern SECRET_SETTING =
      Pattern.compile(
          KEY_OR_URL
              + "^[^#\\n]{0,200}?((%s|((?<![a-z])|access|api|auth)token|\"auth|key-data)[\"']?[ \\t]*[=:>]|(masterauth|requirepass) )[ \\t]*[\"']?(?!(false|none|null|string|text|true|varchar)\\b)[^\\s\"'$<]{4}"
                  .formatted(SECRET_WORD));

  /** Programs assign other variables to those with such names, so only a string literal counts. */
  private static final Pattern SECRET_LITERAL =
      Pattern.compile(
          KEY_OR_URL
              + "(%s|(access|api|auth)_?token)[\"']?[ \\t]*[=:][ \\t]*[\"'][^\\s\"'{$%%]{6,200}[\"']"
                  .formatted(SECRET_WORD));

  private FileKinds() {}

  static boolean isCode(Path file) {
    return Files.isExecutable(file) || isLibrary(file) || matchesName(CODE_NAME, file);
  }

  /** Other compiled code, such as an index of jars, can refer to these without their names. */
  static boolean isCompiled(Path file) {
    return isLibrary(file) || matchesName(COMPILED_NAME, file);
  }

  /** Returns whether only the owner may read {@code file}. */
  static boolean isPrivate(Path file) throws IOException {
    return Collections.disjoint(
        Files.getPosixFilePermissions(file),
        Set.of(PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ));
  }

  static boolean isLibrary(Path file) {
    return matchesName(LIBRARY_NAME, file);
  }

  static boolean isInterpreter(Path file) {
    return matchesName(INTERPRETER_NAME, file);
  }

  /** Returns whether {@code path}, which need not be real, shows the state of the machine. */
  static boolean isVirtual(Path path) {
    return VIRTUAL_PATH.matcher(path.toString()).matches();
  }

  /** Returns whether the operating system's packages provide {@code path}. */
  static boolean isInSystemDirectory(Path path) {
    return SYSTEM_PATH.matcher(path + "/").matches();
  }

  /** Returns NAME for a file below {@code /usr/lib/NAME} or {@code /usr/share/NAME}. */
  static Optional<String> findPackageName(Path path) {
    Matcher matcher = PACKAGE_PATH.matcher(path.normalize().toString());
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  /** Returns whether {@code file} is in {@code /etc}, and may configure the target itself. */
  static boolean isProgramConfiguration(Path file) {
    return file.startsWith("/etc") && !MACHINE_CONFIGURATION.matcher(file.toString()).matches();
  }

  /**
   * Returns {@code file} or its installation, if it belongs to an interpreter, to the C runtime or
   * to isofarm. Those are never a part of a build.
   */
  static Optional<Path> findRuntime(Path file) throws IOException {
    String home = System.getProperty("isofarm.home");
    if (home != null) {
      for (String name : List.of("bin", "lib")) {
        Path programDirectory = Path.of(home).toRealPath().resolve(name);
        if (file.startsWith(programDirectory)) {
          return Optional.of(programDirectory);
        }
      }
    }
    Optional<Path> image = JavaImages.findImage(file);
    if (image.isPresent()) {
      // The copy of an image that also holds the application needs its own link to the launcher.
      return JavaImages.isPlatformFile(image.get(), file)
          ? Optional.of(file.endsWith("bin/java") ? file : image.get())
          : Optional.empty();
    }
    // Outside the system's directories, a file named "node" or "libutil.so" can be the database.
    boolean isRuntime =
        PYTHON_LIBRARY.matcher(file.toString()).matches()
            || isPythonInterpreter(file)
            || (isInSystemDirectory(file)
                && (isInterpreter(file) || matchesName(C_RUNTIME_NAME, file)));
    return isRuntime ? Optional.of(file) : Optional.empty();
  }

  /** The interpreter of an installation is {@code bin/python3.N}, beside {@code lib/python3.N}. */
  private static boolean isPythonInterpreter(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.startsWith("python")
        && Files.isRegularFile(file.resolveSibling("../lib/" + name + "/os.py"));
  }

  /** Returns whether {@code file} is a key or a password file, which can be renewed. */
  static boolean isCredential(Path file) {
    return !isCode(file)
        && (matchesName(KEY_NAME, file)
            || (matchesName(SECRET_NAME, file) && !matchesName(CONFIGURATION_NAME, file)));
  }

  /**
   * Returns whether {@code file} is a part of the build that must not leave this machine.
   *
   * @param directory the real working directory, which may itself be hidden
   * @param secrets the values of the campaign's credentials
   */
  static boolean mayHoldSecret(Path file, Path directory, Set<String> secrets) throws IOException {
    String text =
        Files.size(file) <= MAX_SCANNED_BYTES ? new String(Files.readAllBytes(file), UTF_8) : "";
    if (secrets.stream()
        .anyMatch(each -> each.length() >= MIN_SECRET_LENGTH && text.contains(each))) {
      return true;
    } else if (isCode(file) && !file.toString().endsWith(".sh")) {
      return text.indexOf(0) < 0 && SECRET_LITERAL.matcher(text).find();
    }
    boolean isHidden =
        HIDDEN_PATH.matcher(directory.relativize(file).toString()).find()
            && !isCode(file)
            && !file.endsWith("pyvenv.cfg");
    return isHidden || matchesName(SECRET_NAME, file) || SECRET_SETTING.matcher(text).find();
  }

  private static boolean matchesName(Pattern pattern, Path file) {
    return pattern.matcher(String.valueOf(file.getFileName())).matches();
  }
}
