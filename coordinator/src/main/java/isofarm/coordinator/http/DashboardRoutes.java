package isofarm.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.coordinator.setup.Role;
import isofarm.report.Content;
import isofarm.report.Dashboard;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Serves the dashboard on every replica. Pages are rendered from the leader's answers, so they are
 * never stale. A browser trades the read token for a cookie that is valid only for these routes.
 */
final class DashboardRoutes {
  private static final String MOUNT = "/dashboard/";
  private static final String COOKIE_NAME = "isofarm_session";
  private static final Duration COOKIE_LIFETIME = Duration.ofDays(30);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_FORM_BYTES = 4096;
  private static final Pattern PAGE_PATH = Pattern.compile(MOUNT + "[\\w./-]*");

  private final Authenticator authenticator;
  private final CoordinatorClient client;
  private final Dashboard dashboard;
  private final AdmissionLimit pages = new AdmissionLimit("dashboard requests", 8, Long.MAX_VALUE);

  DashboardRoutes(Authenticator authenticator, CoordinatorClient client) {
    this.authenticator = authenticator;
    this.client = client;
    this.dashboard = new Dashboard(client.withRetryTimeout(LEADER_TIMEOUT));
  }

  void addRoutes(RoutesConfig routes) {
    routes.get("/", context -> context.redirect(MOUNT));
    for (String path : List.of(MOUNT, MOUNT + "<path>")) {
      routes.get(path, this::servePage);
      routes.post(path, this::logIn);
    }
  }

  private void servePage(Context context) throws Exception {
    addSecurityHeaders(context);
    if (!context.path().startsWith(MOUNT)) {
      context.redirect(MOUNT);
      return;
    }
    if (context.header("Authorization") != null) {
      authenticator.requireRole(context, Set.of(Role.READ));
    } else if (!authenticator.isSessionKey(
        Objects.requireNonNullElse(context.cookie(COOKIE_NAME), ""))) {
      writeLoginForm(context, "");
      return;
    }
    Content content = pages.runAdmitted(0, () -> renderPage(context));
    context.contentType(content.mediaType()).result(content.bytes());
  }

  private Content renderPage(Context context) throws IOException, InterruptedException {
    try {
      return dashboard
          // The route's path parameter would drop a trailing slash.
          .renderPath(context.path().substring(MOUNT.length()))
          .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, "no page " + context.path()));
    } catch (CoordinatorUnavailableException e) {
      context.status(HttpStatus.SERVICE_UNAVAILABLE);
      return Dashboard.renderOutage(String.valueOf(e.getMessage()), client.probeReplicas());
    }
  }

  /** The form posts to the page that showed it, so that a link to a case survives the login. */
  private void logIn(Context context) throws IOException {
    addSecurityHeaders(context);
    String form = new String(RequestBodies.openBody(context, MAX_FORM_BYTES).readAllBytes(), UTF_8);
    if (authenticator.findRole(parseToken(form)).filter(role -> role != Role.WORKER).isEmpty()) {
      writeLoginForm(context, "That is not this cluster's read token.");
      return;
    }
    context.header(
        "Set-Cookie",
        "%s=%s; Path=%s; Max-Age=%d; HttpOnly; SameSite=Lax%s"
            .formatted(
                COOKIE_NAME,
                authenticator.computeSessionKey(),
                MOUNT,
                COOKIE_LIFETIME.toSeconds(),
                context.req().isSecure() ? "; Secure" : ""));
    context.redirect(
        PAGE_PATH.matcher(context.path()).matches() ? context.path() : MOUNT, HttpStatus.SEE_OTHER);
  }

  private static String parseToken(String form) {
    try {
      return java.net.URLDecoder.decode(form.replaceFirst("^token=", ""), UTF_8);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  private static void writeLoginForm(Context context, String message) throws IOException {
    try (InputStream template =
        requireNonNull(DashboardRoutes.class.getResourceAsStream("login.html"))) {
      context.status(HttpStatus.UNAUTHORIZED).contentType("text/html; charset=utf-8");
      context.result(new String(template.readAllBytes(), UTF_8).replace("{{message}}", message));
    }
  }

  private static void addSecurityHeaders(Context context) {
    context.header("X-Content-Type-Options", "nosniff");
    context.header("X-Frame-Options", "DENY");
    context.header("Cache-Control", "no-store");
  }
}
