package isofarm.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps the secrets of a target out of what isofarm stores and shows.
 *
 * <p>The <em>reference</em> {@code {secret:NAME}} stands for the environment variable NAME of the
 * process that starts the target. Secrets that a campaign file contains literally are replaced by
 * references in every copy of the target that others can read.
 */
public final class Secrets {
  private static final Pattern REFERENCE = Pattern.compile("\\{secret:([^{}]+)}");
  private static final Pattern WORD_WITH_REFERENCE =
      Pattern.compile("(\\w*)" + REFERENCE + "(\\w*)");
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "\\{(?:secret:[^{}]+|(?:port|client_port|proxy|proxies|node|data_dir|setting)[\\w:.-]*)}");
  private static final Pattern ONLY_PLACEHOLDERS = Pattern.compile("(?:" + PLACEHOLDER + ")*");
  private static final String NUMBERED_PREFIX = "ISOFARM_CREDENTIAL_";
  private static final String KEY_PREFIX = NUMBERED_PREFIX + "KEY_";
  private static final Pattern FORMAT_5_VARIABLE = Pattern.compile(NUMBERED_PREFIX + "\\d+");
  private static final String UNAMBIGUOUS_KEY_LABEL = "auth-key";

  /** These names have their own numbers, so that stored references of format 5 keep theirs. */
  private static final Pattern KEY_NAME =
      Pattern.compile(
          "(?is)(?!.*(access|api|crypt|encryption|license|master|private|secret)[-_]?key\\W*$)(?!.*://[^/\\s]*:$).*(key|pass|masterauth)\\W*");

  private static final String CREDENTIAL_WORD =
      "(?:password|passwd|passphrase|pwd|secret|token|credentials?|key|(?<!by)pass|masterauth)";
  private static final Pattern CREDENTIAL_NAME = Pattern.compile("(?i)[\\w.-]*" + CREDENTIAL_WORD);

  /** Each alternative has the value in its only group. */
  private static final Pattern EMBEDDED_CREDENTIAL =
      Pattern.compile(
          String.join(
              "|",
              // ://user:VALUE@
              "(?i)://[^/:\\s]*:([^/\\s]+|(?:(?<=://:)|(?!\\d+/))[^@{\\s]+(?:@[^/\\s]*)?)@",
              // jdbc:oracle:thin:user/VALUE@
              "jdbc:oracle:\\w+:[^/@\\s]+/(\"[^\"]*\"|[^@\\s]+)@",
              // ?password=VALUE, which only & ends
              "[?&][\\w.-]*" + CREDENTIAL_WORD + "=([^&\\s]+)",
              // "--password=VALUE", unless the quotes contain a further option
              "\"-[\\w.-]*" + CREDENTIAL_WORD + "=(?![^\"]*\\s-)([^\"]+)\"",
              "'-[\\w.-]*" + CREDENTIAL_WORD + "=(?![^']*\\s-)([^']+)'",
              // password=VALUE or --password VALUE, which ; ends outside quotes and braces unless
              // escaped
              "(?:"
                  + CREDENTIAL_WORD
                  + "=|(?:--|(?<![^\\s'\"])-)[\\w.-]*"
                  + CREDENTIAL_WORD
                  + "['\"]?(?:[ \\t]|\\\\\\R)++(?!--))"
                  + "((?:"
                  + ShellWords.QUOTED_PART
                  + "|\"[^\"]*\"|\\{[^}]*(?:}}[^}]*)*})?"
                  // A quote before a delimiter is taken to close a string around the option.
                  + "(?:(?!\\$?['\"][\\s;&|),])(?:"
                  + ShellWords.QUOTED_PART
                  + ")|\\\\[; \\t'\"]|\\w++|[^;\\s])*+)"));

  /** Also matches 'PASSWORD=VALUE' as a whole, unless it follows -c or contains an option. */
  private static final Pattern QUOTED_OR_EMBEDDED_CREDENTIAL =
      Pattern.compile(
          String.join(
              "|",
              createAssignmentRegex("'"),
              createAssignmentRegex("\""),
              EMBEDDED_CREDENTIAL.pattern()));

  /**
   * Characters that either belong to a value or end it, depending on the program that parses it.
   */
  private static final Pattern POSSIBLE_DELIMITER = Pattern.compile("[&|)<>,]|(?<=\\\\)[;\\s]");

  private static final Pattern QUOTED_PREFIX = Pattern.compile("'[^']*'|\"[^\"]*\"");
  private static final Pattern ESCAPED_CHARACTER = Pattern.compile("\\\\(.)");
  private static final Pattern ENCLOSING_QUOTES = Pattern.compile("^['\"{]|['\"}]$");

  /**
   * Matches a whole word {@code --password=VALUE} or {@code PASSWORD=VALUE}, whose value can have
   * any character.
   */
  private static final Pattern CREDENTIAL_OPTION =
      Pattern.compile("(?is)([\\w.-]*" + CREDENTIAL_WORD + "=)(.*)");

  /**
   * A shorter text occurs inside other words by chance, so it is masked only as a whole word. This
   * is the minimum length of a password in NIST SP 800-63B.
   */
  static final int MIN_MASKED_LENGTH = 8;

  /**
   * Values of {@code env} that logs use as ordinary words. They are masked only after their name.
   */
  private static final Pattern FLAG_VALUE =
      Pattern.compile(
          "(?is).{0,3}|true|false|none|auto|full|trace|debug|info|warn(ing)?|error|fatal");

  private final String variablePrefix;

  /** By variable name, the literal values that have been replaced so far. */
  private final Map<String, String> values = new LinkedHashMap<>();

  /** The variables whose value is one of the {@link KeyModes}. */
  private final Set<String> modeVariables = new HashSet<>();

  /** The variables whose label matches {@link #KEY_NAME}, which format 5 did not count. */
  private final Set<String> keyVariables = new HashSet<>();

  /** The numbered references that an earlier replacement has left, whose numbers are taken. */
  private final List<String> keptReferences = new ArrayList<>();

  /**
   * One text of a target. {@code name} is its key, or the option that precedes it in the command.
   */
  private record Field(String section, String name, String text) {}

  private interface FieldMapping {
    String mapField(Field field);
  }

  private Secrets(String variablePrefix) {
    this.variablePrefix = variablePrefix;
  }

  private static String createAssignmentRegex(String quote) {
    return "(?i)%1$s(?<!\\s-[a-z]{0,3}c\\s%1$s)\\w*%2$s=(?![^%1$s]*\\s-)([^%1$s]+)%1$s(?![^\\s;&|)])"
        .formatted(quote, CREDENTIAL_WORD);
  }

  /** Returns {@code spec} with references instead of its credentials and all values of its env. */
  public static TargetSpec hideSecrets(TargetSpec spec) {
    return mapUnlistedFields(spec, new Secrets("")::hideField);
  }

  /**
   * Returns {@code spec} with references instead of its credentials, and defines these in {@code
   * environment} under names that start with {@code variablePrefix}.
   */
  public static TargetSpec moveCredentials(
      TargetSpec spec, String variablePrefix, Map<String, String> environment) {
    Secrets secrets = new Secrets(variablePrefix);
    TargetSpec hidden = mapUnlistedFields(spec, secrets::hideCredentials);
    environment.putAll(secrets.values);
    return hidden;
  }

  /**
   * Returns {@code spec} with references instead of its credentials. A value that selects a mode
   * stays, because it is needed to start the build again.
   *
   * @param defineVariable takes a variable's proposed name and its value, and returns its name
   */
  public static TargetSpec moveCredentials(
      TargetSpec spec, String variablePrefix, BinaryOperator<String> defineVariable) {
    Secrets secrets = new Secrets(variablePrefix);
    TargetSpec hidden = mapUnlistedFields(spec, secrets::hideCredentials);
    Map<String, String> texts = new HashMap<>();
    secrets.values.forEach(
        (name, value) -> {
          String reference = "{secret:" + defineVariable.apply(name, value) + "}";
          texts.put(name, secrets.modeVariables.contains(name) ? value : reference);
        });
    return mapFields(
        hidden,
        field ->
            REFERENCE
                .matcher(field.text())
                .replaceAll(
                    match ->
                        Matcher.quoteReplacement(
                            texts.getOrDefault(match.group(1), match.group()))));
  }

  /**
   * Returns the values that make a file of the build secret: the credentials of {@code spec}, and
   * the variables of {@code environment} that it refers to. A value that every case shows anyway,
   * such as a password that is also the user's name, does not count.
   */
  public static Set<String> listSecretValues(TargetSpec spec, Map<String, String> environment) {
    Secrets secrets = new Secrets("");
    String hidden = mapUnlistedFields(spec, secrets::hideCredentials).toString();
    String published = hideSecrets(spec).toString();
    Map<String, String> variables = new HashMap<>(environment);
    variables.putAll(secrets.values);
    variables.keySet().removeAll(secrets.modeVariables);
    variables.keySet().removeIf(name -> !hidden.contains("{secret:" + name + "}"));
    variables.values().removeIf(published::contains);
    return Set.copyOf(variables.values());
  }

  /**
   * Returns whether {@code stored} may take the present value of a mode from a variable. Up to
   * format 5, a mode that is named like a token was moved like a credential, and its value was
   * recorded nowhere.
   */
  public static boolean mayInheritMode(TargetSpec stored, TargetSpec tested) {
    Secrets secrets = new Secrets("");
    var unused = mapUnlistedFields(tested, secrets::hideCredentials);
    String testedText = tested.toString();
    Set<String> variables = new HashSet<>(secrets.modeVariables);
    variables.removeAll(secrets.keyVariables);
    // The number of a credential depends on the other options, but the name of a variable does not.
    return !variables.isEmpty()
        && REFERENCE
            .matcher(stored.toString())
            .results()
            .filter(reference -> !testedText.contains(reference.group()))
            .map(reference -> reference.group(1))
            .anyMatch(
                name -> FORMAT_5_VARIABLE.matcher(name).matches() || variables.contains(name));
  }

  /** Returns {@code campaign} without the secrets of its target, baseline and client command. */
  public static Campaign hideCampaignSecrets(Campaign campaign) {
    TargetSpec baseline = campaign.baseline();
    return moveClientCredentials(campaign, new HashMap<>())
        .withTarget(hideSecrets(campaign.target()))
        .withBaseline(baseline == null ? null : hideSecrets(baseline));
  }

  /** Like {@link #moveCredentials}, for the client command of {@code campaign}. */
  public static Campaign moveClientCredentials(Campaign campaign, Map<String, String> environment) {
    Secrets secrets = new Secrets("CLIENT_");
    List<String> command = mapCommand(campaign.search().clientCommand(), secrets::hideCredentials);
    environment.putAll(secrets.values);
    return campaign.withSearch(campaign.search().withClientCommand(command));
  }

  /** Replaces the references in a client command. The result must only be used to start it. */
  public static List<String> resolveClientCommand(
      List<String> command, Map<String, String> environment) {
    return mapCommand(command, field -> resolveText("client_command", field.text(), environment));
  }

  /** Returns {@code url} without its credentials, for a message. */
  static String hideUrlCredentials(String url) {
    return new Secrets("").hideCredentials(new Field("url", "", url));
  }

  /** Returns whether {@code value} of the setting {@code name} has a credential. */
  static boolean hasCredential(String name, String value) {
    Secrets secrets = new Secrets("");
    var unused = secrets.hideCredentials(new Field("settings", name, value));
    return !secrets.modeVariables.containsAll(secrets.values.keySet());
  }

  /** Replaces the references in {@code spec}. The result must only be used to start the target. */
  public static TargetSpec resolveReferences(TargetSpec spec, Map<String, String> environment) {
    return mapFields(
        spec, field -> resolveText("target." + field.section(), field.text(), environment));
  }

  private static String resolveText(String key, String text, Map<String, String> environment) {
    return REFERENCE
        .matcher(text)
        .replaceAll(
            reference -> {
              String value = environment.get(reference.group(1));
              if (value == null) {
                throw new InvalidInputException(
                    "%s contains %s, but the environment variable %s is not set"
                        .formatted(key, reference.group(), reference.group(1)));
              }
              return Matcher.quoteReplacement(value);
            });
  }

  /** Returns a function that replaces the secrets of {@code spec} in a log by their references. */
  public static UnaryOperator<String> createLogMask(
      TargetSpec spec, Map<String, String> environment) {
    Map<String, String> secrets = new HashMap<>();
    Map<String, String> replacements = new HashMap<>();
    mapFields(
        moveCredentials(spec, "", secrets),
        field -> {
          for (MatchResult word : WORD_WITH_REFERENCE.matcher(field.text()).results().toList()) {
            String value =
                secrets.computeIfAbsent(word.group(2), name -> environment.getOrDefault(name, ""));
            if (!value.isEmpty()) {
              replacements.put(word.group(1) + value + word.group(3), word.group());
            }
          }
          if (field.section().equals("env") && !ONLY_PLACEHOLDERS.matcher(field.text()).matches()) {
            if (FLAG_VALUE.matcher(field.text()).matches()) {
              replacements.put(
                  field.name() + "=" + field.text(), "%1$s={secret:%1$s}".formatted(field.name()));
            } else {
              secrets.putIfAbsent(field.name(), spec.env().getOrDefault(field.name(), ""));
            }
          }
          return field.text();
        });
    secrets.forEach(
        (name, value) -> {
          String reference = "{secret:" + name + "}";
          replacements.put(value, reference);
          // The log has the placeholders' values, and can have only some lines of a value.
          PLACEHOLDER
              .splitAsStream(value)
              .flatMap(String::lines)
              .map(String::strip)
              .filter(part -> part.length() >= MIN_MASKED_LENGTH)
              .forEach(part -> replacements.putIfAbsent(part, reference));
        });
    // A word that starts with PASSWORD= may be a shell script, whose values end early or are
    // quoted.
    Secrets embedded = new Secrets("");
    mapFields(spec, embedded::collectEmbeddedCredentials);
    // The same holds for a script whose credentials were moved to the environment.
    mapFields(
        spec,
        field -> {
          String text =
              REFERENCE
                  .matcher(field.text())
                  .replaceAll(
                      reference ->
                          Matcher.quoteReplacement(
                              reference.group(1).contains(NUMBERED_PREFIX)
                                  ? environment.getOrDefault(reference.group(1), reference.group())
                                  : reference.group()));
          return embedded.collectEmbeddedCredentials(
              new Field(field.section(), field.name(), text));
        });
    embedded.values.forEach(
        (name, value) -> {
          String reference = replacements.getOrDefault(value, "{secret:" + name + "}");
          listParsedValues(value).forEach(parsed -> replacements.putIfAbsent(parsed, reference));
        });
    new TreeMap<>(replacements)
        .forEach((value, reference) -> addEncodings(replacements, value, reference));
    replacements.remove("");
    replacements.keySet().removeAll(listFlagValues(spec));
    if (replacements.isEmpty()) {
      return UnaryOperator.identity();
    }
    return new LogMask(replacements);
  }

  /** Returns the modes, such as {@code on} or {@code 1}, that logs use as ordinary words. */
  private static List<String> listFlagValues(TargetSpec spec) {
    Secrets secrets = new Secrets("");
    var unused = mapFields(spec, secrets::hideCredentials);
    secrets.values.keySet().retainAll(secrets.modeVariables);
    return secrets.values.values().stream().filter(FLAG_VALUE.asMatchPredicate()).toList();
  }

  static int findMatchedGroup(MatchResult match) {
    int group = 1;
    while (match.start(group) < 0) {
      group++;
    }
    return group;
  }

  private static void addEncodings(
      Map<String, String> replacements, String value, String reference) {
    for (String encoding : SecretEncodings.listEncodings(value)) {
      if (encoding.length() >= MIN_MASKED_LENGTH) {
        replacements.putIfAbsent(encoding, reference);
      }
    }
  }

  /** Returns the values that a shell or an option parser may extract from {@code text}. */
  private static List<String> listParsedValues(String text) {
    Matcher quoted = QUOTED_PREFIX.matcher(text);
    Stream<String> prefixes =
        POSSIBLE_DELIMITER
            .matcher(text)
            .region(quoted.lookingAt() ? quoted.end() : 0, text.length())
            .results()
            .map(delimiter -> text.substring(0, delimiter.start()));
    return Stream.concat(Stream.of(text), prefixes)
        .flatMap(
            value ->
                Stream.of(
                    ENCLOSING_QUOTES.matcher(value).replaceAll(""), ShellWords.removeQuotes(value)))
        .flatMap(value -> Stream.of(value, ESCAPED_CHARACTER.matcher(value).replaceAll("$1")))
        .toList();
  }

  private String hideField(Field field) {
    return field.section().equals("env")
        ? createReference(field.name(), field.name(), field.text())
        : hideCredentials(field);
  }

  /** Inline credentials have the numbers of keys, so that stored references keep theirs. */
  private String hideCredentials(Field field) {
    String text = hideNamedCredentials(field);
    if (InlineCredentials.SUFFIXED_NAME.matcher(field.name()).matches()) {
      return createNumberedReference(UNAMBIGUOUS_KEY_LABEL, text);
    }
    return hideMatches(text, InlineCredentials.CREDENTIAL, Secrets::convertToKeyLabel);
  }

  /** Returns the name of a key that permits the same modes as {@code label}. */
  private static String convertToKeyLabel(String label) {
    if (!KeyModes.isAmbiguousName(label)) {
      return UNAMBIGUOUS_KEY_LABEL;
    }
    return KeyModes.isDataKeyName(label) ? "per-key" : "key";
  }

  private String hideNamedCredentials(Field field) {
    if (CREDENTIAL_NAME.matcher(field.name()).matches()) {
      return field.section().equals("env") && !REFERENCE.matcher(field.text()).find()
          ? hideField(field)
          : createNumberedReference(field.name(), field.text());
    }
    Matcher option = CREDENTIAL_OPTION.matcher(field.text());
    if (field.section().equals("command")
        && !field.name().matches("-[a-z]*c")
        && option.matches()) {
      return option.group(1) + createNumberedReference(option.group(1), option.group(2));
    }
    return hideEmbeddedCredentials(field, QUOTED_OR_EMBEDDED_CREDENTIAL);
  }

  /** Applies both patterns, because 'PASSWORD=a b' is either one assignment or a script. */
  private String collectEmbeddedCredentials(Field field) {
    var unused = hideEmbeddedCredentials(field, QUOTED_OR_EMBEDDED_CREDENTIAL);
    return hideEmbeddedCredentials(field, EMBEDDED_CREDENTIAL);
  }

  private String hideEmbeddedCredentials(Field field, Pattern pattern) {
    return hideMatches(field.text(), pattern, UnaryOperator.identity());
  }

  private String hideMatches(String text, Pattern pattern, UnaryOperator<String> mapLabel) {
    return pattern
        .matcher(text)
        .replaceAll(
            match -> {
              int group = findMatchedGroup(match);
              String label = text.substring(match.start(), match.start(group));
              return Matcher.quoteReplacement(
                  label
                      + createNumberedReference(mapLabel.apply(label), match.group(group))
                      + text.substring(match.end(group), match.end()));
            });
  }

  /**
   * Placeholders and references in {@code value} stay, because a variable's value is not expanded.
   */
  private String createNumberedReference(String label, String value) {
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (MatchResult placeholder : PLACEHOLDER.matcher(value).results().toList()) {
      text.append(hideLiteral(label, value.substring(offset, placeholder.start())))
          .append(placeholder.group());
      offset = placeholder.end();
      if (placeholder.group().contains(NUMBERED_PREFIX)) {
        keptReferences.add(placeholder.group());
      }
    }
    return text + hideLiteral(label, value.substring(offset));
  }

  private String hideLiteral(String label, String value) {
    boolean isKey = KEY_NAME.matcher(label).matches();
    long takenCount =
        Stream.concat(values.keySet().stream(), keptReferences.stream())
            .filter(name -> name.contains(KEY_PREFIX) == isKey)
            .filter(name -> isKey || !keyVariables.contains(name))
            .count();
    return createReference((isKey ? KEY_PREFIX : NUMBERED_PREFIX) + (takenCount + 1), label, value);
  }

  /** {@code label} is the key of {@code value}, or the text that precedes it. */
  private String createReference(String name, String label, String value) {
    if (ONLY_PLACEHOLDERS.matcher(value).matches()) {
      return value;
    }
    values.put(variablePrefix + name, value);
    if (KEY_NAME.matcher(label).matches()) {
      keyVariables.add(variablePrefix + name);
    }
    if (KeyModes.isMode(label, value)) {
      modeVariables.add(variablePrefix + name);
    }
    return "{secret:" + variablePrefix + name + "}";
  }

  /** The drawn value of a setting with alternatives selects one of them, and is no credential. */
  private static TargetSpec mapUnlistedFields(TargetSpec spec, FieldMapping mapping) {
    return mapFields(
        spec,
        field ->
            field.section().equals("settings") && spec.alternatives().containsKey(field.name())
                ? field.text()
                : mapping.mapField(field));
  }

  /** Maps {@code env} last, so that it does not affect the numbers of the other credentials. */
  private static TargetSpec mapFields(TargetSpec spec, FieldMapping mapping) {
    ObjectNode root = Json.MAPPER.valueToTree(spec);
    mapCommand(spec.command(), mapping).forEach(root.putArray("command")::add);
    if (spec.jdbc() != null) {
      root.withObjectProperty("jdbc")
          .put("url", mapping.mapField(new Field("url", "", spec.jdbc().url())));
    }
    for (String section : new String[] {"settings", "env"}) {
      for (Map.Entry<String, JsonNode> entry : root.get(section).properties()) {
        entry.setValue(
            root.textNode(
                mapping.mapField(new Field(section, entry.getKey(), entry.getValue().asText()))));
      }
    }
    return Json.MAPPER.convertValue(root, TargetSpec.class);
  }

  private static List<String> mapCommand(List<String> command, FieldMapping mapping) {
    List<String> words = new ArrayList<>();
    String previous = "";
    for (String word : command) {
      boolean isOptionValue = previous.startsWith("-") && !word.startsWith("--");
      words.add(mapping.mapField(new Field("command", isOptionValue ? previous : "", word)));
      previous = word;
    }
    return words;
  }
}
