package isofarm.target.crash;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stack frames and function names of C, C++ and Rust. */
final class NativeFrames {
  /** The frames of sanitizers and gdb, of glibc's backtrace_symbols, and of glog and Abseil. */
  private static final List<Pattern> FRAMES =
      List.of(
          Pattern.compile(
              "\\s*#\\d+ +(?:0x\\p{XDigit}+ +)?(?:in )?(?!/)(?<name>.*?) ?(?<file>(?:\\S+ )?\\(\\S+\\+0x\\w+\\).*|\\S+)"),
          Pattern.compile(
              "(?:#\\d+ +)?(?<file>[^\\s(]+)\\((?<name>.*)\\+0x\\w+\\) ?\\[0x\\w+\\].*"),
          Pattern.compile("\\s+@ +0x\\p{XDigit}+ +(?:\\d+ +)?(?<name>.*)(?<file>)"));

  private static final Pattern LIBRARY_FILE =
      Pattern.compile(
          "libsanitizer/|compiler-rt/|sysdeps/|\\blib(?:c|pthread|stdc\\+\\+|gcc_s|\\w+san)[.-]");

  private static final Pattern LIBRARY_FUNCTION =
      Pattern.compile(
          "(?:std|core|alloc|google|absl)::.*|__.*|operator (?:new|delete).*|rust_begin_unwind"
              + "|(?:mem|str)[a-z]{3,4}|[mc]alloc|realloc|free|abort|raise|gsignal|pthread_\\w+"
              + "|_start|start_thread|clone3?|");

  private static final Pattern BRACKETS = Pattern.compile("<[^<>]*>|\\([^()]*\\)|\\[[^\\[\\]]*]");
  private static final Pattern GENERATED_SUFFIX =
      Pattern.compile("::h\\p{XDigit}{16}$|::\\{\\{?(?:closure|lambda).*|\\.[a-z]+(?:\\.\\d+)?");
  private static final Pattern TRAIT_METHOD = Pattern.compile("<(.+?) as .+>(::\\w+)");
  private static final Pattern MANGLED_PREFIX = Pattern.compile("_Z(?:L|(N)K?)?(S[ta])?");

  /** An identifier's length, a substitution, a literal, a constructor, or a single letter. */
  private static final Pattern MANGLED_TOKEN =
      Pattern.compile("(\\d{1,3})|[ST][\\dA-Z]*_|L[a-z]\\d+E|[CD]\\d|.");

  record Frame(String function, boolean isLibrary) {}

  private NativeFrames() {}

  static Optional<Frame> parseFrame(String line) {
    for (Pattern pattern : FRAMES) {
      Matcher frame = pattern.matcher(line);
      if (frame.matches()) {
        String function = normalizeFunction(frame.group("name"));
        return Optional.of(
            new Frame(
                function,
                LIBRARY_FILE.matcher(frame.group("file")).find()
                    || (!function.isEmpty() && isLibraryFunction(function))));
      }
    }
    return Optional.empty();
  }

  static boolean isLibraryFunction(String function) {
    return LIBRARY_FUNCTION.matcher(function).matches();
  }

  /** Returns the named functions of {@code frames} that are the target's own. */
  static List<String> listOwnFunctions(List<Frame> frames) {
    return frames.stream()
        .filter(frame -> !frame.isLibrary() && !frame.function().isEmpty())
        .map(Frame::function)
        .toList();
  }

  /** Returns the qualified name without its return type, type arguments and parameters. */
  static String normalizeFunction(String signature) {
    String name =
        signature.startsWith("_Z")
            ? demangleName(signature)
            : TRAIT_METHOD.matcher(signature).replaceFirst("$1$2");
    name = name.replace("(anonymous namespace)::", "").replaceFirst("^<(.+)>::", "$1::");
    for (String previous = ""; !name.equals(previous); ) {
      previous = name;
      name = BRACKETS.matcher(name).replaceAll("");
    }
    name = GENERATED_SUFFIX.matcher(name).replaceAll("").replaceAll(" const\\b|::$", "").strip();
    int operatorIndex = name.indexOf("operator");
    int start = name.lastIndexOf(' ', operatorIndex < 0 ? name.length() : operatorIndex) + 1;
    return name.substring(start).replaceFirst("^[*&]+", "");
  }

  /** Returns the identifiers of an Itanium symbol's name, without its template arguments. */
  private static String demangleName(String symbol) {
    Matcher prefix = MANGLED_PREFIX.matcher(symbol);
    if (!prefix.lookingAt() || prefix.group(2) != null) {
      return "std::" + symbol;
    }
    boolean isNested = prefix.group(1) != null;
    List<String> parts = new ArrayList<>();
    Matcher token = MANGLED_TOKEN.matcher(symbol);
    int depth = 0;
    for (int index = prefix.end(); depth >= 0 && token.find(index); ) {
      index = token.end();
      if (token.group(1) != null) {
        index = Math.min(symbol.length(), index + Integer.parseInt(token.group(1)));
        if (depth == 0) {
          parts.add(symbol.substring(token.end(), index));
          depth = isNested ? 0 : -1;
        }
      } else if (token.group().matches("[INJ]")) {
        depth++;
      } else if (token.group().equals("E")) {
        depth--;
      }
    }
    return String.join("::", parts);
  }
}
