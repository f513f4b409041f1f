package isofarm.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/**
 * One file of a report, rendered on demand.
 *
 * @param version equal for two renderings only if their contents are equal
 */
record ReportFile(String path, Object version, Renderer<byte[]> renderer) {
  /** Produces content, usually after querying the coordinator. */
  interface Renderer<T> {
    T renderContent() throws IOException, InterruptedException;
  }

  static ReportFile ofText(String path, Object version, Renderer<String> renderer) {
    return new ReportFile(path, version, () -> renderer.renderContent().getBytes(UTF_8));
  }
}
