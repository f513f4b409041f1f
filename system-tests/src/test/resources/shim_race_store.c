/* A store on the C shim library, whose commit unlocks between its validation and its writes. */
#include <isofarm.h>

typedef struct row {
  struct row* next;
  size_t key_size, value_size;
  char data[];
} row;

typedef struct {
  row* snapshot;
  row* rows; /* The own writes, and then the snapshot. */
} transaction;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static row* committed_rows;

static row* get_committed_rows(void) {
  pthread_mutex_lock(&mutex);
  row* rows = committed_rows;
  pthread_mutex_unlock(&mutex);
  return rows;
}

static void set_committed_rows(row* rows) {
  pthread_mutex_lock(&mutex);
  committed_rows = rows;
  pthread_mutex_unlock(&mutex);
}

static isofarm_status begin_transaction(isofarm_call* call) {
  transaction* state = call->transaction = malloc(sizeof *state);
  state->rows = state->snapshot = get_committed_rows();
  return ISOFARM_OK;
}

static isofarm_status get_value(isofarm_call* call) {
  for (row* each = ((transaction*)call->transaction)->rows; each; each = each->next) {
    if (each->key_size == call->key.size && !memcmp(each->data, call->key.data, each->key_size)) {
      isofarm_return_value(call, each->data + each->key_size, each->value_size);
      break;
    }
  }
  return ISOFARM_OK;
}

static isofarm_status put_value(isofarm_call* call) {
  transaction* state = call->transaction;
  row* added = malloc(sizeof *added + call->key.size + call->value.size);
  *added = (row){state->rows, call->key.size, call->value.size};
  memcpy(added->data, call->key.data, added->key_size);
  memcpy(added->data + added->key_size, call->value.data, added->value_size);
  state->rows = added;
  return ISOFARM_OK;
}

static isofarm_status roll_back_transaction(isofarm_call* call) {
  free(call->transaction);
  return ISOFARM_OK;
}

static isofarm_status commit_transaction(isofarm_call* call) {
  transaction state = *(transaction*)call->transaction;
  free(call->transaction);
  if (state.rows == state.snapshot) return ISOFARM_OK;
  if (get_committed_rows() != state.snapshot) return ISOFARM_ABORTED;
  set_committed_rows(state.rows);
  return ISOFARM_OK;
}

int main(int argument_count, char** arguments) {
  isofarm_store store = {.build = "shim",
                         .levels = "serializable",
                         .begin = begin_transaction,
                         .get = get_value,
                         .put = put_value,
                         .commit = commit_transaction,
                         .rollback = roll_back_transaction};
  return argument_count == 2 ? isofarm_serve(store, atoi(arguments[1])) : 2;
}
