package isofarm.benchmarks.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.server.RaftReplica;
import isofarm.replication.tls.TlsFiles;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A replica process that answers each {@link Request} on standard input with one line. */
final class BenchmarkReplica {
  static final String HOST = "127.0.0.1";

  private final Replica replica;
  private final CommandLoad load;

  enum Request {
    IS_OPEN,
    IS_LEADER,
    GET_TERM,
    /** Takes the number of callers. */
    ADD_CALLERS,
    COUNT_ACKNOWLEDGED,
    FINISH_INTERVAL,
    /** Takes the size in mebibytes. */
    COMMIT_BLOB,
    MEASURE_HEAP
  }

  private BenchmarkReplica(Replica replica) {
    this.replica = replica;
    this.load = new CommandLoad(replica);
  }

  /** Takes the group's directory, this replica's index and the ports of all replicas. */
  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    List<Peer> peers =
        IntStream.range(0, arguments.length - 2)
            .mapToObj(index -> new Peer("r" + index, HOST, Integer.parseInt(arguments[index + 2])))
            .toList();
    Peer self = peers.get(Integer.parseInt(arguments[1]));
    ReplicaConfig config =
        new ReplicaConfig(
            self.id(),
            peers,
            root.resolve(self.id()),
            new InetSocketAddress(self.host(), self.port()),
            new TlsFiles(
                root.resolve("ca.pem"), root.resolve("host.pem"), root.resolve("host.key")),
            ReplicaTuning.DEFAULT);
    BenchmarkReplica process =
        new BenchmarkReplica(RaftReplica.startReplica(config, new CounterApplication()));
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] fields = line.split(" ", -1);
      System.out.println(
          process.answerRequest(Request.valueOf(fields[0]), Integer.parseInt(fields[1])));
    }
    Runtime.getRuntime().halt(0);
  }

  private Object answerRequest(Request request, int argument) throws IOException {
    return switch (request) {
      case IS_OPEN -> replica.getStatus().isOpen();
      case IS_LEADER -> replica.getStatus().isOpenLeader();
      case GET_TERM -> replica.getStatus().term();
      case ADD_CALLERS -> {
        IntStream.range(0, argument).forEach(index -> load.startCaller());
        yield argument;
      }
      case COUNT_ACKNOWLEDGED -> load.getAcknowledgedCount();
      case FINISH_INTERVAL -> load.finishInterval();
      case COMMIT_BLOB -> commitBlob(argument);
      case MEASURE_HEAP -> measureLiveHeap();
    };
  }

  private BlobHash commitBlob(int mebibytes) throws IOException {
    byte[] block = new byte[1 << 20];
    new Random().nextBytes(block);
    List<InputStream> blocks =
        Stream.<InputStream>generate(() -> new ByteArrayInputStream(block))
            .limit(mebibytes)
            .toList();
    BlobHash hash = replica.stageBlob(new SequenceInputStream(Collections.enumeration(blocks)));
    replica.submitCommand(new byte[0], List.of(hash)).join();
    return hash;
  }

  private static String measureLiveHeap() {
    System.gc();
    return ((Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20)
        + " MiB";
  }
}
