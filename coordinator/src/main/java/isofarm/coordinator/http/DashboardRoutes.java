package isofarm.coordinator.http;

import static java.util.Objects.requireNonNullElse;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.coordinator.setup.Role;
import isofarm.report.Content;
import isofarm.report.Dashboard;
import isofarm.report.html.PageMode;
import isofarm.report.html.Pages;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves the dashboard on every replica, from the leader's answers. A browser trades a token for a
 * cookie that is valid only for these routes. Each form posts to the page that shows it, so that a
 * link to a case survives the login.
 */
final class DashboardRoutes {
  private static final String COOKIE_NAME = "isofarm_session";

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);
  private static final Pattern PAGE_PATH = Pattern.compile("|.*(/|\\.html)");
  private static final Pattern GROUP_PAGE = Pattern.compile(".*/groups/(\\w+)\\.html");

  private final Authenticator authenticator;
  private final CoordinatorClient client;
  private final Dashboard dashboard;
  private final AdmissionLimit requests = new AdmissionLimit("page requests", 48, Long.MAX_VALUE);
  private final Semaphore renderPermits = new Semaphore(8, /* fair= */ true);

  /** A download can decode a whole history, outside the budget of the API. */
  private final Semaphore downloadPermits = new Semaphore(1, /* fair= */ true);

  DashboardRoutes(Authenticator authenticator, CoordinatorClient client) {
    this.authenticator = authenticator;
    this.client = client.withRetryTimeout(LEADER_TIMEOUT);
    this.dashboard = new Dashboard(this.client);
  }

  void addRoutes(RoutesConfig routes) {
    routes.get("/", context -> context.redirect(Dashboard.MOUNT));
    for (String path : List.of(Dashboard.MOUNT, Dashboard.MOUNT + "<path>")) {
      Handler pageHandler = context -> handleRequest(context, this::servePage, PageMode.READ_ONLY);
      routes.get(path, pageHandler);
      routes.head(path, pageHandler);
      // The page of a refused edit must not update itself, which would remove the message.
      routes.post(path, context -> handleRequest(context, this::admitForm, PageMode.STATIC));
    }
  }

  private void handleRequest(Context context, Handler handler, PageMode errorMode)
      throws Exception {
    context.header("X-Content-Type-Options", "nosniff");
    context.header("X-Frame-Options", "DENY");
    context.header("Cache-Control", "no-store");
    Pages pages = new Pages(errorMode);
    try {
      handler.handle(context);
    } catch (CoordinatorUnavailableException e) {
      context.status(HttpStatus.SERVICE_UNAVAILABLE);
      context.html(
          pages.renderError(
              String.valueOf(e.getMessage()), Dashboard.MOUNT, client.probeReplicas()));
    } catch (ApiException e) {
      context.status(e.getCode().getHttpStatus());
      context.html(pages.renderError(String.valueOf(e.getMessage()), Dashboard.MOUNT, List.of()));
    }
  }

  private void servePage(Context context) throws Exception {
    if (!context.path().startsWith(Dashboard.MOUNT)) {
      context.redirect(Dashboard.MOUNT);
      return;
    }
    if (context.header("Authorization") != null) {
      authenticator.requireRole(context, Set.of(Role.READ));
    } else if (!requests.runAdmitted(0, () -> isLoggedIn(context))) {
      context.status(HttpStatus.UNAUTHORIZED).html(Pages.renderLogin(""));
      return;
    }
    Dashboard.Response response = requests.runAdmitted(0, () -> renderPage(context));
    if (response instanceof Content content) {
      context.contentType(content.mediaType()).result(content.bytes());
    } else if (response instanceof Dashboard.Redirect redirect) {
      context.redirect(Dashboard.MOUNT + redirect.path());
    }
  }

  private Dashboard.Response renderPage(Context context) throws IOException, InterruptedException {
    // The route's path parameter would drop a trailing slash.
    String path = context.path().substring(Dashboard.MOUNT.length());
    Semaphore permits = PAGE_PATH.matcher(path).matches() ? renderPermits : downloadPermits;
    permits.acquire();
    try {
      return dashboard.renderPath(
          path, new Pages(mayEditGroups(context) ? PageMode.EDITABLE : PageMode.READ_ONLY));
    } finally {
      permits.release();
    }
  }

  /** A thread waits for a large body, so only a session that can edit a note may send one. */
  private void admitForm(Context context) throws Exception {
    long byteCount = RequestBodies.getLength(context);
    ApiLimits.requireWithinLimit(byteCount, DashboardForm.MAX_BYTE_COUNT);
    if (byteCount > SmallBodyHandler.MAX_BYTE_COUNT && !mayEditGroups(context)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "a form of " + byteCount + " bytes needs a login with the triage token");
    }
    requests.runAdmitted(
        0,
        () -> {
          acceptForm(context);
          return Router.Written.ALREADY;
        });
  }

  private void acceptForm(Context context) throws IOException, InterruptedException {
    DashboardForm form = DashboardForm.readForm(context);
    if (form.getField("command").isEmpty()) {
      logIn(context, form.getField("token"));
      return;
    }
    // SameSite admits other ports and subdomains. No page can set this header, and browsers send
    // it over HTTPS and on loopback, which are the only ways to reach a replica.
    if (!"same-origin".equals(context.header("Sec-Fetch-Site"))) {
      throw new ApiException(ErrorCode.FORBIDDEN, "the form was not sent by a dashboard page");
    }
    if (form.getField("command").equals("logout")) {
      logOut(context);
    } else {
      editGroup(context, form);
    }
  }

  private void logOut(Context context) throws InterruptedException {
    Optional<DashboardSession> session = parseSession(context);
    setCookie(context, "", Duration.ZERO);
    try {
      if (session.isPresent()) {
        client.endSession(session.get().id());
      }
      reloadPage(context);
    } catch (CoordinatorUnavailableException e) {
      context.status(HttpStatus.SERVICE_UNAVAILABLE);
      context.html(
          Pages.renderLogin(
              "This browser is logged out. The cluster has no leader to record that, so a copy of"
                  + " the session's cookie would stay valid until it expires."));
    }
  }

  private void logIn(Context context, String token) {
    Optional<Role> role =
        authenticator.findRole(token).filter(each -> each.includesRole(Role.READ));
    if (role.isPresent()) {
      setCookie(
          context,
          DashboardSession.createCookie(authenticator, role.get()),
          DashboardSession.LIFETIME);
      reloadPage(context);
    } else {
      context.status(HttpStatus.UNAUTHORIZED);
      context.html(Pages.renderLogin("That is not this cluster's read or triage token."));
    }
  }

  private void editGroup(Context context, DashboardForm form) throws InterruptedException {
    Matcher page = GROUP_PAGE.matcher(context.path());
    if (!page.matches() || !mayEditGroups(context) || !isLoggedIn(context)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN, "an edit needs a group's page and a login with the triage token");
    }
    String resultId = client.editGroup(page.group(1), form.parseEdit());
    context.redirect(resultId + ".html", HttpStatus.SEE_OTHER);
  }

  private boolean mayEditGroups(Context context) {
    return parseSession(context)
        .filter(session -> session.role().includesRole(Role.TRIAGE))
        .isPresent();
  }

  private boolean isLoggedIn(Context context) throws InterruptedException {
    Optional<DashboardSession> session = parseSession(context);
    return session.isPresent() && !client.hasSessionEnded(session.get().id());
  }

  private Optional<DashboardSession> parseSession(Context context) {
    return DashboardSession.parseCookie(
        authenticator, requireNonNullElse(context.cookie(COOKIE_NAME), ""));
  }

  private static void setCookie(Context context, String value, Duration lifetime) {
    context.header(
        "Set-Cookie",
        "%s=%s; Path=%s; Max-Age=%d; HttpOnly; SameSite=Lax%s"
            .formatted(
                COOKIE_NAME,
                value,
                Dashboard.MOUNT,
                lifetime.toSeconds(),
                context.req().isSecure() ? "; Secure" : ""));
  }

  private static void reloadPage(Context context) {
    context.redirect(context.path(), HttpStatus.SEE_OTHER);
  }
}
