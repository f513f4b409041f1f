package isofarm.cli.campaign;

import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.SecretHashes;
import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Moves the credentials of a {@code run} into its workers' environment, because the cluster's state
 * is often published. A changed value gets another variable, so it gives another build, and no
 * earlier build starts with it (journal/secrets-in-build-ids.md).
 */
public final class CredentialVariables {
  /** 16 bits notice a change, and cannot confirm a guess among many. */
  private static final int CHECKSUM_DIGIT_COUNT = 4;

  private final Path file;
  private final Checksums stored;
  private final Map<String, String> environment = new HashMap<>();

  /** {@code byVariable} has the checksum of the only value that each variable may have. */
  private record Checksums(String salt, TreeMap<String, String> byVariable) {}

  /** {@code stateDirectory} is that of a {@link LocalCluster}, whose lock the caller holds. */
  public CredentialVariables(Path stateDirectory) throws IOException {
    file = stateDirectory.resolve("credential-checksums.json");
    stored =
        Files.exists(file)
            ? Json.MAPPER.readValue(file.toFile(), Checksums.class)
            : new Checksums(UUID.randomUUID().toString(), new TreeMap<>());
  }

  /** Returns {@code campaign} with references to {@link #getEnvironment}. */
  public Campaign moveCredentials(Campaign campaign) throws IOException {
    TargetSpec baseline = campaign.baseline();
    Campaign moved =
        Secrets.moveClientCredentials(campaign, environment)
            .withTarget(Secrets.moveCredentials(campaign.target(), "", this::defineVariable))
            .withBaseline(
                baseline == null
                    ? null
                    : Secrets.moveCredentials(baseline, "BASELINE_", this::defineVariable));
    if (!stored.byVariable().isEmpty()) {
      DurableFiles.writeAtomically(file, Json.MAPPER.writeValueAsBytes(stored));
    }
    return moved;
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  /** Also defines the variables under which earlier builds had {@code value}. */
  private String defineVariable(String proposedName, String value) {
    String checksum =
        SecretHashes.hashSecret(value, stored.salt()).substring(0, CHECKSUM_DIGIT_COUNT);
    String name = proposedName;
    for (int version = 2;
        !stored.byVariable().computeIfAbsent(name, unused -> checksum).equals(checksum);
        version++) {
      name = proposedName + "_V" + version;
    }
    stored
        .byVariable()
        .forEach(
            (variable, expected) -> {
              if (expected.equals(checksum)) {
                environment.putIfAbsent(variable, value);
              }
            });
    environment.put(name, value);
    return name;
  }
}
