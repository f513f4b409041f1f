package isofarm.replication.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.replication.Peer;
import isofarm.replication.fixture.GroupFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A running {@link LoadedReplica}. */
final class ReplicaProcess {
  private final Process process;
  private final Thread reader;
  private final BlockingQueue<List<String>> ledgers = new LinkedBlockingQueue<>();
  private volatile String state = "CLOSED starting";

  ReplicaProcess(String id, List<Peer> peers, GroupFiles files, int relayPort, ClientRecord record)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-DsocksProxyHost=" + GroupFiles.HOST,
                "-DsocksProxyPort=" + relayPort,
                "-DsocksNonProxyHosts=",
                "-cp",
                System.getProperty("java.class.path"),
                LoadedReplica.class.getName(),
                id,
                files.getDisk(id).toString(),
                files.getTls().authorityCertificate().toString(),
                files.getTls().certificate().toString(),
                files.getTls().privateKey().toString()));
    peers.forEach(peer -> command.add(peer.id() + "=" + peer.port()));
    Path log = files.getDisk(id).resolveSibling(id + ".log");
    process = new ProcessBuilder(command).redirectError(Redirect.appendTo(log.toFile())).start();
    reader = new Thread(() -> readOutput(record));
    reader.start();
  }

  private void readOutput(ClientRecord record) {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line; (line = output.readLine()) != null; ) {
        if (line.startsWith("STATE ")) {
          state = line.substring("STATE ".length());
        } else if (line.startsWith("LEDGER ")) {
          ledgers.add(List.of(line.substring("LEDGER ".length()).split(",", -1)));
        } else {
          record.recordLine(line);
        }
      }
    } catch (IOException e) {
      state = "CLOSED " + e;
    }
  }

  /** Returns the role, or {@code CLOSED} and the reason. */
  String getState() {
    return process.isAlive() ? state : "CLOSED exit code " + process.exitValue();
  }

  List<String> dumpLedger() throws IOException, InterruptedException {
    process.getOutputStream().write("dump\n".getBytes(UTF_8));
    process.getOutputStream().flush();
    return ledgers.poll(1, TimeUnit.MINUTES);
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    runCommand("sh", "-c", "kill -" + signal + " " + process.pid());
  }

  /** Makes every write beyond {@code limit} bytes into a file fail, as a full disk would. */
  void limitFileSize(String limit) throws IOException, InterruptedException {
    runCommand("prlimit", "--pid", Long.toString(process.pid()), "--fsize=" + limit + ":");
  }

  /** Sends SIGKILL through the handle, which leaves the process's last output readable. */
  void killProcess() throws InterruptedException {
    process.toHandle().destroyForcibly();
    process.waitFor();
    reader.join();
  }

  void stopProcess() throws IOException, InterruptedException {
    process.getOutputStream().close();
    process.waitFor();
    reader.join();
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor())
        .as("exit code of %s", List.of(command))
        .isZero();
  }
}
