/* Serves LMDB over isofarm's target protocol. Usage: lmdb-shim PORT DATA_DIRECTORY */
#include <isofarm.h>
#include <lmdb.h>

static MDB_dbi table;

#define AS_VALUE(bytes) (&(MDB_val){(bytes).size, (void*)(bytes).data})

/* LMDB has one writer at a time, so no statement aborts. */
static isofarm_status convert_code(isofarm_call* call, int code) {
  return code == 0 || code == MDB_NOTFOUND ? ISOFARM_OK : isofarm_fail(call, mdb_strerror(code));
}

static isofarm_status begin_transaction(isofarm_call* call) {
  MDB_txn* transaction = NULL;
  int code = mdb_txn_begin(call->database, NULL, call->is_read_only ? MDB_RDONLY : 0, &transaction);
  call->transaction = transaction;
  return convert_code(call, code);
}

static isofarm_status get_value(isofarm_call* call) {
  MDB_val value;
  int code = mdb_get(call->transaction, table, AS_VALUE(call->key), &value);
  if (code == 0) isofarm_return_value(call, value.mv_data, value.mv_size);
  return convert_code(call, code);
}

static isofarm_status put_value(isofarm_call* call) {
  int code = mdb_put(call->transaction, table, AS_VALUE(call->key), AS_VALUE(call->value), 0);
  return convert_code(call, code);
}

static isofarm_status delete_key(isofarm_call* call) {
  return convert_code(call, mdb_del(call->transaction, table, AS_VALUE(call->key), NULL));
}

static isofarm_status scan_range(isofarm_call* call) {
  MDB_cursor* cursor;
  MDB_val key = *AS_VALUE(call->key), value;
  int code = mdb_cursor_open(call->transaction, table, &cursor);
  if (code != 0) return convert_code(call, code);
  for (code = mdb_cursor_get(cursor, &key, &value, key.mv_size > 0 ? MDB_SET_RANGE : MDB_FIRST);
       code == 0 && mdb_cmp(call->transaction, table, &key, AS_VALUE(call->end)) < 0;
       code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) {
    isofarm_return_row(call, key.mv_data, key.mv_size, value.mv_data, value.mv_size);
  }
  mdb_cursor_close(cursor);
  return convert_code(call, code);
}

static isofarm_status commit_transaction(isofarm_call* call) {
  return convert_code(call, mdb_txn_commit(call->transaction));
}

static isofarm_status roll_back_transaction(isofarm_call* call) {
  mdb_txn_abort(call->transaction);
  return ISOFARM_OK;
}

isofarm_store isofarm_open_store(const char* data_directory) {
  MDB_env* environment;
  MDB_txn* transaction;
  int code;
  if ((code = mdb_env_create(&environment)) ||
      (code = mdb_env_set_mapsize(environment, 1ul << 32)) ||
      (code = mdb_env_set_maxreaders(environment, 1024)) ||
      (code = mdb_env_open(environment, data_directory, MDB_NOTLS, 0600)) ||
      (code = mdb_txn_begin(environment, NULL, 0, &transaction)) ||
      (code = mdb_dbi_open(transaction, NULL, 0, &table)) || (code = mdb_txn_commit(transaction))) {
    fprintf(stderr, "cannot open %s: %s\n", data_directory, mdb_strerror(code));
    exit(1);
  }
  return (isofarm_store){
      .database = environment,
      .build = MDB_VERSION_STRING,
      .levels = "serializable",
      .has_read_only = true,
      .has_lock_waits = true,
      .begin = begin_transaction,
      .get = get_value,
      .put = put_value,
      .commit = commit_transaction,
      .rollback = roll_back_transaction,
      .remove = delete_key,
      .scan = scan_range,
  };
}

#ifndef ISOFARM_TEST
int main(int argument_count, char** arguments) {
  return argument_count == 3 ? isofarm_serve(isofarm_open_store(arguments[2]), atoi(arguments[1]))
                             : 2;
}
#endif
