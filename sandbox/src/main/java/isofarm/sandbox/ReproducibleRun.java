package isofarm.sandbox;

import isofarm.sandbox.spin.YieldPoint;
import java.util.Set;

/**
 * A run in which nothing depended on real time.
 *
 * @param yieldPoints the given and the learned ones, which a repetition needs
 */
public record ReproducibleRun<T>(T value, long traceHash, Set<YieldPoint> yieldPoints) {}
