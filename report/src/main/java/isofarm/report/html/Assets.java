package isofarm.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.report.table.Resources;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/** The style sheet and the script that every page embeds. */
public final class Assets {
  private static final String SCRIPT =
      Resources.readText(Assets.class, "page.js") + Resources.readText(Assets.class, "live.js");

  public static final String SCRIPT_ELEMENT = "<script>" + SCRIPT + "</script>";
  public static final String STYLE_ELEMENT =
      "<style>" + Resources.readText(Assets.class, "page.css") + "</style>";

  /** Forbids every outside resource, and every script but the embedded one. */
  public static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; base-uri 'none'; form-action 'self'; connect-src 'self'; img-src data:;"
          + " style-src 'unsafe-inline'; script-src 'sha256-"
          + hashScript()
          + "'";

  private Assets() {}

  private static String hashScript() {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(SCRIPT.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
