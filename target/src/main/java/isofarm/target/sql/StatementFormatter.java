package isofarm.target.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import isofarm.base.InvalidInputException;
import isofarm.config.IsolationLevel;
import isofarm.config.sql.SqlSchema;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.target.StatementForms;
import isofarm.target.sql.dialect.AccessPath;
import isofarm.target.sql.dialect.Dialect;
import isofarm.target.sql.dialect.SqlCatalog;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Translates requests into SQL text for one server version. */
final class StatementFormatter {
  private static final Pattern VARIABLE_BOUNDARY =
      Pattern.compile("(?=\\$)|(?<=\\$(?:key|value|start|end|successor|hash|expected|order))");

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z0-9]{1,32}");

  private final Dialect dialect;
  private final SqlCatalog catalog;

  /** By verb and form, a template as its literal parts and variables. */
  private final Map<Verb, Map<Integer, String[]>> templates = new EnumMap<>(Verb.class);

  private final Map<Request, String> beginStatements = new HashMap<>();

  private final boolean namesIndexes;

  /** With {@code namesIndexes}, {@link StepIndexes} names each index, and otherwise the server. */
  StatementFormatter(Dialect dialect, int majorVersion, boolean namesIndexes) {
    this.namesIndexes = namesIndexes;
    this.dialect = dialect;
    catalog = dialect.createCatalog(majorVersion);
  }

  StatementForms describeForms() {
    Map<Verb, Integer> variantCounts = new EnumMap<>(Verb.class);
    catalog.variants().forEach((verb, variants) -> variantCounts.put(verb, variants.size()));
    variantCounts.put(
        Verb.BEGIN,
        listBeginVariants(new Request(Verb.BEGIN, IsolationLevel.SERIALIZABLE.toString(), ""))
            .size());
    return new StatementForms(
        variantCounts,
        catalog.paths().stream()
            .map(path -> catalog.indexes().containsKey(path.name()) ? path.name() : "")
            .toList(),
        catalog.schemaChanges().keySet().stream().sorted().toList());
  }

  List<String> listTaskNames() {
    return catalog.tasks().keySet().stream().sorted().toList();
  }

  /** A cancelled rebuild can leave an index behind too. */
  boolean createsIndex(Request request) {
    return request.verb() == Verb.MAINTAIN && !catalog.tasks().containsKey(request.first());
  }

  /** Returns null for a pause point command, an unknown task or an unknown isolation level. */
  @Nullable String formatSql(Request request) {
    return switch (request.verb()) {
      case BEGIN -> formatBegin(request);
      case GET, GETFORUPDATE, SCAN, PUT, APPEND, DELETE, DELETERANGE, PUTIF ->
          formatOperation(request);
      case SAVEPOINT -> "SAVEPOINT " + formatSavepointName(request.first());
      case ROLLBACKTO -> "ROLLBACK TO SAVEPOINT " + formatSavepointName(request.first());
      case COMMIT, ROLLBACK -> request.verb().name();
      case MAINTAIN -> formatTask(request.first());
      case YIELDS, RESUME -> null;
    };
  }

  /** Returns the first phase of a commit that pauses. */
  static String formatPrepare(int session) {
    return "PREPARE TRANSACTION " + SqlSchema.formatTransactionId(session);
  }

  static String formatCommitPrepared(int session) {
    return "COMMIT PREPARED " + SqlSchema.formatTransactionId(session);
  }

  private List<String> listBeginVariants(Request begin) {
    return dialect.listBeginVariants(
        IsolationLevel.parseName(begin.first()), TransactionMode.fromRequest(begin).isReadOnly());
  }

  private @Nullable String formatBegin(Request request) {
    try {
      return beginStatements.computeIfAbsent(
          request,
          begin ->
              selectOrFirst(listBeginVariants(begin), StatementForms.decodeVariant(begin.form())));
    } catch (InvalidInputException e) {
      return null;
    }
  }

  private @Nullable String formatTask(String name) {
    String template =
        catalog
            .tasks()
            .getOrDefault(
                name, catalog.indexes().getOrDefault(name, catalog.schemaChanges().get(name)));
    return template == null
        ? null
        : template
            .replace("$table", SqlSchema.TABLE)
            .replace("$index", namesIndexes ? " " + StepIndexes.createName() : "");
  }

  private String formatOperation(Request request) {
    String[] parts =
        templates
            .computeIfAbsent(request.verb(), verb -> new HashMap<>())
            .computeIfAbsent(request.form(), form -> splitTemplate(request.verb(), form));
    StringBuilder sql = new StringBuilder();
    for (String part : parts) {
      sql.append(
          switch (part) {
            case "$key", "$start" -> dialect.formatLiteral(request.first());
            case "$value", "$end" -> dialect.formatLiteral(request.second());
            case "$expected" -> dialect.formatLiteral(request.condition());
            case "$order" -> formatOrder(request.getScanOptions());
            case "$successor" -> dialect.formatLiteral(request.first() + '\0');
            case "$hash" -> Long.toString(hashKey(request.first()));
            default -> part;
          });
    }
    return sql.toString();
  }

  private String formatOrder(ScanOptions options) {
    return (options.isReverse() ? " DESC" : "")
        + (options.hasLimit() ? dialect.formatLimit(options.limit()) : "");
  }

  /**
   * Returns an identifier that differs from those of the templates, and for any other {@code name}.
   */
  private static String formatSavepointName(String name) {
    return PLAIN_NAME.matcher(name).matches()
        ? "user_" + name
        : "hash_" + Long.toHexString(hashKey(name));
  }

  private String[] splitTemplate(Verb verb, int form) {
    String variant =
        selectOrFirst(
            requireNonNull(catalog.variants().get(verb)), StatementForms.decodeVariant(form));
    AccessPath path = selectOrFirst(catalog.paths(), StatementForms.decodePath(form));
    return VARIABLE_BOUNDARY.split(path.applyPath(variant).replace("$table", SqlSchema.TABLE));
  }

  private static <T> T selectOrFirst(List<T> elements, int index) {
    return elements.get(index >= 0 && index < elements.size() ? index : 0);
  }

  private static long hashKey(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(ISO_8859_1)).getMostSignificantBits();
  }
}
