package isofarm.coordinator.setup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import isofarm.api.CoordinatorClient;
import isofarm.api.status.Member;
import isofarm.base.DurableFiles;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A configuration directory. It holds {@code cluster.json}, {@code ca.pem}, and the tokens and
 * replica keys that its holder needs: {@code ROLE.token}, {@code ID.pem} and {@code ID.key}.
 */
public record ClusterDirectory(Path path) {
  static final String CONFIG_FILE = "cluster.json";
  static final String AUTHORITY_FILE = "ca.pem";

  private static final Pattern TOKEN_FORMAT = Pattern.compile("[!-~]{16,512}");

  /** Returns whether {@code file} is a token or a private key in a configuration directory. */
  public static boolean isSecretFile(Path file) {
    if (!file.toString().endsWith(".token") && !file.toString().endsWith(".key")) {
      return false;
    }
    try {
      return !new ClusterDirectory(file.resolveSibling(".")).readConfig().members().isEmpty();
    } catch (IOException | InvalidInputException e) {
      // The file belongs to another program.
      return false;
    }
  }

  public boolean isInitialized() {
    return Files.exists(path.resolve(CONFIG_FILE));
  }

  public ClusterConfig readConfig() throws IOException {
    Path file = path.resolve(CONFIG_FILE);
    if (!isInitialized()) {
      throw new InvalidInputException(
          file + " does not exist; pass --config with a directory that `isofarm init` created");
    }
    try {
      ClusterConfig config =
          Json.MAPPER
              .readerFor(ClusterConfig.class)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(InputFiles.readBytes(file));
      if (config == null) {
        throw new InvalidInputException(file + ": expected an object, got null");
      }
      return config;
    } catch (JsonProcessingException e) {
      String cause =
          e.getCause() instanceof InvalidInputException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new InvalidInputException(file + ":" + line + ": " + cause, e);
    }
  }

  /**
   * Returns the configured members, and then those of earlier configurations. The subdirectory of a
   * replica keeps the last configuration that included it.
   */
  public List<Member> readIssuedMembers() throws IOException {
    if (!isInitialized()) {
      return List.of();
    }
    Map<String, Member> membersById = new LinkedHashMap<>();
    readConfig().members().forEach(member -> membersById.put(member.id(), member));
    for (Path subdirectory : DurableFiles.listDirectory(path)) {
      String id = subdirectory.getFileName().toString();
      ClusterDirectory host = new ClusterDirectory(subdirectory);
      if (!membersById.containsKey(id)
          && host.isInitialized()
          && Files.exists(getTlsFiles(id).certificate())) {
        host.readConfig().members().stream()
            .filter(member -> member.id().equals(id))
            .forEach(member -> membersById.put(id, member));
      }
    }
    return List.copyOf(membersById.values());
  }

  public Path getAuthorityFile() {
    return path.resolve(AUTHORITY_FILE);
  }

  public Path getTokenFile(Role role) {
    return path.resolve(role + ".token");
  }

  /**
   * Returns the token file of {@code role}, or else of the weakest role that includes it. The admin
   * token precedes the submit token, which cannot act on the admin's campaigns.
   */
  public Path findTokenFile(Role role) {
    Role preferred = role == Role.SUBMIT ? Role.ADMIN : role;
    return Stream.of(preferred, Role.TRIAGE, Role.SUBMIT, Role.ADMIN)
        .filter(held -> held.includesRole(role))
        .map(this::getTokenFile)
        .filter(Files::exists)
        .findFirst()
        .orElse(getTokenFile(preferred));
  }

  public TlsFiles getTlsFiles(String replicaId) {
    return new TlsFiles(
        getAuthorityFile(), path.resolve(replicaId + ".pem"), path.resolve(replicaId + ".key"));
  }

  /** Returns a client of the configured members with the token of {@code role}. */
  public CoordinatorClient openClient(Role role) throws IOException {
    ClusterConfig config = readConfig();
    return new CoordinatorClient(
        config.listEndpoints(),
        readToken(findTokenFile(role)),
        config.tls() ? TlsFiles.loadClientContext(getAuthorityFile()) : null);
  }

  public static String readToken(Path file) throws IOException {
    if (!Files.exists(file)) {
      throw new InvalidInputException("token file " + file + " does not exist");
    }
    String token =
        InputFiles.readFile(file, () -> Files.readString(file)).replace("\ufeff", "").strip();
    if (!TOKEN_FORMAT.matcher(token).matches()) {
      throw new InvalidInputException(
          file + ": expected one token of 16 to 512 printable ASCII characters");
    }
    return token;
  }
}
