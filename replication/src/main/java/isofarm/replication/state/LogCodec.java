package isofarm.replication.state;

import isofarm.replication.gate.LogPosition;
import isofarm.replication.state.LogCommand.AdvanceEpoch;
import isofarm.replication.state.LogCommand.Barrier;
import isofarm.replication.state.LogCommand.Invoke;
import isofarm.replication.state.LogCommand.RecordForcedStart;
import isofarm.replication.state.LogCommand.RegisterNonce;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The binary format of a batch of commands. */
public final class LogCodec {
  private static final int FORMAT_VERSION = 1;
  private static final int INVOKE = 0;
  private static final int INVOKE_WITH_RECEIPTS = 1;
  private static final int REGISTER_NONCE = 2;
  private static final int ADVANCE_EPOCH = 3;
  private static final int BARRIER = 4;
  private static final int RECORD_FORCED_START = 5;

  private LogCodec() {}

  public static void writeBatch(List<? extends LogCommand> commands, OutputStream stream)
      throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.writeByte(FORMAT_VERSION);
    output.writeInt(commands.size());
    for (LogCommand command : commands) {
      writeCommand(command, output);
    }
  }

  public static List<LogCommand> readBatch(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("log entry has format " + version + "; expected " + FORMAT_VERSION);
    }
    List<LogCommand> commands = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      commands.add(readCommand(input));
    }
    return commands;
  }

  /** Reads a batch, and returns its forced cold starts. */
  public static List<RecordForcedStart> readForcedStarts(InputStream stream) throws IOException {
    return readBatch(stream).stream()
        .filter(RecordForcedStart.class::isInstance)
        .map(RecordForcedStart.class::cast)
        .toList();
  }

  static void writeNonces(Map<String, Long> noncesById, DataOutput output) throws IOException {
    output.writeInt(noncesById.size());
    for (Map.Entry<String, Long> entry : noncesById.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  static Map<String, Long> readNonces(DataInput input) throws IOException {
    Map<String, Long> noncesById = new TreeMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      noncesById.put(input.readUTF(), input.readLong());
    }
    return noncesById;
  }

  private static void writeCommand(LogCommand command, DataOutput output) throws IOException {
    if (command instanceof Invoke invoke) {
      Receipts receipts = invoke.receipts();
      output.writeByte(receipts == null ? INVOKE : INVOKE_WITH_RECEIPTS);
      output.writeInt(invoke.payload().length);
      output.write(invoke.payload());
      if (receipts != null) {
        writeNonces(receipts.noncesById(), output);
        output.writeInt(receipts.requiredCount());
        output.writeLong(receipts.epoch());
      }
    } else if (command instanceof RegisterNonce register) {
      output.writeByte(REGISTER_NONCE);
      output.writeUTF(register.replicaId());
      output.writeLong(register.expectedNonce());
      output.writeLong(register.nonce());
    } else if (command instanceof RecordForcedStart start) {
      output.writeByte(RECORD_FORCED_START);
      output.writeLong(start.nonce());
      output.writeLong(start.term());
      output.writeLong(start.lastEntry().term());
      output.writeLong(start.lastEntry().index());
    } else {
      output.writeByte(command instanceof AdvanceEpoch ? ADVANCE_EPOCH : BARRIER);
    }
  }

  private static LogCommand readCommand(DataInput input) throws IOException {
    int type = input.readByte();
    return switch (type) {
      case INVOKE -> new Invoke(readPayload(input), null);
      case INVOKE_WITH_RECEIPTS ->
          new Invoke(
              readPayload(input),
              new Receipts(readNonces(input), input.readInt(), input.readLong()));
      case REGISTER_NONCE -> new RegisterNonce(input.readUTF(), input.readLong(), input.readLong());
      case ADVANCE_EPOCH -> new AdvanceEpoch();
      case BARRIER -> new Barrier();
      case RECORD_FORCED_START ->
          new RecordForcedStart(
              input.readLong(),
              input.readLong(),
              new LogPosition(input.readLong(), input.readLong()));
      default -> throw new IOException("log entry has unknown command type " + type);
    };
  }

  private static byte[] readPayload(DataInput input) throws IOException {
    byte[] payload = new byte[input.readInt()];
    input.readFully(payload);
    return payload;
  }
}
