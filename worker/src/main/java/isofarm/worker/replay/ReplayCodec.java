package isofarm.worker.replay;

import isofarm.base.Json;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.history.format.StepCodec;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.worker.build.SlotBuilds.StoredBuild;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The content of a replay job and of its result. */
public final class ReplayCodec {
  /**
   * A replay job; {@code schedule} is in {@code StepCodec} form, and runs with the settings of
   * {@code recordedTarget}.
   *
   * @param storedBuild null for the build of the job's campaign
   */
  public record Request(
      byte[] schedule,
      ReplayMode mode,
      @Nullable TargetSpec recordedTarget,
      @Nullable StoredBuild storedBuild) {
    public List<Step> decodeSchedule() {
      return StepCodec.decodeSteps(schedule);
    }
  }

  /** A result whose steps are in {@code StepCodec} form, and not in {@code replay}. */
  private record Result(byte[] steps, Replay replay) {}

  private ReplayCodec() {}

  static byte[] encodeRequest(
      List<Step> schedule,
      ReplayMode mode,
      @Nullable TargetSpec recordedTarget,
      @Nullable StoredBuild storedBuild) {
    return writeJson(
        new Request(StepCodec.encodeSteps(schedule), mode, recordedTarget, storedBuild));
  }

  public static Request decodeRequest(byte[] content) {
    return readJson(new ByteArrayInputStream(content), Request.class);
  }

  /** Compresses the result, which passes through the leader, and can have megabytes. */
  public static byte[] encodeReplay(Replay replay) {
    Result result = new Result(StepCodec.encodeSteps(replay.steps()), replay.withSteps(List.of()));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try {
      Json.MAPPER.writeValue(new DeflaterOutputStream(bytes, deflater), result);
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
  }

  public static Replay decodeReplay(byte[] content) {
    Result result =
        readJson(new InflaterInputStream(new ByteArrayInputStream(content)), Result.class);
    return result.replay().withSteps(StepCodec.decodeSteps(result.steps()));
  }

  private static byte[] writeJson(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T readJson(InputStream content, Class<T> type) {
    try {
      return Json.MAPPER.readValue(content, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
