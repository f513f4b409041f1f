package isofarm.target.sql.server;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The command lines of one SQL database. Each runs in the directory that holds the data. */
public interface ServerCommands {
  /** The superuser of every started server. */
  String USER = "isofarm";

  /** Returns the database in which the table is created. */
  default String getDatabaseName() {
    return "isofarm";
  }

  /**
   * Returns the name of the signal that stops the server soonest.
   *
   * @param keepsData whether the data directory must hold every commit afterwards
   */
  default String getStopSignal(boolean keepsData) {
    return keepsData ? "TERM" : "KILL";
  }

  /**
   * Returns the settings with which an acknowledged commit survives SIGKILL. The page cache
   * survives it too, so they need no fsync.
   */
  Map<String, String> getDurableSettings();

  /** Returns the further settings with which an acknowledged commit survives a power loss. */
  Map<String, String> getSyncSettings();

  /** Returns the settings of {@code spec}, after those that its faults need, in a fixed order. */
  default Map<String, String> selectSettings(TargetSpec spec) {
    Map<String, String> settings = new LinkedHashMap<>();
    if (spec.faults().stream().anyMatch(FaultType::dropsUnsyncedData)
        || spec.listInjectedFaults().contains(FaultType.KILL)) {
      settings.putAll(new TreeMap<>(getDurableSettings()));
    }
    if (spec.faults().stream().anyMatch(FaultType::isDiskFault)) {
      settings.putAll(new TreeMap<>(getSyncSettings()));
    }
    settings.putAll(new TreeMap<>(spec.settings()));
    return settings;
  }

  /** Returns the name of a file in the data directory that must not outlast a kill, if any. */
  default Optional<String> findLockFileName() {
    return Optional.empty();
  }

  /** Releases what a killed server held outside its memory, as a reboot would. */
  default void cleanAfterKill(Path dataDirectory) throws IOException, InterruptedException {}

  /** Returns the content of the file through which {@link #USER} gets {@code password}. */
  String formatAccountFile(String password);

  /** Returns the commands that fill the empty directory {@code template}, in order. */
  List<List<String>> listInitCommands(
      ProgramFinder programs, Path template, Path accountFile, Map<String, String> settings);

  /**
   * Returns the server's command, with the placeholders {@code {data_dir}} and {@code {port}}.
   *
   * @param settings the campaign's server settings, which override this command's own
   */
  List<String> buildServerCommand(
      ProgramFinder programs, Path accountFile, Map<String, String> settings);
}
