/** The stored forms of schedules, histories, findings and cases. See docs/file-formats.md. */
@NullMarked
package isofarm.history.format;

import org.jspecify.annotations.NullMarked;
