package isofarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.finding.ScheduleSize;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.Secrets;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunParameters;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record of a client's requests and replies as JSON lines; benchmarks/README.md describes them.
 * Histories and schedules appear as digests, and tokens never appear. Each line is one unbuffered
 * write, so the record survives SIGKILL. Thread-safe.
 *
 * <p>Off by default, because the file grows without a limit. Turn it on to check a cluster against
 * its guarantees (journal/fault-check.md).
 */
public final class TrafficLog implements Closeable {
  /** Records nothing. */
  public static final TrafficLog DISABLED = new TrafficLog(null);

  private static final Logger LOGGER = LoggerFactory.getLogger(TrafficLog.class);

  private final @Nullable OutputStream output;
  private final AtomicLong callCount = new AtomicLong();

  private record Line(
      String event,
      long timeMicros,
      @Nullable Long call,
      @Nullable String route,
      @Nullable URI endpoint,
      @Nullable Object body) {}

  private record SightingBody(
      String campaignId, long seed, String fingerprintKey, long sightedMicros) {}

  private record BytesDigest(int byteCount, String sha256) {}

  private record ScheduleDigest(ScheduleSize size, String anomaly, String sha256) {}

  @JsonIgnoreType
  private interface Omitted {}

  /** Holds the mapper, so that a disabled log does not create it. */
  private static final class Digests {
    static final ObjectMapper MAPPER =
        Json.MAPPER
            .copy()
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .addMixIn(RunParameters.class, Omitted.class)
            .addMixIn(RunFeedback.class, Omitted.class)
            .registerModule(
                new SimpleModule()
                    .addSerializer(Campaign.class, createSerializer(Digests::hideSecrets))
                    .addSerializer(byte[].class, createSerializer(Digests::digestBytes))
                    .addSerializer(
                        Counterexample.class, createSerializer(Digests::digestSchedule)));

    private static JsonNode hideSecrets(Campaign campaign) {
      return Json.MAPPER.valueToTree(Secrets.hideCampaignSecrets(campaign).withWebhook(null));
    }

    private static BytesDigest digestBytes(byte[] bytes) {
      return new BytesDigest(bytes.length, DigestUtils.sha256Hex(bytes));
    }

    private static ScheduleDigest digestSchedule(Counterexample schedule) {
      return new ScheduleDigest(
          ScheduleSize.measureSchedule(schedule),
          schedule.failure().anomaly(),
          DigestUtils.sha256Hex(Json.MAPPER.valueToTree(schedule.steps()).toString()));
    }

    private static <T> JsonSerializer<T> createSerializer(Function<T, Object> replacement) {
      return new JsonSerializer<>() {
        @Override
        public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
            throws IOException {
          provider.defaultSerializeValue(replacement.apply(value), generator);
        }
      };
    }
  }

  private TrafficLog(@Nullable OutputStream output) {
    this.output = output;
  }

  /** Appends to {@code file}, beginning with a {@code start} line. */
  public static TrafficLog openLog(Path file) throws IOException {
    // Unlike a channel, a FileOutputStream stays open when a writing thread is interrupted.
    TrafficLog log;
    try {
      log = new TrafficLog(new FileOutputStream(file.toFile(), true));
    } catch (FileNotFoundException e) {
      throw new InvalidInputException("cannot open the traffic log " + e.getMessage(), e);
    }
    log.writeLine("start", null, null, null, Map.of("pid", ProcessHandle.current().pid()));
    return log;
  }

  /** Records that a worker is about to offer a sighting, or to spool it. */
  public void recordSighting(
      String campaignId, long seed, String fingerprintKey, Instant sightedAt) {
    SightingBody body =
        new SightingBody(
            QualifiedIds.removeUids(campaignId), seed, fingerprintKey, convertToMicros(sightedAt));
    writeLine("sighting", null, null, null, body);
  }

  /** Returns the number by which the call's later lines refer to it. */
  long recordRequest(Call call) {
    long number = callCount.incrementAndGet();
    writeLine(
        "request",
        number,
        call.method() + " " + QualifiedIds.removeUids(call.path()),
        null,
        call.content());
    return number;
  }

  void recordReply(long callNumber, URI endpoint, @Nullable Object reply) {
    writeLine("reply", callNumber, null, endpoint, reply);
  }

  /** Records one failed attempt of a call. */
  void recordError(long callNumber, URI endpoint, ApiError error) {
    writeLine("error", callNumber, null, endpoint, error);
  }

  private void writeLine(
      String event,
      @Nullable Long call,
      @Nullable String route,
      @Nullable URI endpoint,
      @Nullable Object body) {
    if (output == null) {
      return;
    }
    Line line = new Line(event, convertToMicros(Instant.now()), call, route, endpoint, body);
    try {
      output.write((Digests.MAPPER.writeValueAsString(line) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      LOGGER.warn("cannot write the traffic log: {}", e.toString());
    }
  }

  private static long convertToMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }
}
