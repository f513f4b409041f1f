/**
 * The content that every output format shares: tables of unescaped text, which the terminal,
 * Markdown and HTML renderers each escape in their own way.
 */
@NullMarked
package isofarm.report.table;

import org.jspecify.annotations.NullMarked;
