package isofarm.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.base.InvalidInputException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A campaign file with its defaults applied.
 *
 * @param duration the bound on fuzzing
 * @param drainTimeout the bound on confirming and shrinking after fuzzing ends
 * @param deadline when the report is due; fuzzing ends early enough for shrinking to finish
 * @param webhook a URL that is notified of each new group
 * @param baseline the build to compare with; null selects that of the previous campaign
 * @param coreTime the slot time of fuzzing that exit code 0 requires; null derives it from {@code
 *     duration}
 * @param seedCount if not null, fuzzing ends after this many seeds, and {@code duration} bounds
 *     each run
 * @param priority the weight of its share of the slots against other campaigns
 */
public record Campaign(
    String name,
    TargetSpec target,
    IsolationLevel isolation,
    ConsistencyModel model,
    SearchSettings search,
    Duration duration,
    Duration drainTimeout,
    @Nullable Instant deadline,
    @Nullable String webhook,
    @Nullable TargetSpec baseline,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration coreTime,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer seedCount,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = DefaultPriority.class)
        int priority) {
  public static final int DEFAULT_PRIORITY = 1;
  public static final int MAX_PRIORITY = 1_000_000;
  public static final Duration DEFAULT_DURATION = Duration.ofMinutes(10);
  public static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(10);

  /** The features that isofarm also uses outside workloads, in replays and reductions. */
  private static final List<String> DRIVER_FEATURES =
      List.of("waits", "batch", "reset", "maintain");

  /** Omits the default from the JSON form, which therefore stays that of earlier versions. */
  static final class DefaultPriority {
    @Override
    public boolean equals(@Nullable Object value) {
      return value instanceof Integer number && number == DEFAULT_PRIORITY;
    }

    @Override
    public int hashCode() {
      return DEFAULT_PRIORITY;
    }
  }

  public Campaign {
    target =
        target.withDisabledFeatures(
            search.disabledFeatures().stream().filter(DRIVER_FEATURES::contains).toList());
    // The JSON form omits the default.
    priority = priority == 0 ? DEFAULT_PRIORITY : priority;
    if (priority < 0 || priority > MAX_PRIORITY) {
      throw new InvalidInputException(
          "expected a priority from 1 to " + MAX_PRIORITY + ", got " + priority);
    }
  }

  /** Returns a campaign with default settings. */
  public static Campaign forTarget(
      String name, TargetSpec target, IsolationLevel isolation, ConsistencyModel model) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        SearchSettings.DEFAULT,
        DEFAULT_DURATION,
        DEFAULT_DRAIN_TIMEOUT,
        null,
        null,
        null,
        null,
        null,
        DEFAULT_PRIORITY);
  }

  /** Returns a URL that the HTTP client accepts. It is often a secret, so no error quotes it. */
  public static String parseWebhook(String text) {
    try {
      return HttpRequest.newBuilder(URI.create(text.strip())).build().uri().toString();
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "expected an http or https webhook URL with a valid host name, and with special"
              + " characters percent-encoded");
    }
  }

  /**
   * Returns whether the duration, counted from {@code startTime}, reaches the deadline, as the
   * default does. That default differs between two reads of one file.
   */
  public boolean fuzzesUntilDeadline(Instant startTime) {
    return deadline != null && startTime.plus(duration).plus(CLOCK_TOLERANCE).isAfter(deadline);
  }

  /**
   * Returns whether {@code other} searches the same target in the same way, whatever its time
   * limits and its priority.
   */
  public boolean hasSameSubject(Campaign other) {
    return equals(
        new Campaign(
            other.name,
            other.target,
            other.isolation,
            other.model,
            other.search,
            duration,
            drainTimeout,
            deadline,
            webhook,
            other.baseline,
            other.coreTime,
            other.seedCount,
            priority));
  }

  public Campaign withTarget(TargetSpec newTarget) {
    return new Campaign(
        name,
        newTarget,
        isolation,
        model,
        search,
        duration,
        drainTimeout,
        deadline,
        webhook,
        baseline,
        coreTime,
        seedCount,
        priority);
  }

  public Campaign withSearch(SearchSettings newSearch) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        newSearch,
        duration,
        drainTimeout,
        deadline,
        webhook,
        baseline,
        coreTime,
        seedCount,
        priority);
  }

  public Campaign withDuration(Duration newDuration) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        search,
        newDuration,
        drainTimeout,
        deadline,
        webhook,
        baseline,
        coreTime,
        seedCount,
        priority);
  }

  public Campaign withWebhook(@Nullable String newWebhook) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        search,
        duration,
        drainTimeout,
        deadline,
        newWebhook,
        baseline,
        coreTime,
        seedCount,
        priority);
  }

  public Campaign withBaseline(@Nullable TargetSpec newBaseline) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        search,
        duration,
        drainTimeout,
        deadline,
        webhook,
        newBaseline,
        coreTime,
        seedCount,
        priority);
  }

  public Campaign withFloor(@Nullable Duration newCoreTime, @Nullable Integer newSeedCount) {
    return new Campaign(
        name,
        target,
        isolation,
        model,
        search,
        duration,
        drainTimeout,
        deadline,
        webhook,
        baseline,
        newCoreTime,
        newSeedCount,
        priority);
  }

  public Campaign withNameAndPriority(String newName, int newPriority) {
    return new Campaign(
        newName,
        target,
        isolation,
        model,
        search,
        duration,
        drainTimeout,
        deadline,
        webhook,
        baseline,
        coreTime,
        seedCount,
        newPriority);
  }
}
