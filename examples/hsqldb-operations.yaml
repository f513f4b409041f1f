# hsqldb.yaml with the statements of the operations that a JDBC target lacks by default.
name: hsqldb-operations
target:
  protocol: jdbc
  driver: /opt/isofarm-databases/jdbc/hsqldb.jar # from .ci/install-databases
  url: jdbc:hsqldb:mem:kv;hsqldb.tx=mvcc
  statements:
    scan_reverse: SELECT k, v FROM isofarm_kv WHERE k >= $start AND k < $end ORDER BY k DESC
    limit_clause: FETCH FIRST $limit ROWS ONLY
    delete_range: DELETE FROM isofarm_kv WHERE k >= $start AND k < $end
    update_if: UPDATE isofarm_kv SET v = $value, write_id = $write_id WHERE k = $key AND v = $expected
    savepoint: SAVEPOINT $name
    rollback_to: ROLLBACK TO SAVEPOINT $name
isolation: snapshot-isolation
duration: 1m
