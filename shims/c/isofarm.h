/* Serves a transactional key-value store over isofarm's target protocol.
 *
 * The header compiles as C99 and as C++11 on Linux: link with -pthread. It supplies
 * framing, a thread for each session, rollback on disconnect, and batches. Describe the store in an
 * isofarm_store and pass it to isofarm_serve. isofarm_run_case runs an exported regression test.
 *
 * Under a strict -std=c99, define _POSIX_C_SOURCE as 200809L. */
#ifndef ISOFARM_H
#define ISOFARM_H

#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#ifdef __cplusplus
extern "C" {
#endif

/* ---- The interface ---- */

typedef struct {
  const char* data; /* Followed by a zero byte, which size does not count. */
  size_t size;
} isofarm_bytes;

typedef enum {
  ISOFARM_OK,
  /* A conflict, a deadlock or a lock timeout. The transaction must not commit afterwards. */
  ISOFARM_ABORTED,
  /* A failure of the target, or an unknown outcome if commit returns it. See isofarm_fail. */
  ISOFARM_FAILED,
  /* As ISOFARM_ABORTED, because only the primary serves the transaction. isofarm looks for it. */
  ISOFARM_NOT_PRIMARY
} isofarm_status;

/* The arguments of a call. Its bytes are valid until the call returns. */
typedef struct {
  void* database;      /* The store's. */
  void* transaction;   /* begin sets it. */
  const char* level;   /* For begin. */
  bool is_read_only;   /* For all calls of a transaction. */
  isofarm_bytes key;   /* Also the start of a range, and the name of a task or a savepoint. */
  isofarm_bytes value; /* For put, put_if and append. */
  isofarm_bytes end;   /* The key before which a range ends. */
  bool is_reverse;     /* Whether a scan starts at the greatest key. */
  size_t limit;        /* The most rows that a scan returns; SIZE_MAX for no limit. */
  bool is_written;     /* put_if sets it if the key had the expected value. */
  isofarm_bytes expected;
} isofarm_call;

typedef isofarm_status (*isofarm_function)(isofarm_call* call);

/* A database. One thread makes all calls of a transaction. Never retry a transaction. A null
 * function after rollback omits its feature. */
typedef struct {
  void* database;
  const char* build;  /* Identifies the database's version. */
  const char* levels; /* Separated by spaces, as in "snapshot-isolation serializable". */
  bool has_read_only; /* Whether begin accepts is_read_only. */
  /* Whether a call can wait for another transaction. A sleeping thread then counts as blocked. */
  bool has_lock_waits;
  isofarm_function begin;
  isofarm_function get; /* Calls isofarm_return_value if the key exists. */
  isofarm_function put;
  isofarm_function commit;   /* Ends the transaction, whatever it returns. */
  isofarm_function rollback; /* Ends every other transaction. */
  isofarm_function remove;
  isofarm_function scan; /* Calls isofarm_return_row for each key, in order. */
  isofarm_function append;
  isofarm_function get_for_update;
  isofarm_function reset;    /* Removes all keys, while no transaction is open. */
  isofarm_function run_task; /* Runs one of tasks, such as a compaction, to its end. */
  const char* tasks;         /* Separated by spaces. */
  bool has_reverse_scan;     /* Whether scan heeds is_reverse. */
  bool has_scan_limit;       /* Whether scan heeds limit. */
  isofarm_function remove_range;
  isofarm_function savepoint;
  isofarm_function rollback_to; /* Keeps the savepoint, and discards later ones. */
  isofarm_function put_if;
} isofarm_store;

/* These three copy their arguments. isofarm_fail returns ISOFARM_FAILED. */
static inline void isofarm_return_value(isofarm_call* call, const void* value, size_t size);
static inline void isofarm_return_row(isofarm_call* call, const void* key, size_t key_size,
                                      const void* value, size_t value_size);
static inline isofarm_status isofarm_fail(isofarm_call* call, const char* message);

/* Returns whether the client has disconnected. A lock wait without a timeout must poll this. */
static inline bool isofarm_is_cancelled(const isofarm_call* call);

/* Listens on port at 127.0.0.1. Returns 1, after a message, only if that or an accept fails. */
static inline int isofarm_serve(isofarm_store store, int port);

/* Runs a script of `isofarm export --format cpp` on an empty store. Returns 1, after a message, if
 * the anomaly recurs, a call of the store fails, or a statement never ends, and otherwise 0. With
 * needs_order, the anomaly needs the recorded real-time order, which a new lock wait changes. A
 * step without an asterisk counts as blocked after timeout_millis. */
static inline int isofarm_run_case(isofarm_store store, bool needs_order, long timeout_millis,
                                   const char* script);

/* Exported tests call this function. Define it in your shim. */
isofarm_store isofarm_open_store(const char* data_directory);

/* ---- Buffers and RESP ---- */

#define ISOFARM_MAXIMUM_WORD_COUNT 16
#define ISOFARM_MAXIMUM_WORD_SIZE (64 << 20)
#define ISOFARM_MAXIMUM_BATCH_REPLY_SIZE (1 << 20)
/* A step that takes this long may be blocked. If it is only slow, a round trip adds little. */
#define ISOFARM_PROGRESS_TIMEOUT_MICROS 500
#define ISOFARM_ROLLBACK_TIMEOUT_MICROS 5000000
#define ISOFARM_REFUSAL "-ERR invalid request: "

typedef struct {
  char* data;
  size_t size, capacity;
} isofarm_buffer;

static inline void* isofarm_reallocate(void* memory, size_t size) {
  void* result = realloc(memory, size);
  if (!result) {
    perror("isofarm: realloc");
    abort();
  }
  return result;
}

static inline void* isofarm_allocate(size_t size) {
  return memset(isofarm_reallocate(NULL, size), 0, size);
}

/* Makes room for size more bytes and a terminator. */
static inline void isofarm_reserve(isofarm_buffer* buffer, size_t size) {
  if (buffer->size + size >= buffer->capacity) {
    buffer->capacity = 2 * (buffer->size + size) + 64;
    buffer->data = (char*)isofarm_reallocate(buffer->data, buffer->capacity);
  }
}

static inline void isofarm_append(isofarm_buffer* buffer, const void* data, size_t size) {
  isofarm_reserve(buffer, size);
  if (size > 0) memcpy(buffer->data + buffer->size, data, size);
  buffer->size += size;
  buffer->data[buffer->size] = '\0';
}

static inline void isofarm_append_text(isofarm_buffer* buffer, const char* text) {
  isofarm_append(buffer, text, strlen(text));
}

static inline void isofarm_append_integer(isofarm_buffer* buffer, char prefix, size_t value) {
  char line[32];
  isofarm_append(buffer, line, (size_t)snprintf(line, sizeof line, "%c%zu\r\n", prefix, value));
}

static inline void isofarm_append_bulk(isofarm_buffer* buffer, const void* data, size_t size) {
  isofarm_append_integer(buffer, '$', size);
  isofarm_append(buffer, data, size);
  isofarm_append_text(buffer, "\r\n");
}

static inline bool isofarm_has_prefix(const isofarm_buffer* buffer, const char* prefix) {
  return buffer->size > 0 && strncmp(buffer->data, prefix, strlen(prefix)) == 0;
}

/* Advances *cursor past the next word of a list with spaces. Its size is 0 at the end. */
static inline isofarm_bytes isofarm_read_word(const char** cursor) {
  isofarm_bytes word;
  word.data = *cursor + strspn(*cursor, " \t\r");
  word.size = strcspn(word.data, " \t\r\n");
  *cursor = word.data + word.size;
  return word;
}

static inline bool isofarm_has_word(const char* list, isofarm_bytes expected) {
  for (isofarm_bytes word; list && (word = isofarm_read_word(&list)).size > 0;) {
    if (word.size == expected.size && memcmp(word.data, expected.data, word.size) == 0) return true;
  }
  return false;
}

typedef struct {
  isofarm_bytes words[ISOFARM_MAXIMUM_WORD_COUNT];
  size_t word_count;
} isofarm_request;

typedef enum { ISOFARM_PARSED, ISOFARM_INCOMPLETE, ISOFARM_MALFORMED } isofarm_parse_result;

static inline isofarm_parse_result isofarm_parse_integer(isofarm_bytes* input, char prefix,
                                                         size_t limit, size_t* value) {
  size_t index = 1;
  if (input->size > 0 && input->data[0] != prefix) return ISOFARM_MALFORMED;
  for (*value = 0; index < input->size && input->data[index] != '\r'; index++) {
    size_t digit = (size_t)(input->data[index] - '0');
    if (digit > 9 || index > 10 || (*value = 10 * *value + digit) > limit) return ISOFARM_MALFORMED;
  }
  if (index + 2 > input->size) return ISOFARM_INCOMPLETE;
  input->data += index + 2;
  input->size -= index + 2;
  return ISOFARM_PARSED;
}

/* Advances input past one request, whose words then point into it and have no terminator. */
static inline isofarm_parse_result isofarm_parse_request(isofarm_bytes* input,
                                                         isofarm_request* request) {
  isofarm_parse_result result =
      isofarm_parse_integer(input, '*', ISOFARM_MAXIMUM_WORD_COUNT, &request->word_count);
  if (result != ISOFARM_PARSED) return result;
  for (size_t index = 0; index < request->word_count; index++) {
    isofarm_bytes* word = &request->words[index];
    result = isofarm_parse_integer(input, '$', ISOFARM_MAXIMUM_WORD_SIZE, &word->size);
    if (result != ISOFARM_PARSED) return result;
    if (word->size + 2 > input->size) return ISOFARM_INCOMPLETE;
    word->data = input->data;
    input->data += word->size + 2;
    input->size -= word->size + 2;
  }
  return request->word_count > 0 ? ISOFARM_PARSED : ISOFARM_MALFORMED;
}

static inline bool isofarm_is_command(const isofarm_request* request, const char* name) {
  return request->words[0].size == strlen(name) &&
         strncasecmp(request->words[0].data, name, request->words[0].size) == 0;
}

static inline bool isofarm_matches(const isofarm_request* request, const char* name,
                                   size_t argument_count) {
  return request->word_count == argument_count + 1 && isofarm_is_command(request, name);
}

/* ---- The server's state ---- */

typedef struct isofarm_session isofarm_session;

/* A BATCH in progress. The session that completes a step starts the next one. */
typedef struct {
  isofarm_session *sender, *current_session; /* The latter is null once the batch has ended. */
  isofarm_bytes steps;
  isofarm_buffer replies;
  size_t number, reply_count, step_limit;
} isofarm_batch;

/* A queued request. Its encoded bytes follow it in the same allocation. */
typedef struct isofarm_job {
  struct isofarm_job* next;
  size_t size;
  isofarm_buffer* reply; /* If not null, receives the reply instead of the connection. */
  isofarm_batch* batch;  /* If not null, receives the reply instead of both. */
} isofarm_job;

typedef struct {
  isofarm_store store;
  /* Keeps each stat_file open while WAITS reads it. Locked before mutex. */
  pthread_mutex_t waits_mutex;
  pthread_mutex_t mutex;      /* Guards the rest, the batches and the sessions' shared fields. */
  pthread_cond_t changed;     /* A transaction has ended, or a job with a reply buffer. */
  isofarm_session** sessions; /* By identifier; null where one has ended. */
  size_t session_capacity, open_count, batch_count;
} isofarm_server;

struct isofarm_session {
  isofarm_call call; /* First, so that a call can be cast to its session. */
  isofarm_server* server;
  size_t id;
  int socket;
  pthread_t thread;

  /* Only the session's thread uses these. */
  bool is_open;
  isofarm_buffer reply, results, message;
  size_t result_count;

  /* Shared. A job stays in the queue until it has its reply. */
  pthread_cond_t wakeup;
  isofarm_job* first_job;
  size_t aborted_batch_number;
  size_t job_count; /* Of completed jobs. */
  int stat_file;    /* The thread's file in /proc, if the store has lock waits. */
  bool is_in_store;
  bool is_closed;
};

static inline void isofarm_initialize_condition(pthread_cond_t* condition) {
  pthread_condattr_t attributes;
  pthread_condattr_init(&attributes);
  pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
  pthread_cond_init(condition, &attributes);
  pthread_condattr_destroy(&attributes);
}

static inline struct timespec isofarm_compute_deadline(long timeout_micros) {
  struct timespec deadline;
  clock_gettime(CLOCK_MONOTONIC, &deadline);
  deadline.tv_nsec += timeout_micros % 1000000 * 1000;
  deadline.tv_sec += timeout_micros / 1000000 + deadline.tv_nsec / 1000000000;
  deadline.tv_nsec %= 1000000000;
  return deadline;
}

static inline isofarm_server* isofarm_create_server(isofarm_store store) {
  isofarm_server* server = (isofarm_server*)isofarm_allocate(sizeof *server);
  server->store = store;
  pthread_mutex_init(&server->waits_mutex, NULL);
  pthread_mutex_init(&server->mutex, NULL);
  isofarm_initialize_condition(&server->changed);
  return server;
}

/* Requires the mutex. The caller then signals the session's wakeup. */
static inline isofarm_job* isofarm_enqueue_job(isofarm_session* session, const char* request,
                                               size_t size) {
  isofarm_job* job = (isofarm_job*)isofarm_allocate(sizeof *job + size);
  isofarm_job** link = &session->first_job;
  job->size = size;
  memcpy(job + 1, request, size);
  while (*link) link = &(*link)->next;
  return *link = job;
}

/* ---- Results of calls ---- */

static inline void isofarm_return_value(isofarm_call* call, const void* value, size_t size) {
  isofarm_session* session = (isofarm_session*)call;
  isofarm_append_bulk(&session->results, value, size);
  session->result_count++;
}

static inline void isofarm_return_row(isofarm_call* call, const void* key, size_t key_size,
                                      const void* value, size_t value_size) {
  isofarm_return_value(call, key, key_size);
  isofarm_return_value(call, value, value_size);
}

static inline isofarm_status isofarm_fail(isofarm_call* call, const char* message) {
  isofarm_buffer* line = &((isofarm_session*)call)->message;
  line->size = 0;
  isofarm_append_text(line, message);
  for (char* end = line->data; (end = strpbrk(end, "\r\n"));) *end = ' ';
  return ISOFARM_FAILED;
}

static inline bool isofarm_is_cancelled(const isofarm_call* call) {
  const isofarm_session* session = (const isofarm_session*)call;
  pthread_mutex_lock(&session->server->mutex);
  bool is_closed = session->is_closed;
  pthread_mutex_unlock(&session->server->mutex);
  return is_closed;
}

/* ---- Batches ---- */

static inline void isofarm_add_batch_reply(isofarm_batch* batch, const char* reply, size_t size) {
  isofarm_append(&batch->replies, reply, size);
  batch->reply_count++;
}

/* Queues the next step, or ends the batch. Requires the mutex, and returns whom to wake. */
static inline isofarm_session* isofarm_start_step(isofarm_batch* batch) {
  isofarm_server* server = batch->sender->server;
  while (batch->reply_count < batch->step_limit &&
         batch->replies.size < ISOFARM_MAXIMUM_BATCH_REPLY_SIZE) {
    size_t id = 0;
    isofarm_request request;
    if (isofarm_parse_integer(&batch->steps, ':', INT32_MAX, &id) != ISOFARM_PARSED) break;
    const char* start = batch->steps.data;
    if (isofarm_parse_request(&batch->steps, &request) != ISOFARM_PARSED) break;
    isofarm_session* session = id < server->session_capacity ? server->sessions[id] : NULL;
    if (!session || session->is_closed || session->first_job) break;
    if (isofarm_is_command(&request, "BEGIN") || isofarm_is_command(&request, "MAINTAIN")) {
      session->aborted_batch_number = 0;
    }
    if (session->aborted_batch_number == batch->number) {
      isofarm_add_batch_reply(batch, "+SKIPPED\r\n", strlen("+SKIPPED\r\n"));
      continue;
    }
    isofarm_enqueue_job(session, start, (size_t)(batch->steps.data - start))->batch = batch;
    return batch->current_session = session;
  }
  batch->current_session = NULL;
  return batch->sender;
}

/* Requires the mutex, and returns whom to wake. */
static inline isofarm_session* isofarm_complete_step(isofarm_batch* batch,
                                                     const isofarm_buffer* reply) {
  isofarm_add_batch_reply(batch, reply->data, reply->size);
  if (isofarm_has_prefix(reply, "-ABORTED")) {
    batch->current_session->aborted_batch_number = batch->number;
  } else if (isofarm_has_prefix(reply, "-")) {
    batch->step_limit = 0;
  }
  return isofarm_start_step(batch);
}

static inline void isofarm_execute_batch(isofarm_session* sender, isofarm_bytes steps) {
  isofarm_server* server = sender->server;
  isofarm_batch batch = {sender, NULL, steps, {NULL, 0, 0}, 0, 0, SIZE_MAX};
  pthread_mutex_lock(&server->mutex);
  batch.number = ++server->batch_count;
  for (size_t id = 0; id < server->session_capacity; id++) {
    /* Any step could unblock that statement, which must end the batch. */
    isofarm_session* other = server->sessions[id];
    if (other && other != sender && other->first_job) batch.step_limit = 1;
  }
  pthread_cond_signal(&isofarm_start_step(&batch)->wakeup);
  while (batch.current_session) {
    size_t previous_count = batch.reply_count;
    struct timespec deadline = isofarm_compute_deadline(ISOFARM_PROGRESS_TIMEOUT_MICROS);
    if (pthread_cond_timedwait(&sender->wakeup, &server->mutex, &deadline) == ETIMEDOUT &&
        batch.current_session && batch.reply_count == previous_count) {
      batch.current_session->first_job->batch = NULL;
      batch.current_session = NULL;
      isofarm_add_batch_reply(&batch, "+PENDING\r\n", strlen("+PENDING\r\n"));
    }
  }
  pthread_mutex_unlock(&server->mutex);
  isofarm_append_integer(&sender->reply, '*', batch.reply_count + 1);
  isofarm_append(&sender->reply, batch.replies.data, batch.replies.size);
  isofarm_append_text(&sender->reply, "$-1\r\n");
  free(batch.replies.data);
}

/* ---- Lock waits ---- */

static inline void isofarm_set_in_store(isofarm_session* session, bool is_in_store) {
  if (!session->server->store.has_lock_waits) return;
  if (session->stat_file < 0 &&
      (session->stat_file = open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)) < 0) {
    perror("isofarm: /proc/thread-self/stat");
    abort();
  }
  pthread_mutex_lock(&session->server->mutex);
  session->is_in_store = is_in_store;
  pthread_mutex_unlock(&session->server->mutex);
}

/* Sets sender's results to the elements of WAITS, and returns the number of waiters. The kernel
 * makes a waiter runnable inside the call that releases its lock, so the list is never stale. The
 * holder is unknown, and no session has identifier 0. */
static inline size_t isofarm_collect_waits(isofarm_session* sender) {
  isofarm_server* server = sender->server;
  size_t waiter_count = 0;
  sender->results.size = 0;
  pthread_mutex_lock(&server->waits_mutex);
  pthread_mutex_lock(&server->mutex);
  for (size_t id = 0; id < server->session_capacity; id++) {
    isofarm_session* session = server->sessions[id];
    if (!session || !session->is_in_store || session->is_closed) continue;
    char stat[64] = "";
    int stat_file = session->stat_file;
    size_t job_count = session->job_count;
    /* A thread that leaves the store would sleep on the mutex. */
    pthread_mutex_unlock(&server->mutex);
    const char* name_end =
        pread(stat_file, stat, sizeof stat - 1, 0) > 0 ? strrchr(stat, ')') : NULL;
    pthread_mutex_lock(&server->mutex);
    if (name_end && name_end[2] == 'S' && session->is_in_store && session->job_count == job_count) {
      isofarm_append_integer(&sender->results, ':', id);
      isofarm_append_integer(&sender->results, ':', 0);
      waiter_count++;
    }
  }
  pthread_mutex_unlock(&server->mutex);
  pthread_mutex_unlock(&server->waits_mutex);
  return waiter_count;
}

/* ---- Statements ---- */

static inline void isofarm_set_open(isofarm_session* session, bool is_open) {
  isofarm_server* server = session->server;
  session->is_open = is_open;
  pthread_mutex_lock(&server->mutex);
  server->open_count = is_open ? server->open_count + 1 : server->open_count - 1;
  pthread_cond_broadcast(&server->changed);
  pthread_mutex_unlock(&server->mutex);
}

/* Waits for the sessions whose connections were closed just before a RESET. */
static inline bool isofarm_await_rollbacks(isofarm_server* server) {
  struct timespec deadline = isofarm_compute_deadline(ISOFARM_ROLLBACK_TIMEOUT_MICROS);
  pthread_mutex_lock(&server->mutex);
  while (server->open_count > 0 &&
         pthread_cond_timedwait(&server->changed, &server->mutex, &deadline) != ETIMEDOUT) {
  }
  bool is_idle = server->open_count == 0;
  pthread_mutex_unlock(&server->mutex);
  return is_idle;
}

static inline void isofarm_roll_back(isofarm_session* session) {
  if (session->is_open) {
    session->server->store.rollback(&session->call);
    isofarm_set_open(session, false);
  }
}

/* Calls function, and returns whether it succeeded. If not, sets the reply, with error_class for a
 * failure. */
static inline bool isofarm_call_store(isofarm_session* session, isofarm_function function,
                                      const char* error_class) {
  session->results.size = session->result_count = session->message.size = 0;
  isofarm_set_in_store(session, true);
  isofarm_status status = function(&session->call);
  isofarm_set_in_store(session, false);
  if (status == ISOFARM_ABORTED) {
    isofarm_append_text(&session->reply, "-ABORTED conflict\r\n");
  } else if (status == ISOFARM_NOT_PRIMARY) {
    isofarm_append_text(&session->reply, "-ABORTED NOTPRIMARY\r\n");
  } else if (status != ISOFARM_OK) {
    isofarm_append_text(&session->reply, error_class);
    isofarm_append(&session->reply, session->message.data, session->message.size);
    isofarm_append_text(&session->reply, "\r\n");
  }
  return status == ISOFARM_OK;
}

static inline const char* isofarm_call_update(isofarm_session* session, isofarm_function function) {
  return isofarm_call_store(session, function, "-ERR ") ? "+OK\r\n" : "";
}

static inline const char* isofarm_call_read(isofarm_session* session, isofarm_function function,
                                            bool is_scan) {
  if (!isofarm_call_store(session, function, "-ERR ")) return "";
  if (is_scan) isofarm_append_integer(&session->reply, '*', session->result_count);
  isofarm_append(&session->reply, session->results.data, session->results.size);
  return is_scan || session->result_count > 0 ? "" : "$-1\r\n";
}

/* Compares as unsigned bytes, like memcmp. */
static inline int isofarm_compare_bytes(const void* first, size_t first_size, const void* second,
                                        size_t second_size) {
  size_t common_size = first_size < second_size ? first_size : second_size;
  int order = common_size > 0 ? memcmp(first, second, common_size) : 0;
  return order != 0 ? order : (first_size > second_size) - (first_size < second_size);
}

/* Sets the options of call from [REVERSE] [LIMIT count]. Returns whether store supports them. */
static inline bool isofarm_parse_scan_options(const isofarm_store* store,
                                              const isofarm_request* request, isofarm_call* call) {
  const isofarm_bytes* words = request->words;
  call->is_reverse = request->word_count > 3 && store->has_reverse_scan &&
                     strcasecmp(words[3].data, "REVERSE") == 0;
  call->limit = SIZE_MAX;
  size_t index = call->is_reverse ? 4 : 3;
  if (request->word_count == index + 2 && store->has_scan_limit &&
      strcasecmp(words[index].data, "LIMIT") == 0) {
    call->limit = strtoul(words[index + 1].data, NULL, 10);
    return call->limit > 0 && strspn(words[index + 1].data, "0123456789") == words[index + 1].size;
  }
  return request->word_count == index;
}

static inline bool isofarm_has_empty_range(const isofarm_call* call) {
  return isofarm_compare_bytes(call->key.data, call->key.size, call->end.data, call->end.size) >= 0;
}

/* The following functions return the text that ends the session's reply. */

static inline const char* isofarm_execute_statement(isofarm_session* session,
                                                    const isofarm_request* request) {
  const isofarm_store* store = &session->server->store;
  isofarm_call* call = &session->call;
  if (isofarm_matches(request, "COMMIT", 0)) {
    bool is_committed = isofarm_call_store(session, store->commit, "-UNKNOWN ");
    isofarm_set_open(session, false);
    return is_committed ? "+OK\r\n" : "";
  } else if (isofarm_matches(request, "GET", 1)) {
    return isofarm_call_read(session, store->get, false);
  } else if (isofarm_is_command(request, "SCAN") && store->scan &&
             isofarm_parse_scan_options(store, request, call)) {
    return isofarm_has_empty_range(call) ? "*0\r\n" : isofarm_call_read(session, store->scan, true);
  } else if (isofarm_matches(request, "SAVEPOINT", 1) && store->savepoint) {
    return isofarm_call_update(session, store->savepoint);
  } else if (isofarm_matches(request, "ROLLBACKTO", 1) && store->rollback_to) {
    return isofarm_call_update(session, store->rollback_to);
  } else if (call->is_read_only) {
    return ISOFARM_REFUSAL "only reads are valid in a read-only transaction\r\n";
  } else if (isofarm_matches(request, "GETFORUPDATE", 1) && store->get_for_update) {
    return isofarm_call_read(session, store->get_for_update, false);
  } else if (isofarm_matches(request, "PUT", 2)) {
    return isofarm_call_update(session, store->put);
  } else if (isofarm_matches(request, "APPEND", 2) && store->append) {
    return isofarm_call_update(session, store->append);
  } else if (isofarm_matches(request, "DELETE", 1) && store->remove) {
    return isofarm_call_update(session, store->remove);
  } else if (isofarm_matches(request, "DELETERANGE", 2) && store->remove_range) {
    return isofarm_has_empty_range(call) ? "+OK\r\n"
                                         : isofarm_call_update(session, store->remove_range);
  } else if (isofarm_matches(request, "PUTIF", 3) && store->put_if) {
    call->expected = request->words[2];
    call->value = request->words[3];
    call->is_written = false;
    if (!isofarm_call_store(session, store->put_if, "-ERR ")) return "";
    return call->is_written ? ":1\r\n" : ":0\r\n";
  }
  return ISOFARM_REFUSAL "unknown command, wrong arguments, or a transaction is open\r\n";
}

static inline const char* isofarm_begin_transaction(isofarm_session* session,
                                                    const isofarm_request* request) {
  const isofarm_store* store = &session->server->store;
  session->call.is_read_only = request->word_count == 3;
  session->call.level = request->words[1].data;
  if (!isofarm_has_word(store->levels, request->words[1])) {
    return ISOFARM_REFUSAL "unsupported isolation level\r\n";
  } else if (session->call.is_read_only &&
             !(store->has_read_only && isofarm_has_word("read-only", request->words[2]))) {
    return ISOFARM_REFUSAL "unsupported option of BEGIN\r\n";
  }
  isofarm_set_open(session, true);
  const char* reply = isofarm_call_update(session, store->begin);
  if (!*reply) isofarm_set_open(session, false);
  return reply;
}

static inline void isofarm_append_words(isofarm_buffer* reply, const char* list) {
  size_t count = 0;
  for (const char* cursor = list; isofarm_read_word(&cursor).size > 0;) count++;
  isofarm_append_integer(reply, '*', count);
  for (isofarm_bytes word; (word = isofarm_read_word(&list)).size > 0;) {
    isofarm_append_bulk(reply, word.data, word.size);
  }
}

static inline const char* isofarm_execute_request(isofarm_session* session,
                                                  const isofarm_request* request) {
  const isofarm_store* store = &session->server->store;
  if (request->word_count > 1) session->call.key = request->words[1];
  if (request->word_count > 2) session->call.value = session->call.end = request->words[2];
  if (isofarm_matches(request, "PING", 0)) {
    return "+PONG\r\n";
  } else if (isofarm_matches(request, "BUILD", 0)) {
    const char* build = store->build ? store->build : "";
    isofarm_append_bulk(&session->reply, build, strlen(build));
  } else if (isofarm_matches(request, "FEATURES", 0)) {
    char features[256];
    snprintf(features, sizeof features, "%s %s %s %s %s %s %s %s %s %s %s %s %s",
             store->has_lock_waits ? "waits" : "batch", store->has_read_only ? "read-only" : "",
             store->remove ? "delete" : "", store->append ? "append" : "",
             store->get_for_update ? "lock" : "", store->scan ? "scan" : "",
             store->reset ? "reset" : "", store->run_task ? "maintain" : "",
             store->has_reverse_scan ? "reverse-scan" : "",
             store->has_scan_limit ? "scan-limit" : "", store->remove_range ? "delete-range" : "",
             store->savepoint && store->rollback_to ? "savepoint" : "",
             store->put_if ? "conditional-put" : "");
    isofarm_append_words(&session->reply, features);
  } else if (isofarm_matches(request, "SESSION", 0)) {
    isofarm_append_integer(&session->reply, ':', session->id);
  } else if (isofarm_matches(request, "TASKS", 0)) {
    isofarm_append_words(&session->reply, store->tasks ? store->tasks : "");
  } else if (isofarm_matches(request, "WAITS", 0)) {
    isofarm_append_integer(&session->reply, '*', 2 * isofarm_collect_waits(session));
    isofarm_append(&session->reply, session->results.data, session->results.size);
  } else if (isofarm_matches(request, "BATCH", 1)) {
    isofarm_execute_batch(session, request->words[1]);
  } else if (isofarm_matches(request, "ROLLBACK", 0)) {
    isofarm_roll_back(session);
    return "+OK\r\n";
  } else if (session->is_open) {
    const char* reply = isofarm_execute_statement(session, request);
    if (isofarm_has_prefix(&session->reply, "-ABORTED")) isofarm_roll_back(session);
    return reply;
  } else if (isofarm_matches(request, "BEGIN", 1) || isofarm_matches(request, "BEGIN", 2)) {
    return isofarm_begin_transaction(session, request);
  } else if (isofarm_matches(request, "MAINTAIN", 1) && store->run_task &&
             isofarm_has_word(store->tasks, request->words[1])) {
    return isofarm_call_update(session, store->run_task);
  } else if (isofarm_matches(request, "RESET", 0) && store->reset) {
    return isofarm_await_rollbacks(session->server) ? isofarm_call_update(session, store->reset)
                                                    : ISOFARM_REFUSAL
               "RESET while a transaction is open\r\n";
  } else {
    return ISOFARM_REFUSAL "unknown command, wrong arguments, or no open transaction\r\n";
  }
  return "";
}

/* ---- Sessions and connections ---- */

static inline void isofarm_execute_job(isofarm_session* session, isofarm_job* job) {
  char* bytes = (char*)(job + 1);
  isofarm_bytes input = {bytes, job->size};
  isofarm_request request;
  session->reply.size = 0;
  if (isofarm_parse_request(&input, &request) != ISOFARM_PARSED) {
    isofarm_append_text(&session->reply, ISOFARM_REFUSAL "malformed\r\n");
    return;
  }
  for (size_t index = 0; index < request.word_count; index++) {
    bytes[(size_t)(request.words[index].data - bytes) + request.words[index].size] = '\0';
  }
  isofarm_append_text(&session->reply, isofarm_execute_request(session, &request));
}

static inline void isofarm_send_reply(const isofarm_session* session) {
  for (size_t offset = 0; offset < session->reply.size;) {
    ssize_t size = send(session->socket, session->reply.data + offset, session->reply.size - offset,
                        MSG_NOSIGNAL);
    if (size < 0 && errno != EINTR) return; /* The reader sees the failure too. */
    if (size > 0) offset += (size_t)size;
  }
}

/* Executes jobs until the session is closed, and then rolls back. */
static inline void* isofarm_run_session(void* argument) {
  isofarm_session* session = (isofarm_session*)argument;
  isofarm_server* server = session->server;
  pthread_mutex_lock(&server->mutex);
  while (session->first_job || !session->is_closed) {
    isofarm_job* job = session->first_job;
    if (!job) {
      pthread_cond_wait(&session->wakeup, &server->mutex);
      continue;
    }
    pthread_mutex_unlock(&server->mutex);
    isofarm_execute_job(session, job);
    pthread_mutex_lock(&server->mutex);
    session->first_job = job->next;
    session->job_count++;
    if (job->batch) {
      pthread_cond_signal(&isofarm_complete_step(job->batch, &session->reply)->wakeup);
    } else if (job->reply) {
      isofarm_append(job->reply, session->reply.data, session->reply.size);
      pthread_cond_broadcast(&server->changed);
    } else {
      pthread_mutex_unlock(&server->mutex);
      isofarm_send_reply(session);
      pthread_mutex_lock(&server->mutex);
    }
    free(job);
  }
  pthread_mutex_unlock(&server->mutex);
  isofarm_roll_back(session);
  return NULL;
}

static inline pthread_t isofarm_start_thread(void* (*function)(void*), void* argument) {
  pthread_t thread;
  if ((errno = pthread_create(&thread, NULL, function, argument)) != 0) {
    perror("isofarm: pthread_create");
    abort();
  }
  return thread;
}

static inline isofarm_session* isofarm_open_session(isofarm_server* server, int socket) {
  isofarm_session* session = (isofarm_session*)isofarm_allocate(sizeof *session);
  session->call.database = server->store.database;
  session->server = server;
  session->socket = socket;
  session->stat_file = -1;
  isofarm_initialize_condition(&session->wakeup);
  pthread_mutex_lock(&server->mutex);
  for (session->id = 1; session->id < server->session_capacity && server->sessions[session->id];) {
    session->id++;
  }
  if (session->id >= server->session_capacity) {
    server->sessions =
        (isofarm_session**)isofarm_reallocate(server->sessions, (session->id + 1) * sizeof session);
    server->sessions[0] = NULL;
    server->session_capacity = session->id + 1;
  }
  server->sessions[session->id] = session;
  pthread_mutex_unlock(&server->mutex);
  session->thread = isofarm_start_thread(isofarm_run_session, session);
  return session;
}

static inline void isofarm_cancel_session(isofarm_session* session) {
  pthread_mutex_lock(&session->server->mutex);
  session->is_closed = true;
  pthread_cond_signal(&session->wakeup);
  pthread_mutex_unlock(&session->server->mutex);
}

/* Waits until a cancelled session has rolled back. */
static inline void isofarm_free_session(isofarm_session* session) {
  pthread_join(session->thread, NULL);
  pthread_mutex_lock(&session->server->waits_mutex);
  pthread_mutex_lock(&session->server->mutex);
  session->server->sessions[session->id] = NULL;
  pthread_mutex_unlock(&session->server->mutex);
  pthread_mutex_unlock(&session->server->waits_mutex);
  pthread_cond_destroy(&session->wakeup);
  if (session->stat_file >= 0) close(session->stat_file);
  free(session->reply.data);
  free(session->results.data);
  free(session->message.data);
  free(session);
}

/* Only reads, so that it notices a disconnect while a statement is blocked. */
static inline void* isofarm_read_requests(void* argument) {
  isofarm_session* session = (isofarm_session*)argument;
  int socket = session->socket;
  isofarm_buffer input = {NULL, 0, 0};
  for (;;) {
    isofarm_bytes rest = {input.data, input.size};
    isofarm_request request;
    isofarm_parse_result result = isofarm_parse_request(&rest, &request);
    if (result == ISOFARM_MALFORMED) break;
    if (result == ISOFARM_PARSED) {
      pthread_mutex_lock(&session->server->mutex);
      isofarm_enqueue_job(session, input.data, input.size - rest.size);
      pthread_mutex_unlock(&session->server->mutex);
      pthread_cond_signal(&session->wakeup);
      memmove(input.data, rest.data, input.size = rest.size);
      continue;
    }
    isofarm_reserve(&input, 4096);
    ssize_t size = recv(socket, input.data + input.size, input.capacity - input.size, 0);
    if (size == 0 || (size < 0 && errno != EINTR)) break;
    if (size > 0) input.size += (size_t)size;
  }
  free(input.data);
  isofarm_cancel_session(session);
  isofarm_free_session(session);
  close(socket);
  return NULL;
}

static inline int isofarm_serve(isofarm_store store, int port) {
  const int enabled = 1;
  struct sockaddr_in address;
  memset(&address, 0, sizeof address);
  address.sin_family = AF_INET;
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  address.sin_port = htons((uint16_t)port);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) == 0 &&
      listen(listener, SOMAXCONN) == 0) {
    isofarm_server* server = isofarm_create_server(store);
    int connection;
    while ((connection = accept(listener, NULL, NULL)) >= 0 || errno == EINTR ||
           errno == ECONNABORTED) {
      if (connection < 0) continue;
      setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
      pthread_detach(
          isofarm_start_thread(isofarm_read_requests, isofarm_open_session(server, connection)));
    }
  }
  fprintf(stderr, "isofarm: cannot serve port %d: %s\n", port, strerror(errno));
  return 1;
}

/* ---- Regression tests ---- */

/* Without has_lock_waits, a statement counts as blocked after this time. */
#define ISOFARM_BLOCKED_STEP_DELAY_MICROS 100000
#define ISOFARM_CASE_TIMEOUT_MICROS 30000000

typedef struct {
  const char* line;
  size_t session_index;
  bool is_blocked, is_begin;
  bool is_overdue;   /* Whether it blocked although the recorded step did not. */
  bool is_cancelled; /* Whether its session was closed before the reply, to end a deadlock. */
  isofarm_buffer request, recorded_reply, reply;
} isofarm_step;

/* Decodes a percent-encoded word. A lone percent sign is the empty word. */
static inline void isofarm_append_decoded(isofarm_buffer* buffer, isofarm_bytes word) {
  for (size_t index = 0; index < word.size; index++) {
    char byte = word.data[index];
    if (byte == '%' && index + 2 >= word.size) return;
    if (byte == '%') {
      char digits[] = {word.data[index + 1], word.data[index + 2], '\0'};
      byte = (char)strtol(digits, NULL, 16);
      index += 2;
    }
    isofarm_append(buffer, &byte, 1);
  }
}

/* Parses the line at *cursor, and returns whether it has a step. */
static inline bool isofarm_parse_step(const char** cursor, isofarm_step* step) {
  isofarm_bytes word = isofarm_read_word(cursor);
  isofarm_buffer words = {NULL, 0, 0}, decoded = {NULL, 0, 0};
  size_t word_count = 0;
  if (word.size == 0) return false;
  step->line = word.data;
  step->session_index = (size_t)strtoul(word.data, NULL, 10);
  step->is_blocked = word.data[word.size - 1] == '*';
  while ((word = isofarm_read_word(cursor)).size > 0 && !isofarm_has_word("=>", word)) {
    step->is_begin |= word_count++ == 0 && isofarm_has_word("BEGIN", word);
    decoded.size = 0;
    isofarm_append_decoded(&decoded, word);
    isofarm_append_bulk(&words, decoded.data, decoded.size);
  }
  isofarm_append_integer(&step->request, '*', word_count);
  isofarm_append(&step->request, words.data, words.size);
  while ((word = isofarm_read_word(cursor)).size > 0) {
    if (step->recorded_reply.size > 0) isofarm_append_text(&step->recorded_reply, "\r\n");
    isofarm_append_decoded(&step->recorded_reply, word);
  }
  free(words.data);
  free(decoded.data);
  return true;
}

/* Requires the mutex. */
static inline bool isofarm_await_steps(isofarm_server* server, const isofarm_step* steps,
                                       size_t count, long timeout_micros) {
  struct timespec deadline = isofarm_compute_deadline(timeout_micros);
  for (size_t index = 0; index < count; index++) {
    while (steps[index].reply.size == 0) {
      if (pthread_cond_timedwait(&server->changed, &server->mutex, &deadline) == ETIMEDOUT) {
        return false;
      }
    }
  }
  return true;
}

/* Returns when each session is idle or blocked, or after timeout_micros. Requires the mutex.
 * observer is a session without jobs. */
static inline void isofarm_await_quiescence(isofarm_session* observer, const isofarm_step* steps,
                                            size_t count, long timeout_micros) {
  isofarm_server* server = observer->server;
  if (!server->store.has_lock_waits) {
    isofarm_await_steps(server, steps, count, ISOFARM_BLOCKED_STEP_DELAY_MICROS);
    return;
  }
  for (; timeout_micros > 0; timeout_micros -= ISOFARM_PROGRESS_TIMEOUT_MICROS) {
    size_t busy_count = 0;
    for (size_t id = 1; id < server->session_capacity; id++) {
      busy_count += server->sessions[id]->first_job != NULL;
    }
    pthread_mutex_unlock(&server->mutex);
    size_t waiter_count = isofarm_collect_waits(observer);
    pthread_mutex_lock(&server->mutex);
    if (waiter_count == busy_count) return;
    isofarm_await_steps(server, steps, count, ISOFARM_PROGRESS_TIMEOUT_MICROS);
  }
}

/* Closes each session that has a step without a reply, except the first, because a store may leave
 * a deadlock to its clients. Requires the mutex. */
static inline void isofarm_end_deadlock(isofarm_server* server, isofarm_step* steps, size_t count) {
  const isofarm_step* first_waiter = NULL;
  for (isofarm_step* step = steps; step < steps + count; step++) {
    if (step->reply.size > 0) continue;
    if (!first_waiter) first_waiter = step;
    step->is_cancelled = step->session_index != first_waiter->session_index;
    server->sessions[step->session_index + 1]->is_closed = step->is_cancelled;
  }
}

static inline int isofarm_check_replies(const isofarm_step* steps, size_t step_count,
                                        size_t session_count, bool has_valid_order) {
  bool* is_aborted = (bool*)isofarm_allocate(session_count * sizeof(bool));
  size_t recorded_count = 0, equal_count = 0, error_count = 0;
  for (const isofarm_step* step = steps; step < steps + step_count; step++) {
    const isofarm_buffer *reply = &step->reply, *recorded = &step->recorded_reply;
    recorded_count += recorded->size > 0;
    if (step->is_cancelled) continue;
    if (step->is_begin) is_aborted[step->session_index] = false;
    /* The library refuses the remaining statements of an aborted transaction. */
    bool is_skipped = is_aborted[step->session_index] && isofarm_has_prefix(reply, ISOFARM_REFUSAL);
    if (isofarm_has_prefix(reply, "-ABORTED")) {
      is_aborted[step->session_index] = true;
    } else if (isofarm_has_prefix(reply, "-") && !is_skipped) {
      fprintf(stderr, "step \"%.*s\" failed: %s", (int)strcspn(step->line, "\n"), step->line,
              reply->data);
      error_count++;
    }
    equal_count += recorded->size > 0 && reply->size >= recorded->size &&
                   memcmp(reply->data, recorded->data, recorded->size) == 0;
  }
  free(is_aborted);
  bool recurs = has_valid_order && recorded_count > 0 && equal_count == recorded_count;
  if (recurs) fputs("the anomaly recurs: every step with => gave its recorded reply\n", stderr);
  return recurs || error_count > 0;
}

static inline int isofarm_run_case(isofarm_store store, bool needs_order, long timeout_millis,
                                   const char* script) {
  size_t line_count = 1, step_count = 0, session_count = 1;
  for (const char* cursor = script; *cursor; cursor++) line_count += *cursor == '\n';
  isofarm_step* steps = (isofarm_step*)isofarm_allocate(line_count * sizeof *steps);
  for (const char* cursor = script; *cursor; cursor += *cursor == '\n') {
    if (isofarm_parse_step(&cursor, &steps[step_count]) &&
        steps[step_count++].session_index >= session_count) {
      session_count = steps[step_count - 1].session_index + 1;
    }
  }
  isofarm_server* server = isofarm_create_server(store);
  for (size_t index = 0; index < session_count; index++) isofarm_open_session(server, -1);
  isofarm_session* observer = isofarm_open_session(server, -1);
  bool keeps_order = true;
  pthread_mutex_lock(&server->mutex);
  for (size_t index = 0; index < step_count; index++) {
    isofarm_step* step = &steps[index];
    isofarm_session* session = server->sessions[step->session_index + 1];
    isofarm_enqueue_job(session, step->request.data, step->request.size)->reply = &step->reply;
    pthread_cond_signal(&session->wakeup);
    for (const isofarm_step* earlier = steps; earlier < step; earlier++) {
      step->is_overdue |= earlier->session_index == step->session_index && earlier->is_overdue &&
                          earlier->reply.size == 0;
    }
    if (!step->is_blocked && !step->is_overdue) {
      step->is_overdue = !isofarm_await_steps(server, step, 1, 1000 * timeout_millis);
    }
    keeps_order &= !step->is_overdue;
    isofarm_await_quiescence(observer, steps, index + 1, 1000 * timeout_millis);
  }
  isofarm_end_deadlock(server, steps, step_count);
  bool has_ended = isofarm_await_steps(server, steps, step_count, ISOFARM_CASE_TIMEOUT_MICROS);
  pthread_mutex_unlock(&server->mutex);
  if (!has_ended) { /* Its thread still uses the server and the steps. */
    fprintf(stderr, "a statement did not end within %d s\n", ISOFARM_CASE_TIMEOUT_MICROS / 1000000);
    return 1;
  }
  int result = isofarm_check_replies(steps, step_count, session_count, keeps_order || !needs_order);
  for (size_t id = 1; id <= session_count + 1; id++) isofarm_cancel_session(server->sessions[id]);
  for (size_t id = 1; id <= session_count + 1; id++) isofarm_free_session(server->sessions[id]);
  for (isofarm_step* step = steps; step < steps + step_count; step++) {
    free(step->request.data);
    free(step->recorded_reply.data);
    free(step->reply.data);
  }
  free(steps);
  free(server->sessions);
  free(server);
  return result;
}

#ifdef __cplusplus
}
#endif

#endif
