package isofarm.history.format;

import isofarm.base.DurableFiles;
import isofarm.base.InputFiles;
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The compressed binary form of a finding. Equal findings have equal bytes. */
public final class FindingFormat {
  private static final String KIND = "isofarm finding";
  private static final byte[] ZSTD_MAGIC = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd};

  private FindingFormat() {}

  public static byte[] encodeFinding(Finding finding) {
    return BinaryWriter.writeFrame(
        KIND,
        FormatVersion.chooseVersion(finding.origin(), finding.counterexample()),
        writer -> {
          writer.writeString(Json.MAPPER.writeValueAsString(finding.origin()));
          writer.writeString(Json.MAPPER.writeValueAsString(finding.counterexample().failure()));
          StepCodec.writeSteps(writer, finding.counterexample().steps());
        });
  }

  /** Decodes {@code bytes}, or throws {@link isofarm.base.InvalidInputException}. */
  public static Finding decodeFinding(byte[] bytes) {
    return decodeFinding(bytes, byteCount -> {});
  }

  /**
   * Also passes the size of each allocation to {@code heapCharge}, which may throw to end the
   * decoding.
   */
  public static Finding decodeFinding(byte[] bytes, LongConsumer heapCharge) {
    return BinaryReader.readFrame(
        KIND,
        bytes,
        heapCharge,
        reader -> {
          RunOrigin origin = Json.MAPPER.readValue(reader.readJson(), RunOrigin.class);
          Failure failure = Json.MAPPER.readValue(reader.readJson(), Failure.class);
          return new Finding(origin, new Counterexample(StepCodec.readSteps(reader), failure));
        });
  }

  /** Returns whether a file that starts with {@code prefix} is a finding and not JSON or EDN. */
  public static boolean hasFindingMagic(byte[] prefix) {
    return Arrays.equals(Arrays.copyOf(prefix, ZSTD_MAGIC.length), ZSTD_MAGIC);
  }

  /** Replaces {@code file} atomically. */
  public static void writeFinding(Path file, Finding finding) throws IOException {
    DurableFiles.writeAtomically(file, encodeFinding(finding));
  }

  /** Reads a finding file, or the origin and counterexample of a case file. */
  public static Finding readFinding(Path file) {
    return InputFiles.readFile(
        file,
        () -> {
          byte[] content = Files.readAllBytes(file);
          if (hasFindingMagic(content)) {
            return decodeFinding(content);
          }
          Case source = CaseFormat.decodeCase(content);
          return new Finding(source.origin(), source.counterexample());
        });
  }
}
