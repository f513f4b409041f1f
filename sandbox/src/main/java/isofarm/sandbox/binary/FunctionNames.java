package isofarm.sandbox.binary;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reduces the names of C++ and Rust functions to the parts that stay equal between builds. */
final class FunctionNames {
  private static final Pattern SUFFIX =
      Pattern.compile(
          " \\[clone [^]]*]|\\[abi:[^]]*]|::h[0-9a-f]{16}|\\.llvm\\.\\d+|\\[[0-9a-f]{8,16}]"
              + "|\\.(cold|isra|part|constprop|lto_priv)(\\.\\d+)?");
  private static final Pattern OPERATOR = Pattern.compile("operator(\\(\\)|[-+*/%^&|~!=<>,]+| )");
  private static final Pattern MANGLED_PREFIX = Pattern.compile("_ZZ?N?[rVKRO]*(S[tasiod])?L?");
  private static final Pattern LENGTH = Pattern.compile("L?([1-9]\\d{0,3})");

  /** The last scope of a name in Rust's legacy mangling. */
  private static final Pattern RUST_HASH = Pattern.compile("::h[0-9a-f]{16}");

  private static final Pattern RUST_ESCAPE =
      Pattern.compile("(?:(?<=^|::)_)?\\$(?:u(\\p{XDigit}{2,4})|(SP|BP|RF|LT|GT|LP|RP|C))\\$");
  private static final Map<String, String> RUST_CHARACTERS =
      Map.of("SP", "@", "BP", "*", "RF", "&", "LT", "<", "GT", ">", "LP", "(", "RP", ")", "C", ",");

  private FunctionNames() {}

  /** Removes the return type, template arguments, parameters and the compiler's suffixes. */
  static String simplifyName(String name) {
    String text =
        SUFFIX
            .matcher(decodeRustEscapes(name.startsWith("_Z") ? demangleScopes(name) : name))
            .replaceAll("")
            .replace("(anonymous namespace)::", "")
            .replace("_GLOBAL__N_1::", "");
    if (text.startsWith("<")) {
      return text; // Rust's <Type as Trait>::method
    }
    StringBuilder result = new StringBuilder();
    Matcher operator = OPERATOR.matcher(text);
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (operator.region(index, text.length()).lookingAt()) {
        result.append(depth == 0 ? operator.group().replace(' ', '\t') : "");
        index = operator.end() - 1;
      } else if (character == '<' || character == '(') {
        depth++;
      } else if (character == '>' || character == ')') {
        depth = Math.max(0, depth - 1);
      } else if (depth == 0) {
        result.append(character);
      }
    }
    String words = result.toString().replaceAll("( const| volatile| &&?)+(?=::|$)", "").strip();
    return words.substring(words.lastIndexOf(' ') + 1).replace('\t', ' ').replace("::::", "::");
  }

  /** LLVM's addr2line and {@link #demangleScopes} leave the escapes that GNU's decodes. */
  private static String decodeRustEscapes(String name) {
    if (!RUST_HASH.matcher(name).find()) {
      return name;
    }
    return RUST_ESCAPE
        .matcher(name.replace("..", "::"))
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    escape.group(1) == null
                        ? requireNonNull(RUST_CHARACTERS.get(escape.group(2)))
                        : Character.toString(Integer.parseInt(escape.group(1), 16))));
  }

  /** Serves where no demangler is installed. It ends at the first template argument or operator. */
  private static String demangleScopes(String name) {
    Matcher prefix = MANGLED_PREFIX.matcher(name);
    if (!prefix.lookingAt()) {
      return name;
    }
    List<String> scopes = new ArrayList<>(prefix.group(1) == null ? List.of() : List.of("std"));
    Matcher length = LENGTH.matcher(name);
    int index = prefix.end();
    while ((scopes.isEmpty() || prefix.group().matches(".*(N|S).*"))
        && length.region(index, name.length()).lookingAt()) {
      index = Math.min(name.length(), length.end() + Integer.parseInt(length.group(1)));
      scopes.add(name.substring(length.end(), index));
    }
    return scopes.isEmpty() ? name : String.join("::", scopes);
  }
}
