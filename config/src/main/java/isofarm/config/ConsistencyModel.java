package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A model that a history is checked against. */
public enum ConsistencyModel {
  READ_COMMITTED,
  MONOTONIC_ATOMIC_VIEW,
  READ_ATOMIC,
  REPEATABLE_READ,
  SNAPSHOT_ISOLATION,
  SERIALIZABLE,
  STRONG_SESSION_SNAPSHOT_ISOLATION,
  STRONG_SESSION_SERIALIZABLE,
  STRONG_SNAPSHOT_ISOLATION,
  STRICT_SERIALIZABLE;

  /**
   * All models, in the order in which an anomaly is attributed to them. Snapshot isolation precedes
   * the less common models, which get an anomaly only in their own check.
   */
  public static final List<ConsistencyModel> ATTRIBUTION_ORDER =
      Stream.concat(Stream.of(READ_COMMITTED, SNAPSHOT_ISOLATION), Stream.of(values()))
          .distinct()
          .toList();

  @JsonCreator
  public static ConsistencyModel parseName(String name) {
    return EnumNames.parseName(ConsistencyModel.class, "model", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }

  /** Returns whether every history that satisfies this model satisfies {@code other}. */
  public boolean implies(ConsistencyModel other) {
    return this == other
        || switch (this) {
          case READ_COMMITTED -> false;
          case MONOTONIC_ATOMIC_VIEW, REPEATABLE_READ -> other == READ_COMMITTED;
          case READ_ATOMIC -> MONOTONIC_ATOMIC_VIEW.implies(other);
          case SNAPSHOT_ISOLATION -> READ_ATOMIC.implies(other);
          case SERIALIZABLE -> other == REPEATABLE_READ || SNAPSHOT_ISOLATION.implies(other);
          case STRONG_SESSION_SNAPSHOT_ISOLATION -> SNAPSHOT_ISOLATION.implies(other);
          case STRONG_SESSION_SERIALIZABLE ->
              other == STRONG_SESSION_SNAPSHOT_ISOLATION || SERIALIZABLE.implies(other);
          case STRONG_SNAPSHOT_ISOLATION -> STRONG_SESSION_SNAPSHOT_ISOLATION.implies(other);
          case STRICT_SERIALIZABLE -> true;
        };
  }

  public boolean promisesOnlyAtomicVisibility() {
    return this == MONOTONIC_ATOMIC_VIEW || this == READ_ATOMIC;
  }

  /** Returns the strongest model that both this one and {@code other} imply. */
  public ConsistencyModel findCommonModel(ConsistencyModel other) {
    return Stream.of(values())
        .filter(model -> implies(model) && other.implies(model))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Returns the members of {@code models} that no other member implies. */
  public static List<ConsistencyModel> listStrongest(Set<ConsistencyModel> models) {
    return models.stream()
        .filter(model -> models.stream().noneMatch(other -> other != model && other.implies(model)))
        .sorted()
        .toList();
  }
}
