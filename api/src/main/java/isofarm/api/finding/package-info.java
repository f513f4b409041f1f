/** Offering and uploading findings, and saving the progress of shrinking. */
@NullMarked
package isofarm.api.finding;

import org.jspecify.annotations.NullMarked;
