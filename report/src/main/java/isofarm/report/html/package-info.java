/**
 * Server-rendered pages with no outside resources. The templates in src/main/jte are compiled at
 * build time.
 */
@NullMarked
package isofarm.report.html;

import org.jspecify.annotations.NullMarked;
