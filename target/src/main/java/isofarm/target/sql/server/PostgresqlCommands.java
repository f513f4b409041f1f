package isofarm.target.sql.server;

import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Initializes and starts PostgreSQL. Of several nodes, node 1 is the primary and the others are
 * synchronous standbys. Each starts on a copy of one template, which serves as the base backup.
 */
public final class PostgresqlCommands implements ServerCommands {
  private static final String LOCK_FILE_NAME = "postmaster.pid";

  /** The template databases are two thirds of the files that each start would copy. */
  private static final String DROP_TEMPLATES =
      """
      UPDATE pg_database SET datistemplate = false
      DROP DATABASE template0
      DROP DATABASE template1
      """;

  /** LOCK_FILE_LINE_SHMEM_KEY of PostgreSQL's pidfile.h, counted from 0. */
  private static final int SEGMENT_LINE_INDEX = 6;

  private static final List<String> SETTINGS =
      List.of(
          "listen_addresses=127.0.0.1",
          "unix_socket_directories=",
          "fsync=off",
          "full_page_writes=off",
          // Smaller than the table of a long run, so that pages are evicted and read again.
          "shared_buffers=2MB",
          // Background work would make runs differ; VACUUM is a scheduled step instead.
          "autovacuum=off",
          // Before version 18, a disabled plan type has a cost that triggers compilation.
          "jit=off",
          // Serializable transactions are summarized after ten commits for each possible
          // process and prepared transaction. Small limits bring that within reach.
          "max_prepared_transactions=10",
          "max_wal_senders=0",
          "update_process_title=off",
          "track_counts=off",
          "restart_after_crash=off",
          "log_min_error_statement=fatal");

  private static final String PRIMARY_SETTING = "primary_conninfo";

  private static final Map<String, String> REPLICATION_SETTINGS =
      Map.of(
          // Other users can read the command line, so the password is in a file.
          PRIMARY_SETTING,
          "host=127.0.0.1 port={client_port:1} user="
              + USER
              + " passfile=pgpass sslmode=disable gssencmode=disable",
          // The primary keeps the sender of a lost connection until wal_sender_timeout.
          "max_wal_senders",
          "32",
          "wal_keep_size",
          "1GB",
          "wal_retrieve_retry_interval",
          "100ms",
          // A standby would otherwise close the sessions that delay its recovery.
          "max_standby_streaming_delay",
          "-1",
          "hot_standby_feedback",
          "on",
          // The rollback of an orphaned prepared transaction would wait for a standby.
          "max_prepared_transactions",
          "0");

  @Override
  public Map<String, String> selectSettings(TargetSpec spec) {
    Map<String, String> settings = new LinkedHashMap<>();
    if (spec.nodes() > 1) {
      settings.putAll(new TreeMap<>(REPLICATION_SETTINGS));
      // Without a count, a commit waits for only one standby.
      settings.put("synchronous_standby_names", (spec.nodes() - 1) + " (*)");
    }
    settings.putAll(ServerCommands.super.selectSettings(spec));
    return settings;
  }

  @Override
  public String getDatabaseName() {
    return "postgres";
  }

  /** SIGTERM waits for the clients to leave, and SIGKILL leaks shared memory. */
  @Override
  public String getStopSignal(boolean keepsData) {
    return keepsData ? "INT" : "QUIT";
  }

  /** SIGKILL can tear a page, and would leave POSIX shared memory behind. */
  @Override
  public Map<String, String> getDurableSettings() {
    return Map.of("full_page_writes", "on", "dynamic_shared_memory_type", "mmap");
  }

  @Override
  public Map<String, String> getSyncSettings() {
    return Map.of("fsync", "on");
  }

  /** A kill during the start can leave this file empty, and the server then refuses to start. */
  @Override
  public Optional<String> findLockFileName() {
    return Optional.of(LOCK_FILE_NAME);
  }

  /**
   * Removes the System V segment that the lock file names, and the lock file, whose process
   * identifier may be reused or remain as a zombie.
   */
  @Override
  public void cleanAfterKill(Path dataDirectory) throws IOException, InterruptedException {
    Path lockFile = dataDirectory.resolve(LOCK_FILE_NAME);
    List<String> lines = Files.exists(lockFile) ? Files.readAllLines(lockFile) : List.of();
    if (lines.size() > SEGMENT_LINE_INDEX) {
      String keyAndId = lines.get(SEGMENT_LINE_INDEX).strip();
      new ProcessBuilder("ipcrm", "-m", keyAndId.substring(keyAndId.lastIndexOf(' ') + 1))
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
    Files.deleteIfExists(lockFile);
  }

  @Override
  public String formatAccountFile(String password) {
    return password + "\n";
  }

  @Override
  public List<List<String>> listInitCommands(
      ProgramFinder programs, Path template, Path accountFile, Map<String, String> settings) {
    List<List<String>> commands =
        new ArrayList<>(listDatabaseCommands(programs, template, accountFile));
    if (settings.containsKey(PRIMARY_SETTING)) {
      String script =
          "umask 077; read -r password < \"$0\"; echo \"*:*:*:*:$password\" > \"$1/pgpass\"";
      commands.add(List.of("sh", "-c", script, accountFile.toString(), template.toString()));
    }
    return commands;
  }

  private List<List<String>> listDatabaseCommands(
      ProgramFinder programs, Path template, Path accountFile) {
    return List.of(
        List.of(
            programs.findProgram("initdb"),
            "--pgdata=" + template,
            "--username=" + USER,
            "--pwfile=" + accountFile,
            // SCRAM's key stretching costs more than the rest of a connection, and adds nothing to
            // a random password.
            "--auth=md5",
            "--no-sync",
            "--no-locale",
            "--encoding=UTF8",
            "--wal-segsize=1"),
        List.of(
            "sh",
            "-c",
            "echo \"$0\" | \"$@\"",
            DROP_TEMPLATES,
            programs.findProgram("postgres"),
            "--single",
            "-F",
            "-D",
            template.toString(),
            // The closing checkpoint then removes the WAL segments that initdb left.
            "--min_wal_size=2MB",
            "--max_wal_size=2MB",
            getDatabaseName()));
  }

  @Override
  public List<String> buildServerCommand(
      ProgramFinder programs, Path accountFile, Map<String, String> settings) {
    List<String> command = new ArrayList<>();
    if (settings.containsKey(PRIMARY_SETTING)) {
      command.addAll(
          List.of("sh", "-c", "[ \"$0\" = 1 ] || : >> standby.signal; exec \"$@\"", "{node}"));
    }
    command.addAll(List.of(programs.findProgram("postgres"), "-D", "{data_dir}", "-p", "{port}"));
    SETTINGS.forEach(setting -> command.add("--" + setting));
    settings.forEach((name, value) -> command.add("--" + name + "=" + value));
    return command;
  }
}
