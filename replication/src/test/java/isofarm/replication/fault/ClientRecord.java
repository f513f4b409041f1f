package isofarm.replication.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The successful requests of all clients, and their check against the final ledger. */
final class ClientRecord {
  private final List<Write> writes = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();

  private record Write(long acknowledgedNanos, int position, String entry) {}

  private record Read(long startNanos, int entryCount) {}

  /** Records {@code WRITE NANOS POSITION ENTRY} or {@code READ NANOS ENTRY_COUNT}. */
  synchronized void recordLine(String line) {
    String[] fields = line.split(" ", 4);
    long nanos = Long.parseLong(fields[1]);
    int number = Integer.parseInt(fields[2]);
    if (fields[0].equals("WRITE")) {
      writes.add(new Write(nanos, number, fields[3]));
    } else {
      reads.add(new Read(nanos, number));
    }
  }

  synchronized int countWrites() {
    return writes.size();
  }

  synchronized ClientRecord copyRecord() {
    ClientRecord copy = new ClientRecord();
    copy.writes.addAll(writes);
    copy.reads.addAll(reads);
    return copy;
  }

  /** Returns the length that a ledger needs to include every acknowledged write. */
  synchronized int getRequiredLength() {
    return writes.stream().mapToInt(Write::position).max().orElse(-1) + 1;
  }

  /** Returns the lost or moved writes, and the reads that missed an earlier acknowledged write. */
  synchronized List<String> findViolations(List<String> ledger) {
    List<String> violations = new ArrayList<>();
    NavigableMap<Long, Integer> lengthsByTime = new TreeMap<>();
    int length = 0;
    writes.sort(Comparator.comparingLong(Write::acknowledgedNanos));
    for (Write write : writes) {
      if (write.position >= ledger.size() || !ledger.get(write.position).equals(write.entry)) {
        violations.add("lost " + write);
      }
      length = Math.max(length, write.position + 1);
      lengthsByTime.put(write.acknowledgedNanos, length);
    }
    lengthsByTime.put(Long.MIN_VALUE, 0);
    for (Read read : reads) {
      if (read.entryCount < lengthsByTime.lowerEntry(read.startNanos).getValue()) {
        violations.add("stale " + read);
      }
    }
    return violations;
  }
}
