package isofarm.coordinator.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.javalin.http.Context;
import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.ErrorCode;
import isofarm.base.Json;
import isofarm.coordinator.leader.DecodeBudget;
import isofarm.history.step.Step;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads request bodies within their limits, and refuses missing fields. */
final class RequestBodies {
  private static final Logger LOG = LoggerFactory.getLogger(RequestBodies.class);

  /** The limit for bodies that hold no schedule. */
  static final long MAX_SMALL_BYTES = 1 << 20;

  private static final ClassValue<List<Component>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .filter(component -> !component.getType().isPrimitive())
              .map(Component::fromReflection)
              .toList();
        }
      };

  /** A record component that can be null. Reflection would parse its annotations at each call. */
  private record Component(String name, Method accessor, boolean isNullable) {
    static Component fromReflection(RecordComponent component) {
      Method accessor = component.getAccessor();
      // This skips the access check of each call.
      accessor.setAccessible(true);
      return new Component(
          component.getName(),
          accessor,
          component.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }
  }

  private RequestBodies() {}

  static long getLength(Context context) {
    return context.req().getContentLengthLong();
  }

  static InputStream openBody(Context context, long maxByteCount) throws IOException {
    if (getLength(context) < 0) {
      throw new ApiException(ErrorCode.INVALID, "the request needs a Content-Length header");
    }
    ApiLimits.requireWithinLimit(getLength(context), maxByteCount);
    return context.req().getInputStream();
  }

  /**
   * Reads the rest of a refused request. The server closes a connection with an unread body, so
   * each retry would cost an overloaded leader a TLS handshake, and the client could miss the
   * refusal.
   */
  static void discardSmallBody(Context context) {
    if (getLength(context) > 0 && getLength(context) <= MAX_SMALL_BYTES) {
      try {
        context.req().getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        LOG.debug("cannot read the body of a refused request", e);
      }
    }
  }

  static <T> T readSmallJson(Context context, Class<T> type) throws IOException {
    return readJson(context, type, MAX_SMALL_BYTES);
  }

  static <T> T readLargeJson(Context context, Class<T> type) throws IOException {
    return readJson(context, type, ApiLimits.MAX_JSON_BYTES);
  }

  private static <T> T readJson(Context context, Class<T> type, long maxByteCount)
      throws IOException {
    try (InputStream body = DecodeBudget.meterJson(openBody(context, maxByteCount))) {
      T value =
          Json.INPUT_MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readValue(body);
      requireComplete(value, "body");
      return value;
    } catch (JsonProcessingException e) {
      // Jackson wraps a failure of the connection, which the client must be free to retry.
      if (e.getCause() instanceof IOException cause
          && !(cause instanceof JsonProcessingException)) {
        throw cause;
      }
      throw new ApiException(ErrorCode.INVALID, "malformed request: " + e.getOriginalMessage());
    }
  }

  /** Throws if {@code value} has a null element, or a null component that is not nullable. */
  private static void requireComplete(@Nullable Object value, String name) {
    if (value == null) {
      throw new ApiException(
          ErrorCode.INVALID, "malformed request: " + name + " is missing or null");
    }
    if (value instanceof Collection<?> elements) {
      elements.forEach(element -> requireComplete(element, name));
    } else if (value instanceof Object[] elements) {
      requireComplete(Arrays.asList(elements), name);
    } else if (value instanceof Map<?, ?> entries) {
      requireComplete(entries.values(), name);
    } else if (value instanceof Record && !(value instanceof Step)) {
      for (Component component : COMPONENTS.get(value.getClass())) {
        Object child = readComponent(value, component);
        if (child != null || !component.isNullable) {
          requireComplete(child, component.name);
        }
      }
    }
  }

  private static @Nullable Object readComponent(Object owner, Component component) {
    try {
      return component.accessor.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a wire record is not public: " + owner.getClass(), e);
    }
  }
}
