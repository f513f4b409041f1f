package isofarm.config;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * A YAML mapping with a fixed set of keys. Scalars are read as their source text, so YAML's
 * implicit typing never changes a value, and every error names the file, line and key.
 */
final class YamlSection {
  private final Path file;
  private final String prefix;
  private final Node node;
  private final Map<String, Node> values = new HashMap<>();

  private YamlSection(Path file, String prefix, Node node, List<String> validKeys) {
    this.file = file;
    this.prefix = prefix;
    this.node = node;
    for (NodeTuple entry : listEntries(node)) {
      String spelling = readScalar(entry.getKeyNode());
      String key = spelling.toLowerCase(Locale.ROOT).replace('-', '_');
      if (!validKeys.contains(key)) {
        throw describeError(
            entry.getKeyNode(),
            "unknown key '"
                + prefix
                + spelling
                + "'; expected one of: "
                + String.join(", ", validKeys));
      }
      if (values.put(key, entry.getValueNode()) != null) {
        throw describeError(entry.getKeyNode(), "duplicate key '" + prefix + spelling + "'");
      }
    }
  }

  static YamlSection readFile(Path file, List<String> validKeys) {
    try (Reader reader = new UnicodeReader(new ByteArrayInputStream(InputFiles.readBytes(file)))) {
      Node root = new Yaml(new LoaderOptions()).compose(reader);
      if (root == null) {
        throw new InvalidInputException(file + ": the file is empty");
      }
      return new YamlSection(file, "", root, validKeys);
    } catch (MarkedYAMLException e) {
      throw new InvalidInputException(
          file
              + ":"
              + (e.getProblemMark().getLine() + 1)
              + ": invalid YAML: "
              + (e.getContext() == null ? "" : e.getContext() + ", ")
              + e.getProblem(),
          e);
    } catch (IOException | YAMLException e) {
      throw new InvalidInputException(
          file + ": cannot be read as UTF-8 YAML: " + e.getMessage(), e);
    }
  }

  YamlSection requireSection(String key, List<String> validKeys) {
    return new YamlSection(
        file,
        prefix + key + ".",
        findNode(key).orElseThrow(() -> describeMissingKey(key)),
        validKeys);
  }

  <T> T requireValue(String key, Function<String, T> parser) {
    return findValue(key, parser).orElseThrow(() -> describeMissingKey(key));
  }

  /** Parses a scalar. An InvalidInputException from {@code parser} gains the file, line and key. */
  <T> Optional<T> findValue(String key, Function<String, T> parser) {
    return findNode(key).map(value -> parseScalar(key, value, parser));
  }

  /** Parses each element of a list; an absent key is an empty list. */
  <T> List<T> readList(String key, Function<String, T> parser) {
    Optional<Node> value = findNode(key);
    if (value.isEmpty()) {
      return List.of();
    }
    if (!(value.get() instanceof SequenceNode sequence)) {
      throw describeKeyError(key, "expected a list such as [first, second]");
    }
    return sequence.getValue().stream().map(element -> parseScalar(key, element, parser)).toList();
  }

  /** Like {@link #readList}, but a scalar is a list of one element. */
  <T> List<T> readValueOrList(String key, Function<String, T> parser) {
    return values.get(key) instanceof ScalarNode
        ? findValue(key, parser).stream().toList()
        : readList(key, parser);
  }

  /** Returns whether {@code key} is written without a value. */
  boolean hasNullValue(String key) {
    return values.containsKey(key) && !hasKey(key);
  }

  boolean hasKey(String key) {
    return findNode(key).isPresent();
  }

  /** Reads a mapping with arbitrary, case-sensitive keys; an absent key is an empty mapping. */
  Map<String, String> readMap(String key) {
    return readEntries(key, this::readScalar);
  }

  /** Like {@link #readMap}, but a value may also be a non-empty list. */
  Map<String, List<String>> readListMap(String key) {
    return readEntries(
        key,
        value -> {
          List<Node> elements =
              value instanceof SequenceNode sequence ? sequence.getValue() : List.of(value);
          if (elements.isEmpty()) {
            throw describeError(value, prefix + key + ": expected at least one value, got []");
          }
          return elements.stream().map(this::readScalar).toList();
        });
  }

  private <T> Map<String, T> readEntries(String key, Function<Node, T> reader) {
    Map<String, T> map = new TreeMap<>();
    for (NodeTuple entry : findNode(key).map(this::listEntries).orElse(List.of())) {
      String name = readScalar(entry.getKeyNode());
      if (map.put(name, reader.apply(entry.getValueNode())) != null) {
        throw describeError(
            entry.getKeyNode(), "duplicate key '" + prefix + key + "." + name + "'");
      }
    }
    return Collections.unmodifiableMap(map);
  }

  InvalidInputException describeKeyError(String key, String cause) {
    return describeError(values.getOrDefault(key, node), prefix + key + ": " + cause);
  }

  private Optional<Node> findNode(String key) {
    return Optional.ofNullable(values.get(key)).filter(value -> !value.getTag().equals(Tag.NULL));
  }

  private <T> T parseScalar(String key, Node value, Function<String, T> parser) {
    String text = readScalar(value);
    try {
      return parser.apply(text);
    } catch (InvalidInputException e) {
      throw describeError(value, prefix + key + ": " + e.getMessage());
    }
  }

  private List<NodeTuple> listEntries(Node value) {
    if (value instanceof MappingNode mapping) {
      return mapping.getValue();
    }
    throw describeError(value, "expected 'key: value' entries");
  }

  private String readScalar(Node value) {
    if (value instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw describeError(
        value, "expected a single value; write a placeholder in quotes, as in \"{port}\"");
  }

  private InvalidInputException describeMissingKey(String key) {
    return describeError(
        values.getOrDefault(key, node), "missing required key '" + prefix + key + "'");
  }

  private InvalidInputException describeError(Node location, String cause) {
    return new InvalidInputException(
        file + ":" + (location.getStartMark().getLine() + 1) + ": " + cause);
  }
}
