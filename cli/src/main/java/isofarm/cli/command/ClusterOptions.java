package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.base.InvalidInputException;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster. */
public final class ClusterOptions {
  static final String DEFAULT_DIRECTORY = "${env:ISOFARM_CONFIG:-isofarm-cluster}";
  static final String DIRECTORY_DESCRIPTION =
      "A configuration directory from `init` (default: ISOFARM_CONFIG, or ./isofarm-cluster).";

  @Option(
      names = "--config",
      paramLabel = "DIR",
      defaultValue = DEFAULT_DIRECTORY,
      description = DIRECTORY_DESCRIPTION)
  private Path directory = Path.of("");

  @Option(
      names = "--endpoints",
      paramLabel = "URL",
      split = ",",
      description = "The replicas' URLs, instead of those in the configuration.")
  private List<URI> endpoints = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The token, instead of the one in the configuration.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's CA certificate, instead of the one in the configuration.")
  private @Nullable Path authorityFile;

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(directory);
  }

  /** Returns a client with the token of {@code role}, without contacting the cluster. */
  public CoordinatorClient openClient(Role role) throws IOException {
    ClusterDirectory cluster = getDirectory();
    List<URI> urls = endpoints.isEmpty() ? cluster.readConfig().listEndpoints() : endpoints;
    urls.forEach(ClusterOptions::validateEndpoint);
    String token =
        ClusterDirectory.readToken(tokenFile != null ? tokenFile : cluster.findTokenFile(role));
    if (urls.stream().allMatch(url -> "http".equals(url.getScheme()))) {
      return new CoordinatorClient(urls, token, null);
    }
    Path authority = authorityFile != null ? authorityFile : cluster.getAuthorityFile();
    return new CoordinatorClient(urls, token, TlsFiles.loadClientContext(authority));
  }

  private static void validateEndpoint(URI url) {
    String host = Objects.requireNonNullElse(url.getHost(), "").replaceAll("[\\[\\]]", "");
    boolean isLocalHttp = "http".equals(url.getScheme()) && ClusterConfig.isLoopback(host);
    if (!isLocalHttp && (host.isEmpty() || !"https".equals(url.getScheme()))) {
      throw new InvalidInputException(
          "endpoint '" + url + "' must be an https URL, or an http URL on loopback");
    }
    if (url.getPort() > PortNumber.MAX_PORT) {
      throw new InvalidInputException(
          "endpoint '" + url + "' has a port above " + PortNumber.MAX_PORT);
    }
  }
}
