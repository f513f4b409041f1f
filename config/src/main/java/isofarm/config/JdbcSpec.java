package isofarm.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@code protocol: jdbc} target.
 *
 * @param driver the jars of the driver
 * @param url the JDBC URL with its placeholders
 * @param statements the templates that replace the defaults, by name
 * @param abortErrors a regular expression for further errors that mean a conflict
 */
public record JdbcSpec(
    List<String> driver,
    String url,
    Map<String, String> statements,
    @Nullable String abortErrors) {}
