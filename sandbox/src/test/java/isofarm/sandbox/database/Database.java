package isofarm.sandbox.database;

import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.sandbox.Node;
import isofarm.sandbox.NodeOptions;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import isofarm.sandbox.spin.YieldPoint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How to start a database. A command may contain {node}, {data_dir}, {port}, {port:peer},
 * {port:client}, {addresses:peer} and {cluster}, which is etcd's list of members.
 */
record Database(
    Protocol protocol, int nodeCount, List<String> initialization, List<String> command) {
  private static final String ROOT =
      System.getenv().getOrDefault("ISOFARM_DATABASES", "/opt/isofarm-databases");

  static Database createByName(String name) {
    return switch (name) {
      case "postgresql" ->
          createDatabase(
              Protocol.POSTGRESQL,
              1,
              ROOT + "/postgresql/bin/initdb -D {data_dir} -U postgres --no-sync",
              ROOT
                  + "/postgresql/bin/postgres -D {data_dir} -p {port} -h 127.0.0.1 -k {data_dir} -c shared_buffers=16MB");
      case "mariadb" ->
          createDatabase(
              Protocol.MARIADB,
              1,
              "/usr/bin/mariadb-install-db --no-defaults --datadir={data_dir} --auth-root-authentication-method=normal --innodb-log-file-size=8M",
              "/usr/sbin/mariadbd --no-defaults --datadir={data_dir} --port={port} --bind-address=127.0.0.1 --socket={data_dir}/socket --innodb-log-file-size=8M");
      case "mysql" ->
          createDatabase(
              Protocol.MYSQL,
              1,
              ROOT
                  + "/mysql/bin/mysqld --no-defaults --initialize-insecure --datadir={data_dir} --innodb-redo-log-capacity=8M",
              ROOT
                  + "/mysql/bin/mysqld --no-defaults --datadir={data_dir} --port={port} --bind-address=127.0.0.1 --socket={data_dir}/socket --mysqlx=0 --innodb-redo-log-capacity=8M");
      case "etcd" ->
          createDatabase(
              Protocol.ETCD,
              3,
              "/bin/true",
              ROOT
                  + "/etcd/bin/etcd --name=n{node} --data-dir={data_dir} --listen-client-urls=http://127.0.0.1:{port}"
                  + " --advertise-client-urls=http://127.0.0.1:{port} --listen-peer-urls=http://127.0.0.1:{port:peer}"
                  + " --initial-advertise-peer-urls=http://127.0.0.1:{port:peer} --initial-cluster={cluster}");
      default -> throw new IllegalArgumentException("unknown database " + name);
    };
  }

  static Database createDatabase(
      Protocol protocol, int nodeCount, String initialization, String command) {
    return new Database(
        protocol,
        nodeCount,
        List.of(initialization.split(" ", -1)),
        List.of(command.split(" ", -1)));
  }

  /** Initializes a data directory in a sandbox, and copies it to the new {@code template}. */
  Set<YieldPoint> createTemplate(SandboxOptions options, Path template) throws Exception {
    Path directory = Sandbox.DATA_ROOT.resolve("template");
    try (Sandbox sandbox = Sandbox.create(options)) {
      Files.setPosixFilePermissions(
          Files.createDirectory(sandbox.getHostPath(directory)),
          PosixFilePermissions.fromString("rwx------"));
      ByteArrayOutputStream log = new ByteArrayOutputStream();
      List<String> words =
          initialization.stream()
              .map(word -> word.replace("{data_dir}", directory.toString()))
              .toList();
      Node node =
          sandbox.addNode(
              new NodeOptions(words, SandboxDeployment.ENVIRONMENT, directory, log::writeBytes));
      node.start();
      sandbox.runUntil(() -> !node.isRunning(), 600 * SECOND);
      assertThat(node.getExitCode()).as(log.toString(StandardCharsets.UTF_8)).hasValue(0);
      copyTree(sandbox.getHostPath(directory), template);
      return sandbox.getLearnedYieldPoints();
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
