/** The HTTP server: authentication, admission limits, routes, metrics and the dashboard. */
@NullMarked
package isofarm.coordinator.http;

import org.jspecify.annotations.NullMarked;
