/**
 * Initializes a template data directory once, and starts each SQL server on a copy of it.
 *
 * <p>The sibling directories {@code bin}, {@code sbin} and {@code scripts} are searched too. With
 * {@code bundle}, {@code bin_dir} names a directory in your own build.
 *
 * <p>Each worker initializes a template directory once and copies it for every fresh instance.
 * Instances listen on 127.0.0.1, skip {@code fsync} unless a disk fault is listed, have small
 * buffers, and run without autovacuum or background statistics; {@code settings} override these
 * options. PostgreSQL and MySQL accept 100 and 151 connections by default, and runs use fewer
 * {@code sessions} than that unless you set {@code max_connections}.
 *
 * <p>The superuser {@code isofarm} has a random password. After {@code replay --keep-data DIR} it
 * is in the file {@code account-*} next to the data directories. As root, isofarm runs servers as
 * user 65534 ({@code nobody}) through {@code setpriv}. If that user cannot reach the programs or
 * the data, as under {@code /root}, the server also gets {@code CAP_DAC_READ_SEARCH}, or {@code
 * CAP_DAC_OVERRIDE} where the former is unavailable.
 */
@NullMarked
package isofarm.target.sql.server;

import org.jspecify.annotations.NullMarked;
