package isofarm.target.sandbox;

import isofarm.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each node of a sandboxed instance runs.
 *
 * @param words the command line with its placeholders
 * @param environment variables besides {@code target.env}
 * @param template the host's directory with which each data directory starts; null if that is empty
 * @param files by guest path under {@link Sandbox#DATA_ROOT}, the text of further files
 */
public record SandboxCommand(
    List<String> words,
    Map<String, String> environment,
    @Nullable Path template,
    Map<Path, String> files) {}
