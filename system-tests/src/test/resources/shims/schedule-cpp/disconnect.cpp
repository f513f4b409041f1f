// Frees a blocked session while WAITS reads its file. Exits with 1 if that read finds it closed.
#include <unistd.h>

static ssize_t read_after_disconnect(int file, void* buffer, size_t size, off_t offset);
#define pread read_after_disconnect
#include <isofarm.h>
#undef pread

#include <thread>

static isofarm_session* waiter;
static std::thread reader;

static ssize_t read_after_disconnect(int file, void* buffer, size_t size, off_t offset) {
  reader = std::thread([] { isofarm_cancel_session(waiter), isofarm_free_session(waiter); });
  usleep(300000);
  ssize_t result = pread(file, buffer, size, offset);
  if (result < 0 && errno == EBADF) _exit(1);
  return result;
}

int main() {
  isofarm_store store = {};
  store.levels = "serializable";
  store.has_lock_waits = true;
  store.begin = [](isofarm_call* call) {
    while (!isofarm_is_cancelled(call)) usleep(1000);
    return ISOFARM_ABORTED;
  };
  isofarm_server* server = isofarm_create_server(store);
  isofarm_session* observer = isofarm_open_session(server, -1);
  waiter = isofarm_open_session(server, -1);
  const char request[] = "*2\r\n$5\r\nBEGIN\r\n$12\r\nserializable\r\n";
  pthread_mutex_lock(&server->mutex);
  isofarm_enqueue_job(waiter, request, strlen(request));
  pthread_cond_signal(&waiter->wakeup);
  pthread_mutex_unlock(&server->mutex);
  while (!reader.joinable()) isofarm_collect_waits(observer);
  reader.join();
}
