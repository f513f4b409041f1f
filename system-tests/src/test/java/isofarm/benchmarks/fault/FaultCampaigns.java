package isofarm.benchmarks.fault;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The campaigns of a fault run. benchmarks/README.md lists the properties. */
final class FaultCampaigns {
  /** Whether a correct build with the same name precedes each broken one after the first. */
  static final boolean IS_BACKDATING = Boolean.getBoolean("isofarm.faultBackdating");

  private static final String DEFAULT_ENGINE = "snapshot";
  private static final String DEFAULT_BUGS = "lost-update,read-skew,gc-ignores-readers";
  private static final String ENGINE = System.getProperty("isofarm.faultEngine", DEFAULT_ENGINE);
  private static final String BUGS = System.getProperty("isofarm.faultBugs", DEFAULT_BUGS);
  private static final Integer MAX_INSTANCES = Integer.getInteger("isofarm.faultMaxInstances");
  private static final String NODE_OPTIONS =
      ", --node, '{node}', --peer-port, '{port:peer}', --peers, '{proxies:peer}'";
  private static final String FAULT_SETTINGS =
      "isolation: serializable\nmodel: strict-serializable\nfaults: ";

  private final Path directory;

  FaultCampaigns(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the campaign that receives the upload load. Its target has one node, because each of
   * hundreds of copies is reduced.
   */
  Campaign createUploadCampaign(String name) throws IOException {
    return ENGINE.equals("replicated")
        ? createCampaign(name, DEFAULT_ENGINE, DEFAULT_BUGS)
        : createBrokenCampaign(name);
  }

  Campaign createBrokenCampaign(String name) throws IOException {
    return createCampaign(name, ENGINE, BUGS);
  }

  Campaign createCorrectCampaign(String name) throws IOException {
    return createCampaign(name, ENGINE, "");
  }

  private Campaign createCampaign(String name, String engine, String bugs) throws IOException {
    boolean isReplicated = engine.equals("replicated");
    Files.writeString(Files.createDirectories(directory.resolve("bundle")).resolve("bugs"), bugs);
    String text =
        """
        target:
          command: ["%s", standin, --port, "{port}", --data-dir, "{data_dir}", --engine, %s%s%s, %s]
          nodes: %d
          %s
          %s
        %s
        duration: %s
        operations: %d
        """
            .formatted(
                FarmProcess.LAUNCHER,
                engine,
                isReplicated ? NODE_OPTIONS : "",
                bugs.isEmpty() ? "" : ", --bug, '" + bugs + "'",
                System.getProperty("isofarm.faultNoise", "--drift,0"),
                isReplicated ? 3 : 1,
                MAX_INSTANCES == null ? "" : "max_instances: " + MAX_INSTANCES,
                IS_BACKDATING ? "bundle: bundle" : "",
                switch (engine) {
                  case "replicated" -> FAULT_SETTINGS + "[kill, pause, partition]";
                  case "durable" -> FAULT_SETTINGS + "[kill]";
                  default -> "isolation: snapshot-isolation";
                },
                System.getProperty("isofarm.faultDuration", "5s"),
                Integer.getInteger("isofarm.faultOperations", 300));
    return CampaignFile.readCampaign(Files.writeString(directory.resolve(name + ".yaml"), text));
  }
}
