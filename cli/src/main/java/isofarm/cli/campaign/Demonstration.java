package isofarm.cli.campaign;

import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The campaign of {@code isofarm run} without arguments. */
public final class Demonstration {
  /** More cores would not make the demonstration shorter. */
  public static final int CORE_LIMIT = 8;

  private Demonstration() {}

  /** Writes the campaign file into {@code directory} and returns it. */
  public static Path writeCampaign(Path directory) throws IOException {
    String text =
        """
        name: demonstration
        target:
          command: [%s, standin, --port, "{port}", --data-dir, "{data_dir}",
                    --engine, serializable, --bug, "lost-update,read-skew,write-skew",
                    --features, "append,waits,reset"]
        isolation: serializable
        duration: 5s
        drain_timeout: 5m
        """
            .formatted(Json.MAPPER.writeValueAsString(Installation.getLauncher().toString()));
    Path file = Files.createDirectories(directory).resolve("campaign.yaml");
    if (Files.exists(file)
        && !InputFiles.readFile(file, () -> Files.readString(file))
            .startsWith("name: demonstration\n")) {
      throw new InvalidInputException(
          "the demonstration would overwrite "
              + file
              + "; pass that file as CAMPAIGN, or another --out");
    }
    return Files.writeString(file, text);
  }
}
