package isofarm.target.sql;

/** The role of a server. Only PostgreSQL is replicated, and its roles never change. */
enum ReplicationRole {
  NONE,
  PRIMARY,
  STANDBY
}
