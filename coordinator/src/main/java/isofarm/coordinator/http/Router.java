package isofarm.coordinator.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import isofarm.api.ApiError;
import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.ErrorCode;
import isofarm.api.LogMark;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.coordinator.leader.ClockConsensus;
import isofarm.coordinator.leader.DecodeBudget;
import isofarm.coordinator.leader.ReplicatedState;
import isofarm.coordinator.leader.Services;
import isofarm.coordinator.setup.Role;
import isofarm.replication.ReplicationException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers routes with their access rule, and writes their replies and errors. */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  private static final String MARK_ATTRIBUTE = "isofarm.mark";
  private static final Pattern EPOCH_MILLIS = Pattern.compile("\\d{1,15}");

  private final RoutesConfig routes;
  private final ReplicatedState state;
  private final ClockConsensus clocks;
  private final DecodeBudget decodeBudget;
  private final Authenticator authenticator;
  private final RequestExecutors executors;
  private final BooleanSupplier isStopping;

  /** Returns a value to send as JSON, a future of such a value, or {@link Written#ALREADY}. */
  interface Action<T> {
    T handleRequest(Context context) throws Exception;
  }

  /** The reply of an action that has written the response itself. */
  enum Written {
    ALREADY
  }

  Router(
      RoutesConfig routes,
      Services services,
      Authenticator authenticator,
      RequestExecutors executors,
      BooleanSupplier isStopping) {
    this.isStopping = isStopping;
    this.routes = routes;
    this.state = services.state();
    this.clocks = services.clocks();
    this.decodeBudget = services.decodeBudget();
    this.authenticator = authenticator;
    this.executors = executors;
    routes.exception(Exception.class, (failure, context) -> writeFailure(context, failure));
    routes.exception(
        io.javalin.http.HttpResponseException.class,
        (failure, context) ->
            writeFailure(
                context,
                new ApiException(
                    ErrorCode.NOT_FOUND, "no route " + context.method() + " " + context.path())));
  }

  /** Adds a route that only the leader answers. The admin token is always permitted. */
  <T> void addLeaderRoute(HandlerType method, String path, Set<Role> roles, Action<T> action) {
    addLocalRoute(
        method,
        path,
        roles,
        context -> {
          long term = requireLeader(context);
          try {
            return action.handleRequest(context);
          } catch (ApiException e) {
            // A deposed leader lacks what its successor has acknowledged.
            if (e.getCode() == ErrorCode.NOT_FOUND) {
              state.confirmTerm(term);
            }
            throw e;
          }
        });
  }

  /**
   * Throws unless this replica leads, and exchanges {@link LogMark}s with the client. A mark can
   * keep campaigns from passing, so only those of the worker and the admin token count.
   */
  long requireLeader(Context context) {
    long term = state.requireLeader();
    if (Authenticator.getRole(context).includesRole(Role.WORKER)) {
      state.getRollbacks().checkMark(LogMark.parseHeader(context.header(LogMark.HEADER)));
      context.attribute(MARK_ATTRIBUTE, true);
    }
    return term;
  }

  /** Adds a route that every replica answers. */
  <T> void addLocalRoute(HandlerType method, String path, Set<Role> roles, Action<T> action) {
    addPublicRoute(
        method,
        path,
        context -> {
          if (authenticator.requireRole(context, roles).includesRole(Role.SUBMIT)) {
            recordClock(context, "admin " + context.ip());
          }
          context.header(CoordinatorClient.MEMBERS_HEADER, state.getMembersHeader());
          return action.handleRequest(context);
        });
  }

  /** Adds a route that every replica answers, and that needs no token. */
  <T> void addPublicRoute(HandlerType method, String path, Action<T> action) {
    String route = method + " " + path;
    Handler handler =
        context -> {
          RequestMetrics.labelRequest(context, route);
          Object reply = decodeBudget.runRequest(() -> action.handleRequest(context));
          if (reply instanceof CompletableFuture<?> future) {
            Executor executor =
                executors.selectExecutor(
                    ServletContextRequest.getServletContextRequest(context.req()));
            context.future(
                () ->
                    future.handleAsync(
                        (value, failure) -> writeOutcome(context, value, failure), executor));
          } else if (reply != Written.ALREADY) {
            writeJson(context, reply);
          }
        };
    routes.addHttpHandler(method, path, handler);
    if (method.equals(HandlerType.GET)) {
      // Without a handler, Javalin answers HEAD with 200.
      routes.head(path, handler);
    }
  }

  /** Runs the blocking part of a frequent request on a thread that may block. */
  <T> CompletableFuture<T> runBlocking(Callable<CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(action)
        .thenComposeAsync(
            unused -> {
              try {
                return decodeBudget.runRequest(action);
              } catch (Exception e) {
                return CompletableFuture.failedFuture(e);
              }
            },
            executors.blocking);
  }

  /** Passes the caller's time, if the request has one, to the {@link ClockConsensus}. */
  void recordClock(Context context, String clockId) {
    String millis = context.header(CoordinatorClient.TIME_HEADER);
    if (millis == null) {
      return;
    }
    if (!EPOCH_MILLIS.matcher(millis).matches()) {
      throw new ApiException(
          ErrorCode.INVALID, CoordinatorClient.TIME_HEADER + " must be milliseconds since 1970");
    }
    clocks.recordReading(clockId, Instant.ofEpochMilli(Long.parseLong(millis)));
  }

  /**
   * Sends and closes {@code content} on the calling thread, so that an admission limit covers it.
   */
  static Written writeStream(Context context, InputStream content) throws IOException {
    try (content) {
      content.transferTo(context.contentType("application/octet-stream").res().getOutputStream());
    }
    return Written.ALREADY;
  }

  /** Sends {@code value} like {@link #writeStream}, without a copy of its JSON in memory. */
  static Written streamJson(Context context, Object value) throws IOException {
    Json.MAPPER
        .writer()
        .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
        .writeValue(context.contentType("application/json").res().getOutputStream(), value);
    return Written.ALREADY;
  }

  private Written writeOutcome(
      Context context, @Nullable Object value, @Nullable Throwable failure) {
    if (failure == null) {
      writeJson(context, requireNonNull(value));
    } else {
      writeFailure(context, failure);
    }
    return Written.ALREADY;
  }

  private void writeJson(Context context, Object value) {
    LogMark mark =
        context.attribute(MARK_ATTRIBUTE) == null ? null : state.getRollbacks().createMark();
    if (mark != null) {
      context.header(LogMark.HEADER, mark.formatHeader());
    }
    try {
      context.contentType("application/json").result(Json.MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeFailure(Context context, Throwable failure) {
    if (isStopping.getAsBoolean() && failure instanceof IllegalStateException) {
      // A long poll ended after the stopping server had recycled its request.
      return;
    }
    if (failure.getCause() != null
        && (failure instanceof CompletionException || failure instanceof UncheckedIOException)) {
      writeFailure(context, failure.getCause());
      return;
    }
    ErrorCode code = classifyFailure(failure);
    if (code == ErrorCode.INTERNAL) {
      LOG.error("{} {} failed", context.method(), context.path(), failure);
    }
    if (code == ErrorCode.OVERLOADED || code == ErrorCode.NOT_LEADER) {
      RequestBodies.discardSmallBody(context);
    }
    if (context.res().isCommitted()) {
      // A body that ended normally would look complete.
      LOG.warn(
          "{} {} failed during its reply: {}",
          context.method(),
          context.path(),
          failure.toString());
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(failure);
    } else {
      context.res().resetBuffer();
      context.res().setContentLengthLong(-1);
      String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      context.status(code.getHttpStatus());
      writeJson(
          context,
          new ApiError(code, message, code == ErrorCode.NOT_LEADER ? state.findLeader() : null));
    }
  }

  private static ErrorCode classifyFailure(Throwable failure) {
    if (failure instanceof ApiException refusal) {
      return refusal.getCode();
    } else if (failure instanceof InvalidInputException) {
      return ErrorCode.INVALID;
    } else if (failure instanceof ReplicationException.NotLeader) {
      return ErrorCode.NOT_LEADER;
    } else if (failure instanceof ReplicationException.DiskFull) {
      return ErrorCode.DISK_FULL;
    }
    return failure instanceof IOException ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL;
  }
}
