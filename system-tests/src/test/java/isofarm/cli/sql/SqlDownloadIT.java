package isofarm.cli.sql;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.ClusterInitializer;
import isofarm.coordinator.setup.Role;
import isofarm.replication.tls.TlsFiles;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Downloads the files of a PostgreSQL case from the dashboard of a cluster with TLS. */
class SqlDownloadIT {
  private static final Pattern DOWNLOAD = Pattern.compile("href=\"([^\"]+)\" download=");

  @TempDir private Path directory;

  @Test
  @SuppressWarnings("try") // The processes only have to run.
  void dashboardServesEachDownloadOfACase() throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            """
            target: {protocol: postgresql, bin_dir: %s}
            isolation: snapshot-isolation
            model: serializable
            execution: native
            seeds: 1
            operations: 500
            """
                .formatted(SqlExample.POSTGRESQL.requireCampaign().target().binDir()));
    ClusterConfig config =
        ClusterConfig.forMembers(ClusterInitializer.allocateLoopbackMembers(1), true);
    ClusterDirectory cluster =
        ClusterInitializer.initializeDirectory(directory.resolve("config"), config);
    String option = "--config=" + cluster.path();
    try (IsofarmProcess replica =
            startIsofarm(directory, "coordinator", option, "--id=r1", "--data=replica");
        IsofarmProcess worker =
            startIsofarm(directory, "worker", option, "--data=worker", "--slots=2")) {
      IsofarmProcess.Result submit =
          runIsofarm(directory, "submit", campaign, option, "--seed=1", "--wait", "--out=out");
      assertThat(submit.exitCode()).as(submit.toString()).isEqualTo(1);
      String caseId =
          Json.MAPPER
              .readTree(directory.resolve("out/report.json").toFile())
              .at("/cases/0/id")
              .asText();
      URI root =
          URI.create(config.formatEndpoint(config.getMember("r1")) + "/dashboard/campaigns/c1/");
      URI page = root.resolve("pages/" + caseId + ".html");

      List<URI> downloads =
          DOWNLOAD
              .matcher(downloadText(cluster, page))
              .results()
              .map(link -> page.resolve(link.group(1)))
              .toList();

      assertThat(page).hasScheme("https");
      for (String format : List.of("sql", "spec")) {
        URI file = root.resolve("exports/" + caseId + "." + format);
        assertThat(downloads).contains(file);
        assertThat(downloadText(cluster, file))
            .contains("isofarm_kv")
            .isEqualTo(
                runIsofarm(directory, "export", "out/cases/" + caseId + ".json", "--format", format)
                    .stdout());
      }
      for (URI file : downloads) {
        assertThat(downloadText(cluster, file)).isNotEmpty();
      }
    }
  }

  private static String downloadText(ClusterDirectory cluster, URI uri) throws Exception {
    String token = ClusterDirectory.readToken(cluster.getTokenFile(Role.READ));
    HttpResponse<String> response =
        HttpClient.newBuilder()
            .sslContext(TlsFiles.loadClientContext(cluster.getAuthorityFile()))
            .build()
            .send(
                HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
                HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(uri.toString()).isEqualTo(200);
    return response.body();
  }
}
